package roster

import (
	"cmp"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// A recovery reaches the history that it went on from as an Op, so it has a place in that order. Every commit before that
// place is either in the recovery or freezes the history, and none comes after it. So no commit is abandoned but by a choice.
//
//	open ── Close, with no later commit ──────────────────────▶ closed
//	open ── Close ──▶ frozen ── Choose the recovered history ──▶ closed
//	                  frozen ── Choose this one ───────────────▶ open, and that recovery is rejected from then on
//
// The choice that keeps an old history also closes the recovered one, if its admin is one there too.

// maxKept bounds the choices that a history remembers. A recovery that it has forgotten only freezes it again.
const maxKept = 16

// History is what a [Close] is checked against.
type History struct {
	// Councils lead to the present voters.
	Councils []*wire.Council
	// LastCommit returns a place that a recovery must have gone on from, if it is to lack no commit before the Op.
	LastCommit func(recovery *wire.Council) council.Point
	// TenureAt names the tenure that committed a position, or the last one if that is yet to come.
	TenureAt func(s programs.System, position uint64) (uint64, error)
}

// Close ends or freezes the history, for a recovery's first council. A storage device sends it, on anyone's behalf.
func Close(recovery *wire.Council) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Close{Close: wire.Marshal(&wire.Close{Recovery: recovery})}})
}

// Choose settles which of two histories goes on. It is sent like a [Close]: with the recovery to the old one, and without to the recovered one.
func Choose(choice *wire.Choice, recovery *wire.Council) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_Close{Close: wire.Marshal(&wire.Close{Choice: choice, Recovery: recovery})}})
}

// IsClosing reports whether op is a [Close] or a [Choose]. Those take no position: they must not be commits that a recovery lacks.
// A choice that removes someone is not one: it reopens its history, and a removal needs a position.
func IsClosing(op []byte) bool {
	m, err := decode(op)
	cause := new(wire.Close)
	return err == nil && m.GetClose() != nil && (wire.Unmarshal(m.GetClose(), cause) != nil || !removesByChoice(cause))
}

func removesByChoice(cause *wire.Close) bool {
	return cause.GetRecovery() != nil && cause.GetChoice().GetKeepOld() && len(cause.GetChoice().GetRemove()) > 0
}

var (
	errFrozen = failure.New(failure.Frozen, "the strand is frozen, since an admin has recovered it without some commits that its storage holds. "+
		"Reads work, and queued writes wait. An admin sees the difference with `strandline histories`, and says which goes on with `strandline choose`")
	errGivenUp = failure.New(failure.Frozen, "an admin has given up the recovery that this device follows, for the history that it went on from. "+
		"If the device doesn't go back by itself, open a link from that history with `strandline join`")
	errClosed = failure.New(failure.NoQuorum, "the strand has been recovered, and its storage members are moving to the new history")
)

// Shut says why the history takes no writes, or returns nil.
func (r *Roster) Shut() error {
	switch {
	case r.Closure.GetRuling() == wire.Ruling_RULING_UNDECIDED:
		return nil
	case r.Closure.GetRuling() == wire.Ruling_RULING_FROZEN:
		return errFrozen
	case r.Closure.GetCause().GetRecovery() == nil:
		return errGivenUp
	default:
		return errClosed
	}
}

// Closed is Shut for a history that has ended. Commits go on in another, so none of its states is fresh.
func (r *Roster) Closed() error {
	if r.Closure.GetRuling() != wire.Ruling_RULING_CLOSED {
		return nil
	}
	return r.Shut()
}

// ShutTo is Shut for a transaction, whose op is nil if it is SQL. What the voters need to keep their quorum still commits.
func (r *Roster) ShutTo(op []byte) error {
	reason := r.Shut()
	if r.Deleted {
		return ErrDeleted
	} else if reason == nil && len(r.Leaving()) == 0 {
		return nil
	}
	m, _ := decode(op) // SQL decodes as no change
	keep, setsKeep := m.GetChange().(*rosterpb.Op_KeepChangelogNs)
	_, fetchesCopy := m.GetChange().(*rosterpb.Op_KeepCopy)
	switch {
	case m.GetClose() != nil || m.GetTakeSeat() != 0 || m.GetReplaceRelay() != nil:
		return nil
	case setsKeep && keep.KeepChangelogNs == 0 && r.Closed() == nil: // or a thief who withholds some of it could not be removed
		return nil
	case reason != nil:
		return reason
	case m.GetUnseat() != "" || m.GetRemove() != "" || m.GetGrant() != nil || fetchesCopy: // the leavers may wait for a dead voter to be replaced
		return nil
	}
	return errLeaving
}

// ChoiceAgainst returns the choice by which an admin has turned a recovered history down, or nil.
func (r *Roster) ChoiceAgainst(recovered uint64) *wire.Choice {
	for _, c := range r.Closure.GetKept() {
		if c.GetRecovered() == recovered {
			return c
		}
	}
	return nil
}

// Accepts reports whether a recovery is signed by an admin that had the right to make it, and has not been turned down.
func (r *Roster) Accepts(strand ids.Strand, recovery *wire.Council) bool {
	hadRight := func(authority ids.Device) bool {
		return r.MayRecoverFrom(authority, cmp.Or(recovery.GetAdopted(), math.MaxUint64))
	}
	return council.IsRecovery(recovery) && r.ChoiceAgainst(council.History(recovery)) == nil &&
		council.Advance(strand, nil, []*wire.Council{recovery}, hadRight) != nil
}

