package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A member's idempotency key has one outcome, which every way of ending a transaction asks for. The outcome is stored in
// the log entry that holds its transaction, and nothing runs under a key that has one. So at most one transaction commits under it.

const (
	// maxSurvived bounds the failed statements of one commit that are remembered.
	maxSurvived = 16

	reasonWithdrawn = "no transaction had committed under this key when it was withdrawn, and now none will"
	reasonOutwaited = "it waited in the outbox for about as long as keys last, for all that its device can tell, so it was not run: " +
		"the strand may have forgotten an earlier attempt under its key, or a withdrawal"
)

// withdrawn is the digest of a withdrawal, which has no program.
var withdrawn = digest(nil)

// isWithdrawal reports whether a transaction only asks for its key's verdict, and makes that a rejection if there is none.
func isWithdrawal(tx *wire.Transaction) bool {
	return tx.GetKey() != "" && !tx.RunsNothing() && len(tx.GetProgram()) == 0 && tx.GetOp() == nil
}

// withdraw returns the verdict of a withdrawal whose key is free. The asker may be late, so a commit that has expired is named.
func (m *memory) withdraw(member string, tx *wire.Transaction) (*wire.Verdict, error) {
	rows, _, err := m.keyRows(member, tx.GetKey(), time.Time{})
	if len(rows) == 0 || rows[0].GetFailure() != nil {
		return rejection(failure.Rejected, reasonWithdrawn), err
	}
	return rejection(failure.Rejected, fmt.Sprintf("a transaction committed under this key at position %d, but the key had expired when it was withdrawn. "+
		"None has committed since, and now none will", rows[0].GetPosition())), err
}

// standsFor returns the key digest of a transaction, or of the one that a cancellation or question is about.
func standsFor(tx *wire.Transaction) uint64 {
	if tx.RunsNothing() {
		return tx.GetDigest()
	}
	return protocol.KeyDigest(tx)
}

// inTransit is longer than a transaction takes from its caller to its verdict, behind a migration too.
const inTransit = 3 * time.Minute

// madeAt returns a time by which a transaction had not yet been made, or zero if none is known.
// A key counts for it if it hadn't expired by then, however late it arrives.
func madeAt(tx *wire.Transaction, queued bool, now time.Time) time.Time {
	switch {
	case tx.GetQueuedMs() != 0:
		return now.Add(-protocol.Wait(tx, now)).Add(-inTransit)
	case queued || tx.GetCancel():
		return time.Time{}
	}
	return now.Add(-inTransit)
}

// recallKeyFor is [memory.recallKeyAt] for when a job was made.
func (m *memory) recallKeyFor(member string, j *job) (*wire.Verdict, error) {
	return m.recallKeyAt(member, j.tx, madeAt(j.tx, j.submit.GetOrdered(), m.clock))
}

// recallKey is [memory.recallKeyAt] for an outcome of any age.
func (m *memory) recallKey(member string, tx *wire.Transaction) (*wire.Verdict, error) {
	return m.recallKeyAt(member, tx, time.Time{})
}

// recallKeyAt returns the verdict that a member's idempotency key gives a transaction which was made at a time, or nil if the key is free for it.
func (m *memory) recallKeyAt(member string, tx *wire.Transaction, made time.Time) (*wire.Verdict, error) {
	rows, isWhole, err := m.keyRows(member, tx.GetKey(), made)
	if err != nil {
		return nil, err
	}
	own := standsFor(tx)
	for _, row := range rows {
		if slices.Contains(row.GetSurvived(), tx.GetQuestion().GetFailure()) {
			return nil, nil //nolint:nilnil // so the repeat goes on too, and gets the outcome at its end
		}
		if row.isOf(own) {
			return row.verdict(), nil
		}
	}
	if !isWhole {
		return m.recallOldKey(member, tx, rows)
	}
	if len(rows) == 0 {
		return nil, nil //nolint:nilnil // no verdict is not an error
	}
	return rows[0].verdictForAnother(own), nil
}

// verdictForAnother is what a key's outcome tells a transaction that is not the one which had it, given its key digest.
func (r keyRow) verdictForAnother(digest uint64) *wire.Verdict {
	if digest != withdrawn && !r.isWithdrawal() && !r.GetFailure().Is(failure.MaybeUndone) {
		return &wire.Verdict{Failure: wire.FailureOf(failure.KeyUsed(r.GetFailure() == nil, r.GetPosition()))}
	}
	verdict := r.verdict()
	verdict.Results, verdict.ResultsLost = nil, false
	return verdict
}

// answerQuestion tells what a key holds, and leaves no trace.
func (h *head) answerQuestion(member string, question *job) (*wire.Verdict, error) {
	verdict, err := h.recallDevicesKey(member, question)
	return cmp.Or(verdict, &wire.Verdict{KeyIsFree: true}), err
}

// leavesKeyFree reports whether an interactive transaction has ended short of its commit, so that it may run afresh:
// it has conflicted, or a statement that came with its commit has failed. Sent before that, the statement would have led to a rollback.
// So may a request whose last queries were too much.
func leavesKeyFree(tx *wire.Transaction, f *wire.Failure) bool {
	if f.Is(failure.Conflict) || f.Is(failure.UpgradeRequired) || programs.SparesKey(tx.GetProgram(), f.Err()) {
		return true
	}
	var r programs.Reader
	return f.GetStatement() > 0 && r.Open(tx.GetProgram()) == nil && r.Mode == programs.ModeCommit && !programs.ShowedAll(tx.GetProgram())
}

// recordKey stores the verdict of a transaction for which its key was free.
func (m *memory) recordKey(member string, j *job, v *wire.Verdict, r *roster.Roster) error {
	outcome := &wire.KeyOutcome{Position: v.GetPosition(), Failure: protocol.Brief(v.GetFailure()), Results: v.GetResults(), FailedPart: v.GetFailedPart()}
	if len(v.GetResults()) > maxKeptResults || !keepsResults(j.tx) || (j.tried != nil && j.tried.noKeptResults) {
		outcome.Results, outcome.ResultsLost = nil, len(v.GetResults()) > 0
	}
	if v.GetFailure() == nil && !strings.HasPrefix(j.tx.GetKey(), wire.AutomaticKey) {
		outcome.Survived, _ = programs.HashesOfFailures(j.tx.GetProgram(), maxSurvived)
	}
	return m.insertKeyRow(member, j.tx.GetKey(), keyRow{outcome, keptDigest(standsFor(j.tx))}, r)
}

// doubtIfAnothers keeps a write from being called rejected if it may have committed under the key of a member whose
// device this once was. Nothing records who that is, so any member counts that has committed the same write under that key.
func (h *head) doubtIfAnothers(j *job, v *wire.Verdict) error {
	if !j.tx.GetMemberUnknown() || v.GetFailure() == nil || standsFor(j.tx) == withdrawn {
		return nil
	}
	device, known := h.roster.Devices[j.from]
	if !known {
		return nil
	}
	h.takeTime()
	isSame := func(r keyRow) bool { return r.GetFailure() == nil && r.isOf(standsFor(j.tx)) }
	for member := range h.roster.Members {
		rows, _, err := h.memory.keyRows(member, j.tx.GetKey(), time.Time{})
		if err != nil {
			return err
		}
		if member != device.Member && slices.ContainsFunc(rows, isSame) {
			v.Failure = wire.FailureOf(failure.New(failure.UnknownOutcome, "this attempt did not commit, but the same write has committed under its key as another member. "+
				"The id doesn't say whose it was, so if this device has been another member's, don't make the write again"))
			return nil
		}
	}
	return nil
}
