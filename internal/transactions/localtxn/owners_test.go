package localtxn_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/localtxn"
)

const ownOrders = "SELECT count(*) FROM mine"

// joinConfined adds a member that sees only its own orders.
func (w *world) joinConfined() device {
	w.exec("CREATE VIEW mine AS SELECT id FROM orders WHERE note = strand_member()")
	n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: w.net.Connect}))
	w.Cleanup(func() { n.Close() })
	return device{must(n.Join(w.Context(), w.invite("select:mine"), "")), n}
}

func (w *world) orderFor(member string) {
	w.exec(fmt.Sprintf("INSERT INTO orders(note) VALUES ('%s')", member))
}

func TestALeaderRunsAnOwnViewOnlyForItsMembersRows(t *testing.T) {
	simulate(t, func(w *world) {
		eve, program := w.joinConfined(), must(programs.OneShot(statements(ownOrders), programs.OneShotOptions{}))
		for _, voter := range w.voters {
			server, _ := localtxn.SecondServer(voter.Transactions())
			ask := func(owner string) []uint64 {
				w.orderFor(owner)
				body := programs.Decoder{Rest: must(server.RunLive(w.Context(), eve.node.Device(), program, &wire.Live{SliceMs: 1000}, func(time.Duration) {})).GetBody()}
				if !slices.Equal(body.Bytes(), must(server.Run(w.Context(), eve.node.Device(), program, func(time.Duration) {})).GetBody()) {
					w.Fatalf("after an order for %s, the live query differs from a read", owner)
				}
				return server.Remembered()
			}
			var last []uint64
			for range 3 { // by which its table is followed
				last = ask(w.phone.Member())
			}
			if spared := slices.Equal(ask(w.phone.Member()), last); spared != (voter.node == w.leader().node) {
				w.Errorf("another member's row spared a run: %t", spared)
			}
			ask(eve.Member())
		}
	})
}

func TestAHoldIsWokenByWhateverMayChangeItsResults(t *testing.T) {
	simulate(t, func(w *world) {
		eve := w.joinConfined()
		shown := w.watch(w.Context(), eve, ownOrders, "")
		for _, step := range []struct{ sql, want string }{
			{"INSERT INTO orders(note) VALUES ('%s')", "[[1]]"},
			{"INSERT INTO orders(note) SELECT iif(value = 900, '%s', '') FROM generate_series(1, 900)", "[[2]]"}, // too many to look at
			{"UPDATE orders SET note = '' WHERE id = (SELECT min(id) FROM orders WHERE note = '%s')", "[[1]]"},
			{"DROP VIEW mine; CREATE VIEW mine AS SELECT id FROM account WHERE '%s' > ''", "[[2]]"},
			{"DELETE FROM account WHERE '%s' > ''", "[[0]]"},
		} {
			for range 4 {
				w.orderFor(w.phone.Member())
				time.Sleep(300 * time.Millisecond)
			}
			w.exec(strings.Split(fmt.Sprintf(step.sql, eve.Member()), ";")...)
			if time.Sleep(trip); shown() != step.want { // which leaves no time for a read index
				w.Errorf("after %s it shows %s", step.sql, shown())
			}
		}
	})
}

func TestAVoterThatIsCutOffAnswersNoHoldFromItsOldState(t *testing.T) {
	simulate(t, func(w *world) {
		old, program := w.leader(), must(programs.OneShot(statements(balance), programs.OneShotOptions{}))
		server, _ := localtxn.SecondServer(old.Transactions())
		w.cut.Store(new(old.node.Device()))
		w.exec(debit)
		if reply, err := server.RunLive(w.Context(), w.phone.node.Device(), program, &wire.Live{SliceMs: 1000, HoldMs: 1000}, func(time.Duration) {}); err == nil {
			w.Errorf("it answered at position %d", reply.GetPosition())
		}
	})
}