// RulingOn returns what the history has made of a recovery. It is undecided if a [Close] has yet to settle that.
func (r *Roster) RulingOn(strand ids.Strand, recovery *wire.Council) wire.Ruling {
	switch {
	case council.IsRecovery(recovery) && council.Same(r.Closure.GetCause().GetRecovery(), recovery):
		return r.Closure.GetRuling()
	case !r.Accepts(strand, recovery):
		return wire.Ruling_RULING_REJECTED
	case r.Closure.GetRuling() == wire.Ruling_RULING_FROZEN: // the recovery that froze it may have made way for this one
		return wire.Ruling_RULING_FROZEN
	default:
		return wire.Ruling_RULING_UNDECIDED
	}
}

// CheckChoice fails unless an admin has signed a choice.
func (r *Roster) CheckChoice(strand ids.Strand, choice *wire.Choice) error {
	if slices.ContainsFunc(council.Choosers(strand, choice), r.MayRecover) {
		return nil
	}
	return failure.New(failure.Forbidden, "only an admin that the frozen history knows can choose, on their own device or with a recovery key that is valid there")
}

func (c *change) closeHistory(encoded []byte) error {
	if err := need(c.holds, caps.Storage, "closing a history"); err != nil {
		return err
	}
	cause := new(wire.Close)
	if wire.Unmarshal(encoded, cause) != nil || len(c.History.Councils) == 0 {
		return errUnknownOp
	}
	voters := c.History.Councils[len(c.History.Councils)-1]
	cause.History = council.History(voters)
	if cause.GetChoice() == nil {
		return c.meetRecovery(voters, cause)
	}
	return c.choose(voters, cause)
}

func (c *change) meetRecovery(voters *wire.Council, cause *wire.Close) error {
	recovery := cause.GetRecovery()
	switch ruling := c.RulingOn(c.Strand, recovery); {
	case ruling == wire.Ruling_RULING_REJECTED:
		return failure.New(failure.Forbidden, "the recovery is no admin's, or has been turned down")
	case ruling != wire.Ruling_RULING_UNDECIDED:
		return nil
	case c.Shut() != nil:
		return failure.New(failure.Invalid, "another recovery has reached this history first")
	case council.Compare(recovery, voters) <= 0: // or two rivals could each freeze the other
		return failure.New(failure.Invalid, "a recovery closes no history that began after it")
	}
	switch lossless, err := c.isWhollyIn(recovery, cause.GetHistory()); {
	case err != nil:
		return err
	case lossless:
		return c.setClosure(&wire.Closure{Ruling: wire.Ruling_RULING_CLOSED, Cause: cause, Lossless: true})
	default:
		return c.setClosure(&wire.Closure{Ruling: wire.Ruling_RULING_FROZEN, Cause: cause})
	}
}

// isWhollyIn reports whether a recovery is shown to hold every commit of the history but new seats.
// An only voter that is rolled back unnoticed uses indexes, terms and positions twice, but never a tenure's name.
// So both are the same up to a position if one tenure committed it in both. A recovery that names no position shows nothing.
func (c *change) isWhollyIn(recovery *wire.Council, history uint64) (bool, error) {
	last, adopted := c.History.LastCommit(recovery), recovery.GetAdoptedPosition()
	if !council.Continues(recovery, history, last) {
		return false, nil
	}
	tenure, err := c.History.TenureAt(c.db, adopted)
	return last.Position <= adopted && tenure == recovery.GetAdoptedTenure(), err
}

func (c *change) choose(voters *wire.Council, cause *wire.Close) error {
	choice, recovery := cause.GetChoice(), cause.GetRecovery()
	if err := c.CheckChoice(c.Strand, choice); err != nil {
		return err
	}
	isAwaited := c.RulingOn(c.Strand, recovery) == wire.Ruling_RULING_FROZEN && council.Compare(recovery, voters) > 0 &&
		choice.GetOld() == cause.GetHistory() && choice.GetRecovered() == council.History(recovery)
	givesUp := recovery == nil && choice.GetKeepOld() && choice.GetRecovered() != 0 && council.Includes(c.History.Councils, choice.GetRecovered())
	switch {
	case isAwaited && choice.GetKeepOld():
		if err := c.removeByChoice(choice); err != nil {
			return err
		}
		choice.Remove, choice.Removers = nil, nil // they are of no use to the other history
		return c.setClosure(&wire.Closure{Kept: []*wire.Choice{choice}})
	case isAwaited:
		return c.setClosure(&wire.Closure{Ruling: wire.Ruling_RULING_CLOSED, Cause: &wire.Close{History: cause.GetHistory(), Recovery: recovery}})
	case givesUp && c.Closed() == nil: // a rival may have frozen it
		return c.setClosure(&wire.Closure{Ruling: wire.Ruling_RULING_CLOSED, Cause: cause})
	default:
		return failure.New(failure.Invalid, "the history doesn't wait for that choice")
	}
}

// setClosure replaces the closure, but for the earlier choices and their removals.
func (c *change) setClosure(next *wire.Closure) error {
	kept := slices.Concat(c.Closure.GetKept(), next.GetKept())
	next.Kept, next.Leaving = kept[max(len(kept)-maxKept, 0):], c.Leaving()
	c.Closure = next
	return c.saveSettings(c.db)
}

func (r *Roster) encodeClosure() []byte {
	if r.Closure == nil {
		return nil
	}
	return wire.Marshal(r.Closure)
}

// closureFrom returns nil for a history that no recovery has reached.
func closureFrom(encoded []byte) (closure *wire.Closure, err error) {
	if len(encoded) > 0 {
		closure = new(wire.Closure)
		err = wire.Unmarshal(encoded, closure)
	}
	return closure, err
}
