package sequencer

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A strand that has been deleted leaves a list of the writes that have committed, so that none of those is ever called
// rejected. The list is bounded. A write that may be in the part which was left out is spent, as after a forgetting.
const maxRunsLeft, maxKeysLeft = 20_000, 30_000

var errMayHaveCommitted = failure.New(failure.Spent, "an admin has deleted the strand, and what is left of it can't tell whether this write had committed")

// ReadRemains gathers that list from the last state of a strand.
func ReadRemains(ctx context.Context, s programs.System, state *replica.State) (*wire.Remains, error) {
	m := &wire.Remains{History: state.History(), Position: state.Position, Index: state.Index}
	for d := range state.Roster.Devices.All() {
		m.Devices = append(m.Devices, &wire.Remains_Device{Id: d.ID[:], Member: d.Member})
	}
	return m, cmp.Or(readRuns(s, state.Roster, m), readKeys(ctx, s, state.Roster, m, maxKeysLeft))
}

func readRuns(s programs.System, r *roster.Roster, m *wire.Remains) error {
	// Rows of other kinds have other names, and only take a place among those that are counted.
	rows, err := s.Query(`SELECT name, state FROM strand_private_sessions WHERE length(name) = 16 ORDER BY id DESC LIMIT ?`, int64(maxRunsLeft))
	m.LacksRuns = len(rows) == maxRunsLeft
	kept := 0
	for _, row := range rows {
		var stored wire.Session
		if decodeSession(column[[]byte](row, 1), &stored) != nil || stored.GetHighest() == 0 {
			continue
		} else if kept += len(stored.GetOutcomes()); kept > 2*maxRunsLeft {
			m.LacksRuns = true
			break
		}
		run := &wire.Remains_Run{Name: column[[]byte](row, 0), Floor: stored.GetFloor()}
		for _, o := range stored.GetOutcomes() {
			switch why, undoing := o.GetFailure(), r.Restores.Undoing(o.GetPosition()); {
			case why == nil:
				run.Verdicts = append(run.Verdicts, &wire.Verdict{
					Sequence: o.GetSequence(), Position: o.GetPosition(), OfKey: o.GetOfKey(), ResultsLost: o.GetHasResults(), UndoneBy: undoing.By, MaybeUndone: undoing.Unsure,
				})
			case why.Is(failure.Spent), why.Is(failure.MaybeUndone), why.Is(failure.UnknownOutcome):
				run.Verdicts = append(run.Verdicts, &wire.Verdict{Sequence: o.GetSequence()})
			}
		}
		m.Runs = append(m.Runs, run)
	}
	return err
}

// readKeys keeps those that have committed last.
func readKeys(ctx context.Context, s programs.System, r *roster.Roster, m *wire.Remains, most int) error {
	book, err := ledger.OpenBook(s)
	if err != nil {
		return err
	}
	m.KeysFrom = r.Forgettings.Horizon().Position
	trim := func() {
		if len(m.Keys) > most {
			slices.SortFunc(m.Keys, func(a, b *wire.Remains_Key) int {
				return cmp.Compare(cmp.Or(b.Position, m.Position), cmp.Or(a.Position, m.Position))
			})
			m.Keys, m.KeysFrom = m.Keys[:most], max(m.KeysFrom, cmp.Or(m.Keys[most].Position, m.Position)+1)
		}
	}
	isWhole, err := book.Each(s, func(name []byte, row ledger.Row) error {
		if row.Fate == ledger.Doubtful || row.Fate == ledger.Committed && r.Restores.Undoing(row.Position).By != 0 {
			row.Position = 0
		} else if row.Fate != ledger.Committed {
			return nil
		}
		if m.Keys = append(m.Keys, &wire.Remains_Key{Name: slices.Clone(name), Digest: row.Digest, Position: row.Position}); len(m.Keys) > 2*most {
			trim()
		}
		return ctx.Err()
	})
	if trim(); !isWhole {
		m.KeysFrom = m.GetPosition() + 1
	}
	return err
}

// Settle gives the verdicts on a message that comes after the deletion.
func Settle(m *wire.Remains, from ids.Device, submit *wire.Submit) *wire.Verdicts {
	list, member := &wire.Verdicts{Index: m.GetIndex()}, ""
	if i := slices.IndexFunc(m.GetDevices(), func(d *wire.Remains_Device) bool { return bytes.Equal(d.GetId(), from[:]) }); i >= 0 {
		member = m.GetDevices()[i].GetMember()
	}
	var run *wire.Remains_Run
	name := sessionName{device: from, incarnation: submit.GetIncarnation()}.unread().name
	if i := slices.IndexFunc(m.GetRuns(), func(r *wire.Remains_Run) bool { return bytes.Equal(r.GetName(), name) }); i >= 0 {
		run = m.GetRuns()[i]
	}
	for _, tx := range submit.GetTransactions() {
		v, unsure := attemptIn(run, tx)
		if v == nil && member != "" && tx.GetKey() != "" {
			var keyUnsure bool
			v, keyUnsure = keyIn(m, member, tx, submit.GetOrdered())
			unsure = unsure || keyUnsure
		}
		switch {
		case v != nil:
			v.ResultsLost = v.GetResultsLost() && !submit.GetOrdered()
		case tx.GetOp() == nil && (unsure || run == nil && m.GetLacksRuns()):
			v = &wire.Verdict{Failure: wire.FailureOf(errMayHaveCommitted)}
		default:
			v = &wire.Verdict{Failure: wire.FailureOf(roster.ErrDeleted)}
		}
		list.Verdicts = append(list.Verdicts, v)
	}
	return list
}

// attemptIn returns the commit of that very attempt, or else says whether there may have been one.
func attemptIn(run *wire.Remains_Run, tx *wire.Transaction) (_ *wire.Verdict, unsure bool) {
	i := slices.IndexFunc(run.GetVerdicts(), func(v *wire.Verdict) bool { return v.GetSequence() == tx.GetSequence() })
	if i >= 0 && run.GetVerdicts()[i].GetPosition() != 0 {
		return proto.CloneOf(run.GetVerdicts()[i]), false
	}
	return nil, i >= 0 || tx.GetSequence() < run.GetFloor() // a device that was restored has forgotten that verdict
}

// keyIn is attemptIn for any other attempt under the write's key.
func keyIn(m *wire.Remains, member string, tx *wire.Transaction, queued bool) (_ *wire.Verdict, unsure bool) {
	w, owner := ledger.WriteOf(tx, queued), cmp.Or(tx.GetMember(), tx.GetQueuedBy(), member)
	name := keytable.Name(owner, tx.GetKey())
	i := slices.IndexFunc(m.GetKeys(), func(k *wire.Remains_Key) bool { return bytes.Equal(k.GetName(), name) })
	if i < 0 {
		madeAfter, _ := ledger.Line{History: m.GetHistory(), Position: m.GetPosition()}.Place(tx, queued)
		return nil, !w.IsOnlyAttempt && m.GetKeysFrom() > 0 && (madeAfter == ledger.Present || madeAfter+1 < m.GetKeysFrom())
	}
	key := m.GetKeys()[i]
	if !(ledger.Row{Fate: ledger.Committed, Digest: key.GetDigest()}).IsCommitOf(w) && (w.Kind != ledger.Withdrawal || owner != member) {
		return nil, false
	} else if key.GetPosition() == 0 {
		return nil, true
	}
	return &wire.Verdict{Position: key.GetPosition(), OfKey: true, ResultsLost: w.Kind != ledger.Withdrawal && tx.GetOp() == nil}, false
}
