package localtxn_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

const manyOrders = "INSERT INTO orders SELECT value, hex(randomblob(40)) FROM generate_series(1, 2000)"

// watch returns what a live query on the voters has last shown.
func (w *world) watch(ctx context.Context, d device, query, name string) func() string {
	var shown atomic.Value
	shown.Store("")
	go func() {
		_ = d.Live().Watch(ctx, programs.Statement{SQL: query}, name, func(a live.Answer) bool { // it ends with ctx
			if a.Result != nil {
				shown.Store(fmt.Sprint(a.Result.Rows))
			}
			return true
		})
	}()
	return func() string { return shown.Load().(string) }
}

// tap shows a test each call of the phone's and each reply to it.
func (w *world) tap(see func(e *wire.Envelope, size int)) {
	w.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		e, phone := new(wire.Envelope), w.phone.node.Device()
		if must(0, wire.Unmarshal(message, e)); from == phone && e.GetCall() != nil || to == phone && e.GetReply() != nil {
			see(e, len(message))
		}
		return w.fate(from, to, lane, message)
	})
}

func (w *world) leader() device {
	return w.voters[slices.IndexFunc(w.voters, func(d device) bool { return d.node.Device() == w.voters[0].Status().Leader })]
}

func TestALiveQueryIsSentOnlyWhatHasChanged(t *testing.T) {
	simulate(t, func(w *world) {
		const query = "SELECT * FROM orders"
		w.exec(manyOrders)
		var traffic atomic.Int64
		w.tap(func(_ *wire.Envelope, size int) { traffic.Add(int64(size)) })
		awake, sleep := context.WithCancel(w.Context())
		shown := w.watch(awake, w.phone, query, "orders")
		settles := func(what string, wait time.Duration, least, most int64) {
			time.Sleep(wait)
			w.want(query, shown())
			if sent := traffic.Swap(0); sent < least || sent > most {
				w.Errorf("%s took %d bytes", what, sent)
			}
		}
		settles("the first result", time.Second, 160_000, 200_000)
		w.exec("UPDATE orders SET note = 'milk' WHERE id = 700")
		settles("a change", time.Second, 1, 2500)

		w.cut.Store(new(w.leader().node.Device()))
		w.exec("DELETE FROM orders WHERE id = 1500")
		settles("a change that another voter serves", 20*time.Second, 1, 12_000)

		sleep()
		time.Sleep(time.Hour)
		w.exec("UPDATE orders SET note = 'eggs' WHERE id IN (3, 900)")
		shown = w.watch(w.Context(), w.phone, query, "orders")
		settles("waking", 5*time.Second, 1, 12_000)

		const changes = 40 // the rows are random, and so is the size of any one piece
		for i := range changes {
			w.exec(fmt.Sprint("UPDATE orders SET note = 'milk' WHERE id = ", 10+49*i))
			time.Sleep(time.Second)
			w.want(query, shown())
		}
		settles("many changes", 0, changes, changes*2500)
	})
}

func TestAVoterThatHasForgottenAResultAsksForItsPieces(t *testing.T) {
	simulate(t, func(w *world) {
		w.exec(manyOrders)
		program := must(programs.OneShot(statements("SELECT * FROM orders"), programs.OneShotOptions{}))
		ask := func(asked *wire.Live) (*wire.Reply, []byte) {
			server, _ := localtxn.SecondServer(w.voters[0].Transactions())
			asked.SliceMs = 1000
			reply := must(server.RunLive(w.Context(), w.phone.node.Device(), program, asked, func(time.Duration) {}))
			return reply, (&programs.Decoder{Rest: reply.GetBody()}).Bytes()
		}
		_, whole := ask(new(wire.Live))
		had := programs.Cut(whole)
		w.exec("DELETE FROM orders WHERE id = 5")
		seen := [][]byte{had.Digest}
		if reply, _ := ask(&wire.Live{TakesEdits: true, Seen: seen}); !reply.GetNeedsPieces() {
			w.Error("it did not ask")
		}
		_, edits := ask(&wire.Live{TakesEdits: true, Seen: seen, Pieces: [][]byte{had.Names}})
		_, whole = ask(&wire.Live{Seen: seen}) // as an earlier release asks
		if !slices.Equal(must(had.Apply(edits)).Whole, whole) || len(edits) > 2000 {
			w.Errorf("%d bytes of edits don't make the result", len(edits))
		}
	})
}

