package wire

import "slices"

// maxClaims is how long a list of claims may grow with those on seats that have left the group.
const maxClaims = 64

// Claims holds the latest claim on some seats.
type Claims []*Claim

// On returns the claim on a seat, or nil.
func (c Claims) On(seat uint64) *Claim {
	for _, claim := range c {
		if claim.GetSeat() == seat {
			return claim
		}
	}
	return nil
}

// Oust reports whether a seat has been claimed by another than the sender of a stamp.
func (c Claims) Oust(seat uint64, holder *Stamp) bool {
	claim := c.On(seat)
	return claim != nil && (claim.GetDisk() != holder.GetDisk() || claim.GetIncarnation() != holder.GetIncarnation())
}

// Lack reports whether a claim is later than any of these on its seat.
func (c Claims) Lack(claim *Claim) bool {
	held := c.On(claim.GetSeat())
	return held == nil || held.GetNumber() < claim.GetNumber()
}

// With returns the latest of these claims and some others. It changes neither.
func (c Claims) With(others ...*Claim) Claims {
	for _, claim := range others {
		if c.Lack(claim) {
			c = slices.DeleteFunc(slices.Clone(c), func(held *Claim) bool { return held.GetSeat() == claim.GetSeat() })
			c = append(c, claim)
		}
	}
	return c
}

// Trimmed drops the oldest claims on seats that are gone, while there are too many. It doesn't change c.
// A claim on any other seat is always kept, since nothing else shuts out that seat's earlier holders.
func (c Claims) Trimmed(gone func(*Claim) bool) Claims {
	kept := make(Claims, 0, len(c))
	for i, claim := range c {
		if left := len(c) - i; len(kept)+left <= maxClaims || !gone(claim) {
			kept = append(kept, claim)
		}
	}
	return kept
}
