package localtxn_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestMain(m *testing.M) {
	must(pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1)) // the shared codec's channels must be made outside any bubble
	os.Exit(m.Run())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The round trips of the broadband profile: from the phone to a voter, and of a commit.
const trip, commitTrip = 60 * time.Millisecond, 100 * time.Millisecond

const schema = `CREATE TABLE account(id INTEGER PRIMARY KEY, balance INT CHECK (balance >= 0));
	INSERT INTO account VALUES (1, 100), (2, 100);
	CREATE TABLE orders(id INTEGER PRIMARY KEY, note TEXT);
	CREATE TABLE items(id INTEGER PRIMARY KEY AUTOINCREMENT, orders INT REFERENCES orders(id));
	CREATE TABLE noise(n)`

const (
	balance = "SELECT balance FROM account WHERE id = 1"
	debit   = "UPDATE account SET balance = balance - 10 WHERE id = 1"
	credit  = "UPDATE account SET balance = balance + 10 WHERE id = 2"
)

type device struct {
	*strand.Strand
	node *node.Node
}

// world is three voters and a phone, as real nodes on a virtual clock.
type world struct {
	*testing.T
	net    *simnet.Net
	voters []device
	phone  device
	// starved keeps commits and pages from the phone, and cut names a device whose messages are all lost.
	starved atomic.Bool
	cut     atomic.Pointer[ids.Device]
}

func simulate(t *testing.T, test func(*world)) {
	bubble.Test(t, func(t *testing.T) {
		w, ctx := &world{T: t}, t.Context()
		net := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return time.Millisecond, false })
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		open := func() *node.Node {
			n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: net.Connect}))
			t.Cleanup(func() { n.Close() })
			return n
		}
		first := open()
		admin := device{must(first.Create(ctx, "s", node.CreateOptions{})), first}
		join := func(can string) device {
			n := open()
			s := must(n.Join(ctx, w.invite(can), ""))
			must(0, s.WaitReady(ctx))
			return device{s, n}
		}
		w.voters = []device{admin}
		w.exec(must(sqltext.Split(schema))...)
		w.voters, w.phone = append(w.voters, join("storage,write"), join("storage,write")), join("write")
		w.net = net
		net.SetFate(w.fate)
		time.Sleep(5 * time.Second)
		test(w)
	})
}

func (w *world) invite(can string) invite.Link {
	public, key, _ := ed25519.GenerateKey(nil)
	admin, offer := w.voters[0], roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse(can), Lifetime: time.Hour}
	must(admin.Submit(w.Context(), strand.Request{Op: roster.Invite(offer)}))
	return invite.Link{Strand: admin.ID(), Name: "s", Key: key, View: admin.View()}
}

func (w *world) fate(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
	e, phone, cut := new(wire.Envelope), w.phone.node.Device(), w.cut.Load()
	must(0, wire.Unmarshal(message, e))
	lost := cut != nil && (from == *cut || to == *cut)
	if from != phone && to != phone {
		return (commitTrip - trip) / 2, lost
	}
	return trip / 2, lost || w.starved.Load() && (e.GetFeed() != nil || e.GetCall().GetPages() != nil)
}

func statements(sql ...string) (all []programs.Statement) {
	for _, text := range sql {
		all = append(all, programs.Statement{SQL: text})
	}
	return all
}

// exec commits on a voter that isn't cut off.
func (w *world) exec(sql ...string) strand.Receipt {
	by := w.voters[0]
	if cut := w.cut.Load(); cut != nil && *cut == by.node.Device() {
		by = w.voters[1]
	}
	return must(by.Submit(w.Context(), strand.Request{Program: must(programs.OneShot(statements(sql...), programs.OneShotOptions{}))}))
}

// want checks a query on the committed state.
func (w *world) want(query, rows string) {
	w.Helper()
	if got := fmt.Sprint(must(programs.DecodeResults(w.exec(query).Results))[0].Rows); got != rows {
		w.Errorf("%s gave %s, want %s", query, got, rows)
	}
}

func (w *world) begin(o txn.Options) *txn.Tx {
	tx := must(w.phone.Transactions().Begin(w.Context(), o))
	w.Cleanup(tx.Close)
	return tx
}

func (w *world) run(tx *txn.Tx, sql string, args ...any) (*programs.Result, error) {
	return tx.Run(w.Context(), programs.Statement{SQL: sql, Args: args})
}

// insert runs a statement and takes its row id.
func (w *world) insert(tx *txn.Tx, sql string) int64 {
	id, _, err := tx.LastInsertID(w.Context(), must(w.run(tx, sql)))
	return must(id, err)
}

func (w *world) sees(tx *txn.Tx, query, rows string) {
	w.Helper()
	if r, err := w.run(tx, query); err != nil || fmt.Sprint(r.Rows) != rows {
		w.Errorf("%s showed %v, %v; want %s", query, r, err, rows)
	}
}

// update is the root package's Update.
func (w *world) update(o txn.Options, fn func(*txn.Tx) error) (attempts int, err error) {
	var refusal error
	_, err = w.phone.Transactions().Retry(w.Context(), o, func(tx *txn.Tx) (txn.Receipt, error) {
		attempts++
		refusal = fn(tx)
		return tx.Finish(w.Context(), refusal == nil)
	})
	if err == nil {
		err = refusal
	}
	return attempts, err
}

func (w *world) wantCode(err error, code failure.Code) {
	w.Helper()
	if !errors.Is(err, code) {
		w.Errorf("got %v, want %s", err, code)
	}
}

func errOf[T any](_ T, err error) error { return err }
