package ledger

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Before strands had levels, each transaction of a Hrana request left rows of its own: one under a [wire.NumberedKey], and
// perhaps one under the key's name and a suffix. Names are hashes, so no migration can gather them.
// Any one of them uses up the key, so the rest of a request that was cut short never runs.
//
// A transaction that only read, or got no verdict, took a number and left no row. So only the request itself can show
// how high its numbers went. A repeat therefore finds every row, and a withdrawal or doubt those up to the first wideGap.
// The third release also stored each outcome under the key's own name, but the first two did not. While a commit of theirs
// is live, a search that has found none proves nothing: see [Entry.UnprovedUntil].

const (
	oldSuffixBytes = 8
	// wideGap is how many numbers in a row must have left no row before the search for a commit is given up.
	wideGap = 4096
	// narrowGap will do where that is not at stake: to find the last of several commits, or for a doubt about a lone transaction.
	narrowGap = 64
	// maxSearchedSteps keeps the search for one request to a second or two.
	maxSearchedSteps = 200_000
)

// withOldRows completes an entry.
func withOldRows(s programs.System, e Entry, member string, tx *wire.Transaction, now time.Time) (Entry, error) {
	own, err := readOldRows(s, member, tx.GetKey())
	if e.Rows = append(e.Rows, own...); err != nil {
		return e, err
	}
	w := WriteOf(tx, false)
	lacksText := w.Kind == Withdrawal || tx.GetOfRequest()
	last := highestNumber(tx.GetProgram())
	switch {
	case slices.ContainsFunc(e.Rows, func(r Row) bool { return r.isOf(w) }):
		return e, nil
	case len(e.Rows) > 0 || lacksText:
		last = max(last, 1+gapAfter(e.Rows))
	case tx.RunsNothing():
		last = narrowGap
	case last == 1:
		return e, nil
	}
	mark, err := s.Query(`SELECT iif(digest = 0, at, digest) FROM strand_private_keys WHERE name = x''`)
	if len(mark) == 0 { // no row has a number
		return e, err
	}
	if until := time.Unix(column[int64](mark[0], 0), 0).Add(oldKeyLifetime); lacksText && now.Before(until) {
		e.UnprovedUntil = until
	}
	if e.TooLongToSearch = last > 1+2*maxSearchedSteps; e.TooLongToSearch {
		return e, nil
	}
	for n := 1; n <= last; n++ {
		numbered := wire.NumberedKey(wire.RequestKey(tx.GetKey()), n)
		if numbered == tx.GetKey() {
			continue
		}
		rows, err := readOldRows(s, member, numbered)
		if err != nil {
			return e, err
		}
		for _, row := range rows {
			row.OfPart = true
			e.Rows = append(e.Rows, row)
		}
		if len(rows) > 0 {
			last = max(last, n+gapAfter(e.Rows))
		}
	}
	return e, nil
}

// gapAfter returns how much further a search goes that has found some rows.
func gapAfter(found []Row) int {
	for _, r := range slices.Backward(found) {
		if r.Fate == Committed {
			return narrowGap
		}
	}
	return wideGap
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
