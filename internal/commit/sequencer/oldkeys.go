package sequencer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Before strands had levels, each transaction of a Hrana request left rows of its own: one under a [wire.NumberedKey], and
// perhaps one under the key's name and a suffix. Names are hashes, so no migration can gather them. They are read until
// they expire, and never written. Any one of them uses up the key, so the rest of a request that was cut short never runs.
//
// A transaction that only read, or got no verdict, took a number and left no row. So only the request itself can show
// how high its numbers went. A repeat therefore finds every row, and a withdrawal or doubt those up to the first wideGap.
// The third release also stored each outcome under the key's own name, but the first two did not. While a commit of theirs
// lasts, a search that has found none proves nothing, and says so: see [memory.unlessUnproved].

const (
	oldSuffixBytes = 8
	// wideGap is how many numbers in a row must have left no row before the search for a commit is given up.
	wideGap = 4096
	// narrowGap will do where that is not at stake: to find the last of several commits, or for a doubt about a lone transaction.
	narrowGap = 64
	// maxSearchedSteps keeps the search for one request to a second or two.
	maxSearchedSteps = 200_000
)

var errTooLongToSearch = failure.New(failure.TooLarge, "until the keys of an earlier release have expired, a request with an idempotency key "+
	"may have at most %d statements. This attempt was not run, but one under that release may have committed", maxSearchedSteps)

// recallOldKey is [memory.recallKey] for a key that may have numbered rows. own are those under the key itself, of which none is tx's.
func (m *memory) recallOldKey(member string, tx *wire.Transaction, own []keyRow) (*wire.Verdict, error) {
	numbered, err := m.numberedRows(member, tx, own)
	rows := slices.Concat(own, numbered)
	switch {
	case errors.Is(err, failure.TooLarge):
		return &wire.Verdict{Failure: wire.FailureOf(err)}, nil
	case err != nil || (len(rows) == 0 && isWithdrawal(tx)): // which takes the key first
		return nil, err
	case len(rows) == 0:
		return m.unlessUnproved(tx, nil)
	}
	row := decisiveRow(rows)
	verdict := row.verdictForAnother(standsFor(tx))
	if row.GetFailure() == nil {
		return verdict, nil
	}
	return m.unlessUnproved(tx, verdict)
}

// numberedRows returns the rows under the other numbers of a transaction's key. own has those under the key itself.
func (m *memory) numberedRows(member string, tx *wire.Transaction, own []keyRow) (found []keyRow, _ error) {
	key, last := wire.RequestKey(tx.GetKey()), highestNumber(tx.GetProgram())
	committed := false
	lookBeyond := func(n int, rows []keyRow) {
		committed = committed || slices.ContainsFunc(rows, func(r keyRow) bool { return r.GetFailure() == nil })
		if committed {
			last = max(last, n+narrowGap)
		} else {
			last = max(last, n+wideGap)
		}
	}
	if len(own) > 0 || isWithdrawal(tx) || tx.GetOfRequest() {
		lookBeyond(1, own)
	} else if tx.RunsNothing() {
		last = narrowGap
	}
	if last == 1 {
		return nil, nil
	}
	err := m.writer.System(func(s programs.System) error {
		if old, err := hasNumberedRows(s); !old {
			return err
		}
		if last > 1+2*maxSearchedSteps {
			return errTooLongToSearch
		}
		for n := 1; n <= last; n++ {
			numbered := wire.NumberedKey(key, n)
			if numbered == tx.GetKey() {
				continue
			}
			rows, err := readOldRows(s, member, numbered)
			if err != nil {
				return err
			}
			if len(rows) > 0 {
				found = append(found, rows...)
				lookBeyond(n, rows)
			}
		}
		return nil
	})
	return found, err
}

// unlessUnproved returns a verdict that tells of no commit under a key, or nil for a key that seems free. If the asker
// lacks the request's text, and a commit could lie beyond the search, it returns a doubt instead.
func (m *memory) unlessUnproved(tx *wire.Transaction, v *wire.Verdict) (*wire.Verdict, error) {
	if !isWithdrawal(tx) && !tx.GetOfRequest() {
		return v, nil
	}
	until, err := m.unplacedUntil()
	if err != nil || !m.clock.Before(until) {
		return v, err
	}
	return rejection(failure.UnknownOutcome, "no commit was found under this key, but until "+until.UTC().Format(time.DateOnly)+
		" one that the first or second release made far into an HTTP request could be missed. Repeat that request to find out. After a withdrawal, a repeat runs nothing"), nil
}

// highestNumber bounds the numbers that a program's statements can have had. Any program but a request is its
// request's only transaction. In a request each statement took at most one, and a script of several one more.
func highestNumber(program []byte) int {
	var r programs.Reader
	steps := 0
	if r.Open(program) == nil && r.Mode == programs.ModeRequest {
		for _, ok := r.Next(); ok; _, ok = r.Next() {
			steps++
		}
	}
	return 1 + 2*steps
}

// decisiveRow picks the row that speaks for all of a key's: the last commit, or else a rejection, or else a withdrawal.
func decisiveRow(rows []keyRow) keyRow {
	weight := func(r keyRow) uint64 {
		switch {
		case r.isWithdrawal():
			return 0
		case r.GetFailure() != nil:
			return 1
		}
		return 2 + r.GetPosition()
	}
	return slices.MaxFunc(rows, func(a, b keyRow) int { return cmp.Compare(weight(a), weight(b)) })
}
