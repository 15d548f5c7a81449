package arbiter

import (
	"cmp"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// ForOutbox describes the move to the device's outbox. The membership is that from before it.
func (m Move) ForOutbox(before *wire.Membership, s State) outbox.Move {
	return outbox.Move{Left: council.History(m.From), Entered: council.History(m.To), Shared: m.lastShared(before, s), Last: m.lastComparable(before, s), Holds: m.Holds}
}

// lastComparable returns the highest position of the history being left that can be compared with those of the next.
// Going on to a recovery keeps those up to its first, which its parent can have passed only by a later leap. Any other move keeps only
// those up to the fork, or none if the device can't tell where that was.
func (m Move) lastComparable(before *wire.Membership, s State) uint64 {
	if c := m.RecoveryOf(council.History(m.From)); c != nil {
		return cmp.Or(c.GetOrigin(), math.MaxUint64) // an earlier release's names none
	}
	return m.forkLeft(before, s).GetAdoptedPosition()
}

// lastShared returns the position up to which the history being entered is known to have the commits of the one being left.
func (m Move) lastShared(before *wire.Membership, s State) uint64 {
	if c := m.RecoveryOf(council.History(m.From)); c != nil {
		return c.GetAdoptedPosition()
	}
	fork := m.forkLeft(before, s)
	return min(fork.GetAdoptedPosition(), m.Holds(fork.GetParent()))
}

// forkLeft returns the recovery that a move turns back from, or nil if the device can't tell.
func (m Move) forkLeft(before *wire.Membership, s State) *wire.Council {
	followed := slices.Clone(s.Councils)
	for _, n := range before.GetNotices() {
		followed = append(followed, n.GetRecovery())
	}
	for _, c := range slices.Backward(followed) {
		hasRival := council.IsRecovery(c) && m.RecoveryOf(c.GetParent()) != nil
		if hasRival || council.IsChildOf(c, council.History(m.To)) {
			return c
		}
	}
	return nil
}

// Holds returns the position up to which the history being entered is known to have another's commits.
func (m Move) Holds(history uint64) uint64 {
	if history == council.History(m.To) {
		return math.MaxUint64
	}
	return m.RecoveryOf(history).GetAdoptedPosition()
}

// FormerVoters returns the last that the device knew of a history which it has left for a recovery, or nil.
func (a *Arbiter) FormerVoters(history uint64) *wire.Council {
	if history == a.history() {
		return nil
	}
	if m := a.Membership(); noticeFor(m, history) >= 0 {
		return m.GetNotices()[noticeFor(m, history)].GetFormer()
	}
	if chain := council.Through(a.State().Councils, history); chain != nil {
		return chain[len(chain)-1]
	}
	return nil
}

// MoveBack returns the move to such a history, or nil. A chain may prove later voters of it.
func (a *Arbiter) MoveBack(history uint64, chain []*wire.Council) *Move {
	former := a.FormerVoters(history)
	if former == nil {
		return nil
	}
	return &Move{From: a.Voters.Voters(), To: council.Advance(a.Strand, former, chain, nil)}
}

// GivesUpOwnHistory reports whether a choice is against the device's history, or one that it descends from.
// It doesn't say that the chooser had the right.
func (a *Arbiter) GivesUpOwnHistory(c *wire.Choice) bool {
	return c.GetKeepOld() && c.GetRecovered() != 0 && a.isOnOrPast(c.GetRecovered()) && len(council.Choosers(a.Strand, c)) > 0
}
