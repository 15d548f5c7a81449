package wire

import "slices"

// maxClaims bounds a list of claims. It is far more than a group has seats, so those that are dropped have long left it.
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
			c = append(c[max(len(c)+1-maxClaims, 0):], claim)
		}
	}
	return c
}
