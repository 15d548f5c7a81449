package transactions_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAMemberThatOnlyReadsCommitsNothing(t *testing.T) {
	n := testkit.NewNetwork(t)
	idle := testkit.Statements("DROP TABLE IF EXISTS absent", "CREATE TABLE IF NOT EXISTS notes(id)", "SELECT randomblob(250000)")
	readers := []*testkit.Peer{n.Join("ada", "read"), n.JoinWithoutCopy("ben", "read")}
	before := n.Shows(n.Root, "SELECT 1", "[[1]]").Position
	for i, reader := range readers {
		reply := must(reader.Batch(n.Ctx, idle, strandline.Key(fmt.Sprint("key", i))))
		if blob, _ := reply.Results[2].Rows[0][0].([]byte); len(blob) != 250000 {
			t.Errorf("the query gave %d bytes", len(blob))
		}
		n.Is(errOf(reader.Exec(n.Ctx, "DELETE FROM notes")), strandline.ErrForbidden)
		if w := must(reader.Await(n.Ctx, must(reader.Queue(n.Ctx, idle)))); w.State != strandline.Rejected {
			t.Errorf("its queued query is %v", w.State)
		}
	}
	if after := n.Shows(n.Root, "SELECT 1", "[[1]]").Position; after != before {
		t.Errorf("the position went from %d to %d", before, after)
	}
}

func TestAReadersBatchRunsBeforeItsDeviceKnowsOfTheGrant(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.JoinWithoutCopy("ada", "write")
	idle := testkit.Statements("CREATE TABLE IF NOT EXISTS notes(id)", "SELECT 7")
	must(ada.Batch(n.Ctx, idle))
	granted := must(n.Root.Grant(n.Ctx, "ada", "read"))
	for _, opts := range [][]strandline.Option{nil, {strandline.Key("k")}, {strandline.Key("k")}} {
		reply, err := ada.Batch(n.Ctx, idle, opts...)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(reply.Results[1].Rows); got != "[[7]]" || reply.Position != granted {
			t.Errorf("the query gave %s at %d, after a grant at %d", got, reply.Position, granted)
		}
	}
}

func TestAReaderThatMayNowWritePaysWithoutWaitingForItsReplica(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		ctx, phone := w.Context(), w.Open()
		reader := w.Admit(phone, "read")
		w.Lose(phone, func(lane link.Lane, e *wire.Envelope) bool { return lane == link.Bulk || e.GetFeed() != nil })
		must(w.Strand.Exec(ctx, "INSERT INTO t VALUES (randomblob(1e6))"))
		must(w.Strand.Grant(ctx, reader.Member(), "write"))
		began := time.Now()
		if _, err := reader.Exec(ctx, "INSERT INTO t VALUES (1)"); err != nil || time.Since(began) > time.Second {
			t.Errorf("after %v the payment gave %v", time.Since(began), err)
		}
		if rows := must(reader.Query(ctx, strandline.SQL("SELECT x FROM t"), strandline.Stale())).Rows; len(rows) > 0 {
			t.Error("the replica has caught up")
		}
	})
}
