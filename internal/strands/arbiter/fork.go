package arbiter

import (
	"math"
	"slices"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// LastComparable returns the highest position of the history being left that can be compared with those of the next.
// A recovery's positions start above all of its parent's, so going on to one loses none. Any other move keeps only
// those up to the fork, or none if the device can't tell where that was. The membership is that from before the move.
func (m Move) LastComparable(before *wire.Membership, s State) uint64 {
	if m.RecoveryOf(council.History(m.From)) != nil {
		return math.MaxUint64
	}
	followed := slices.Clone(s.Councils)
	for _, n := range before.GetNotices() {
		followed = append(followed, n.GetRecovery())
	}
	for _, c := range slices.Backward(followed) {
		hasRival := council.IsRecovery(c) && m.RecoveryOf(c.GetParent()) != nil
		if hasRival || council.IsChildOf(c, council.History(m.To)) {
			return c.GetAdoptedPosition()
		}
	}
	return 0
}