func TestRememberedResultsAreNeverOldOrAnothers(t *testing.T) {
	simulate(t, func(w *world) {
		w.exec(manyOrders, "CREATE VIEW mine AS SELECT id FROM orders WHERE note = strand_member()")
		queries := []string{
			balance, "SELECT * FROM mine", "SELECT strand_device()", "SELECT count(*) FROM orders JOIN items USING (id)", "SELECT * FROM orders",
			"SELECT strand_position()", "SELECT * FROM sqlite_sequence", "SELECT * FROM noise", "SELECT count(*) FROM strand_invitations",
		}
		program := must(programs.OneShot(statements(queries...), programs.OneShotOptions{}))
		server, _ := localtxn.SecondServer(w.voters[0].Transactions())
		random := rand.New(rand.NewPCG(1, 1))
		for i := range 80 {
			switch change := random.IntN(6); change {
			case 5:
				w.invite("write")
			default:
				w.exec([]string{
					"UPDATE account SET balance = balance + 1", fmt.Sprint("UPDATE orders SET note = strand_member() WHERE id = ", 1+i), "INSERT INTO items(orders) VALUES (1)",
					"INSERT INTO noise(n) VALUES (1)", fmt.Sprint("ALTER TABLE noise ADD c", i),
				}[change])
			}
			for _, d := range []ids.Device{w.phone.node.Device(), w.voters[0].node.Device()} {
				body := programs.Decoder{Rest: must(server.RunLive(w.Context(), d, program, &wire.Live{SliceMs: 1000}, func(time.Duration) {})).GetBody()}
				for _, query := range queries {
					alone := must(programs.OneShot(statements(query), programs.OneShotOptions{}))
					if !slices.Equal(body.Bytes(), must(server.Run(w.Context(), d, alone, func(time.Duration) {})).GetBody()) {
						w.Fatalf("after change %d, %s differs from a read", i, query)
					}
				}
			}
		}
	})
}

func TestOneRunServesEveryoneUntilItsTablesChange(t *testing.T) {
	simulate(t, func(w *world) {
		program := must(programs.OneShot(statements(balance), programs.OneShotOptions{}))
		server, _ := localtxn.SecondServer(w.voters[0].Transactions())
		ask := func(d device) []uint64 {
			must(server.RunLive(w.Context(), d.node.Device(), program, &wire.Live{SliceMs: 1000}, func(time.Duration) {}))
			return server.Remembered()
		}
		ask(w.voters[1])
		first := ask(w.voters[1])
		w.exec("INSERT INTO noise VALUES (1)")
		if again := ask(w.voters[2]); len(first) != 1 || !slices.Equal(again, first) {
			w.Errorf("it was computed at %v, and then at %v", first, again)
		}
	})
}

func TestACommitThatNamesAMemberEndsItsRest(t *testing.T) {
	simulate(t, func(w *world) {
		server, _ := localtxn.SecondServer(w.leader().Transactions())
		phone, program := w.phone.node.Device(), must(programs.OneShot(statements(balance), programs.OneShotOptions{}))
		notify := fmt.Sprintf("SELECT strand_notify(member) FROM strand_devices WHERE id = '%s'", phone)
		asked := &wire.Live{SliceMs: 1000}
		waitAfter := func(sql ...string) time.Duration {
			w.exec(append(sql, debit)...)
			began := time.Now()
			reply := must(server.RunLive(w.Context(), phone, program, asked, func(time.Duration) {}))
			asked.Position, asked.HoldMs = reply.GetPosition(), 15_000
			return time.Since(began)
		}
		waitAfter()
		waitAfter()
		for sql, hurried := range map[string]bool{
			notify: true, "SELECT 1": false, notify + " UNION ALL SELECT strand_notify(value) FROM generate_series(1, 100)": false,
		} {
			server.Crowd(phone)
			if waited := waitAfter(sql); waited < txn.LongestRest/2 != hurried {
				w.Errorf("after %s it waited %v", sql, waited)
			}
		}
	})
}
