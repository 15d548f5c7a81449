package strandline_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/wire"
)

func TestAReadersBatchRunsBeforeItsDeviceKnowsOfTheGrant(t *testing.T) {
	n := newNetwork(t)
	ada := n.joinWithoutCopy("ada", "write")
	idle := statements("CREATE TABLE IF NOT EXISTS notes(id)", "SELECT 7")
	must(ada.Batch(n.ctx, idle))
	granted := must(n.root.Grant(n.ctx, "ada", "read"))
	for _, opts := range [][]strandline.Option{nil, {strandline.Key("k")}, {strandline.Key("k")}} {
		reply, err := ada.Batch(n.ctx, idle, opts...)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(reply.Results[1].Rows); got != "[[7]]" || reply.Position != granted {
			t.Errorf("the query gave %s at %d, after a grant at %d", got, reply.Position, granted)
		}
	}
}

func TestAReaderThatMayNowWritePaysWithoutWaitingForItsReplica(t *testing.T) {
	inSmallWorld(t, func(w *smallWorld) {
		ctx, phone := w.Context(), w.open()
		reader := w.admit(phone, "read")
		w.lose(phone, func(lane link.Lane, e *wire.Envelope) bool { return lane == link.Bulk || e.GetFeed() != nil })
		must(w.strand.Exec(ctx, "INSERT INTO t VALUES (randomblob(1e6))"))
		must(w.strand.Grant(ctx, reader.Member(), "write"))
		began := time.Now()
		if _, err := reader.Exec(ctx, "INSERT INTO t VALUES (1)"); err != nil || time.Since(began) > time.Second {
			t.Errorf("after %v the payment gave %v", time.Since(began), err)
		}
		if rows := must(reader.Query(ctx, strandline.SQL("SELECT x FROM t"), strandline.Stale())).Rows; len(rows) > 0 {
			t.Error("the replica has caught up")
		}
	})
}
