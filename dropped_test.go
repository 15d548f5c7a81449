package strandline_test

import (
	"testing"

	"github.com/strandline/strandline"
)

func TestATransactionThatLosesItsCopyBeginsAgain(t *testing.T) {
	const note = "INSERT INTO notes(body) VALUES ('x')"
	n := newNetwork(t)
	ada := n.join("ada", "write")
	reading, written := must(ada.Begin(n.ctx)), must(ada.Begin(n.ctx))
	must(reading.Query(firstBalance))
	must(written.Exec(note))
	attempts := 0
	n.is(errOf(ada.Update(n.ctx, func(tx *strandline.Tx) error {
		if attempts++; attempts == 1 {
			n.is(ada.DropCopy(n.ctx), nil)
		}
		return errOf(tx.Exec(note))
	})), nil)
	n.is(errOf(reading.Exec(note)), strandline.ErrSnapshotExpired)
	n.is(errOf(reading.Commit(n.ctx)), strandline.ErrSnapshotExpired)
	n.is(errOf(written.Commit(n.ctx)), strandline.ErrSnapshotExpired)
	n.shows(ada, "SELECT count(*) FROM notes", "[[1]]")
}
