package council

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// A history is one order of commits. A strand begins with one, and each recovery starts another from some point of an
// earlier one, its parent. Histories form a tree: two recoveries of one backup share a parent and an epoch, and so
// their log indexes, but nothing else.

// History names the history that a council belongs to. The strand's first is 0.
func History(c *wire.Council) uint64 {
	if c.GetEpoch() == 0 {
		return 0
	}
	return cmp.Or(c.GetSalt(), c.GetEpoch()) // recoveries in data folders of format 1 may have no salt
}

// IsRecovery reports whether c starts a history other than the first.
func IsRecovery(c *wire.Council) bool { return c.GetEpoch() > 0 && c.GetNumber() == 0 }

// Same reports whether two councils say the same, whoever has signed them.
func Same(a, b *wire.Council) bool {
	return bytes.Equal(statement(ids.Strand{}, a), statement(ids.Strand{}, b))
}

// Founder returns the device that made a recovery, which is its only voter.
func Founder(recovery *wire.Council) ids.Device {
	if devices := Devices(recovery); len(devices) > 0 {
		return devices[0]
	}
	return ids.Device{}
}

// Point is a state of a replica.
type Point struct {
	Index, Term, Position uint64
	// Tenure names the one that committed Position. Only [NewRecovery] needs it.
	Tenure uint64
}

// NewRecovery returns the signed council with which key's device continues parent's history from a point.
// known is the newest council that the device has heard of, which may be of a history that it has no copy of.
func NewRecovery(key ed25519.PrivateKey, strand ids.Strand, parent, known *wire.Council, from Point, now time.Time) *wire.Council {
	c := New(max(parent.GetEpoch(), known.GetEpoch())+1, 0, ids.DeviceOf(key))
	c.Salt, c.Parent, c.Adopted, c.AdoptedTerm = ids.Nonce(), History(parent), from.Index, from.Term
	c.AdoptedPosition, c.AdoptedTenure = from.Position, from.Tenure
	c.Origin = origin(max(from.Position, known.GetOrigin()), now)
	c.Signatures = []*wire.Signature{Sign(key, strand, c)}
	return c
}

// origin picks the first position of a history. A recovery can't know of another from the same backup, so it goes by
// the clock: no strand commits once a microsecond, so the later recovery starts above all that the earlier one reached.
// Without a plausible clock it still leaves a wide gap above what it knows of.
func origin(last uint64, now time.Time) uint64 {
	if micros := positionOf(now); micros > last+leastGap {
		return micros
	}
	return last + 1<<EpochShift
}

const leastGap = 1 << 22

// positionOf returns 0 for a time that is not plausible.
func positionOf(now time.Time) uint64 {
	const latest = 1 << 52 // in the year 2112. JavaScript's numbers are exact up to twice this.
	if micros := now.UnixMicro(); micros > 0 && micros < latest {
		return uint64(micros)
	}
	return 0
}

// Beyond is like a history's origin, for one that may have been rolled back to a position. It stays below the origin of any
// later recovery, unless the clock is behind. Then it is random, since the same backup may be restored again.
func Beyond(last uint64, now time.Time) uint64 {
	if micros := positionOf(now); micros > last {
		return micros
	}
	return last + leastGap + ids.Nonce()%(16*leastGap)
}

// Continues reports whether a recovery went on from a point of a history or from a later one.
func Continues(recovery *wire.Council, history uint64, p Point) bool {
	// The recovery may have gone on from a deposed leader's log, which is long but lacks the later terms.
	return IsChildOf(recovery, history) && p.Index <= recovery.GetAdopted() && p.Term <= cmp.Or(recovery.GetAdoptedTerm(), p.Term)
}

// IsChildOf reports whether c is a recovery that went on from some point of a history.
func IsChildOf(c *wire.Council, history uint64) bool {
	if c.GetSalt() == 0 {
		return IsRecovery(c) && c.GetEpoch()-1 == history
	}
	return IsRecovery(c) && c.GetParent() == history
}

// Includes reports whether a chain passes through a history.
func Includes(chain []*wire.Council, history uint64) bool {
	return slices.ContainsFunc(chain, func(c *wire.Council) bool { return History(c) == history })
}

// Through returns a chain up to the end of a history, or nil if it doesn't pass through that.
func Through(chain []*wire.Council, history uint64) []*wire.Council {
	for i, c := range slices.Backward(chain) {
		if History(c) == history {
			return chain[:i+1]
		}
	}
	return nil
}

// Since returns the councils that a device needs if the newest that it knows has the given history and number.
// A device on a history that chain never passed through is shown the last recovery and what followed it.
func Since(chain []*wire.Council, history, number uint64) []*wire.Council {
	for i, c := range slices.Backward(chain) {
		if History(c) == history && c.GetNumber() <= number {
			return chain[i+1:]
		}
	}
	return SinceRecovery(chain)
}

// SinceRecovery returns the councils of chain's last history, or nil if that is the strand's first.
func SinceRecovery(chain []*wire.Council) []*wire.Council {
	for i, c := range slices.Backward(chain) {
		if IsRecovery(c) {
			return chain[i:]
		}
	}
	return nil
}
