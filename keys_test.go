package strandline_test

import (
	"testing"

	"github.com/strandline/strandline"
)

func TestWithdrawSettlesAKeyForGood(t *testing.T) {
	n := newNetwork(t)
	note := statements("INSERT INTO notes(body) VALUES ('once')")
	first := must(n.root.Batch(n.ctx, note, strandline.Key("sent")))
	for range 2 {
		if position := must(n.root.Withdraw(n.ctx, "sent")); position != first.Position {
			t.Errorf("it committed at %d, and is said to have at %d", first.Position, position)
		}
		n.is(errOf(n.root.Withdraw(n.ctx, "late")), strandline.ErrRejected)
		n.is(errOf(n.root.Batch(n.ctx, note, strandline.Key("late"))), strandline.ErrRejected)
	}
	n.is(errOf(n.root.Withdraw(n.ctx, "")), strandline.ErrInvalid)
	n.shows(n.root, "SELECT count(*) FROM notes", "[[1]]")
}
