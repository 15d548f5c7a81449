package transactions_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestACancellationOvertakesAWriteThatWaitsAtTheLeader(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "read,write")
	ada.Node.Suspend()
	// Each of these holds the line up for the 5 s that a transaction may take, unless it is cancelled too.
	endless := testkit.Statements("INSERT INTO notes(body) SELECT count(*) FROM generate_series(1, 1e12)")
	var queued []string
	for _, write := range [][]strandline.Statement{endless, endless, endless, testkit.Statements("INSERT INTO notes(body) VALUES ('unwanted')")} {
		queued = append(queued, must(ada.Queue(n.Ctx, write)))
	}
	ada.Node.Resume()
	time.Sleep(time.Second) // if they have yet to arrive, the outcome is the same
	for i := range queued {
		n.Is(ada.Cancel(n.Ctx, queued[len(queued)-1-i]), nil)
	}
	if w := must(ada.Await(n.Ctx, queued[len(queued)-1])); w.State != strandline.Rejected {
		t.Errorf("it ended as %+v", w)
	}
	n.Shows(n.Root, "SELECT count(*) FROM notes", "[[0]]")
}
