package sequencer

import (
	"cmp"
	"slices"

	"github.com/strandline/strandline/internal/programs"
	"github.com/strandline/strandline/internal/wire"
)

// Before strands had levels, each transaction of a Hrana request left rows of its own: one under a [wire.NumberedKey], and
// perhaps one under the key's name and a suffix. Names are hashes, so no migration can gather them. They are read until
// they expire, and never written. Any one of them uses up the key, so the rest of a request that was cut short never runs.

const (
	oldSuffixBytes = 8
	// maxOldRows bounds the rows, and the numbers, that are read for one key.
	maxOldRows = 4096
	// numberGap is how many numbers in a row are taken to have left no row, where the request is not at hand.
	numberGap = 64
)

// numberedRows returns the rows under the other numbers of a transaction's key. used says that its own has some.
func (m *memory) numberedRows(member string, tx *wire.Transaction, used bool) (found []keyRow, _ error) {
	last := highestNumber(tx.GetProgram())
	if isWithdrawal(tx) && !used { // its caller will pay again if told that nothing committed
		last = maxOldRows
	} else if used || tx.RunsNothing() {
		last = max(last, numberGap)
	}
	if last == 1 {
		return nil, nil
	}
	key := wire.RequestKey(tx.GetKey())
	err := m.writer.System(func(s programs.System) error {
		if old, err := hasOldKeys(s); !old {
			return err
		}
		for n := 1; n <= min(last, maxOldRows); n++ {
			numbered := wire.NumberedKey(key, n)
			if numbered == tx.GetKey() {
				continue
			}
			rows, err := readKeyRows(s, member, numbered)
			if err != nil {
				return err
			}
			if len(rows) > 0 {
				found, last = append(found, rows...), max(last, n+numberGap)
			}
		}
		return nil
	})
	return found, err
}

// highestNumber bounds the numbers that a program's statements can have had. Any program but a request is its
// request's only transaction. In a request each statement took at most one, and a script of several one more.
func highestNumber(program []byte) int {
	var r programs.Reader
	highest := 1
	if r.Open(program) == nil && r.Mode == programs.ModeRequest {
		for _, ok := r.Next(); ok && highest < maxOldRows; _, ok = r.Next() {
			highest += 2
		}
	}
	return highest
}

// decisiveRow picks the row that speaks for all of a key's: the last commit, or else a rejection, or else a withdrawal.
func decisiveRow(rows []keyRow) keyRow {
	weight := func(r keyRow) uint64 {
		switch {
		case r.digest == withdrawn:
			return 0
		case r.GetFailure() != nil:
			return 1
		}
		return 2 + r.GetPosition()
	}
	return slices.MaxFunc(rows, func(a, b keyRow) int { return cmp.Compare(weight(a), weight(b)) })
}
