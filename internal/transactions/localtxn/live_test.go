package localtxn_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/localtxn"
)

// A device of an older program gives no slice.
func TestALookForAChangeWaitsForATurn(t *testing.T) {
	for _, sliceMs := range []uint32{0, 1000} {
		simulate(t, func(w *world) {
			server, _ := localtxn.SecondServer(w.voters[0].Transactions())
			phone, program := w.phone.node.Device(), must(programs.OneShot(statements("SELECT 1", balance), programs.OneShotOptions{}))
			asked := &wire.Live{SliceMs: sliceMs}
			ask := func() (constant, balance []byte) {
				reply := must(server.RunLive(w.Context(), phone, program, asked, func(time.Duration) {}))
				body := programs.Decoder{Rest: reply.GetBody()}
				constant, balance = body.Bytes(), body.Bytes()
				asked.Seen, asked.Position, asked.HoldMs = [][]byte{programs.AppendDigest(nil, constant), programs.AppendDigest(nil, balance)}, reply.GetPosition(), 15_000
				return constant, balance
			}
			ask()
			began := time.Now()
			server.Occupy(phone, protocol.MaxTime)
			w.exec(debit)
			same, changed := ask()
			if took := time.Since(began); len(same) > 0 || len(changed) == 0 || took < protocol.MaxTime || took > protocol.MaxTime+time.Second {
				w.Errorf("it gave %q and %q after %v", same, changed, took)
			}
		})
	}
}
