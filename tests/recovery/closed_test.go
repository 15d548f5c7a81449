package recovery_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// islands is a network that can be cut in two.
type islands struct {
	*testing.T
	net *simnet.Net
	// apart has a key for each device that is cut off from the rest.
	apart         sync.Map
	losesVerdicts atomic.Bool
}

func onIslands(t *testing.T, test func(*islands)) {
	t.Helper()
	bubble.Test(t, func(t *testing.T) {
		w := &islands{T: t}
		w.net = simnet.New(func(from, to ids.Device, _ link.Lane, data []byte) (time.Duration, bool) {
			_, here := w.apart.Load(from)
			_, there := w.apart.Load(to)
			e := new(wire.Envelope)
			isLost := w.losesVerdicts.Load() && wire.Unmarshal(data, e) == nil && (e.GetVerdicts() != nil || e.GetSynced() != nil)
			return time.Millisecond, here != there || isLost
		})
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		test(w)
	})
}

func (w *islands) open(host *node.HostQuota) *strandline.Node { return w.openOn(vfs.NewMem(), host) }

func (w *islands) openOn(disk vfs.FS, host *node.HostQuota) *strandline.Node {
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	n := must(node.Open(node.Config{Dir: "/data", FS: disk, CopiesDir: w.TempDir(), Connect: w.net.Connect, Relays: relays, Host: host}))
	w.Cleanup(func() { n.Close() })
	return testkit.Wrap(n)
}

func (w *islands) admit(by *strandline.Strand, n *strandline.Node, can string, o strandline.JoinOptions) *strandline.Strand {
	return must(n.Join(w.Context(), must(by.Invite(w.Context(), strandline.InviteOptions{Can: can})).Link, o))
}

func (w *islands) cutOff(nodes ...*strandline.Node) {
	for _, n := range nodes {
		w.apart.Store(must(ids.ParseDevice(n.Device())), true)
	}
}

func (w *islands) succeeds(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

// giveUpARecovery has the old history chosen over one with some hosts, which newcomers join meanwhile. It returns the old one.
func (w *islands) giveUpARecovery(hosts int, meanwhile func(recovered *strandline.Strand)) *strandline.Strand {
	ctx, server := w.Context(), w.open(nil)
	old := must(server.Create(ctx, "club", strandline.CreateOptions{}))
	must(old.Exec(ctx, "CREATE TABLE voucher AS SELECT 'unspent' AS state"))
	recovered := w.admit(old, w.open(nil), "admin", strandline.JoinOptions{})
	w.cutOff(server)
	must(recovered.Recover(ctx, "founder"))
	for range hosts {
		w.succeeds(recovered.AddHost(ctx, w.open(&node.HostQuota{Bytes: 1 << 30}).HostAddress()))
	}
	time.Sleep(time.Minute)
	meanwhile(recovered)
	must(old.Exec(ctx, "UPDATE voucher SET state = 'spent'"))
	w.apart.Clear()
	time.Sleep(2 * time.Minute)
	w.succeeds(recovered.Choose(ctx, must(recovered.Histories(ctx))[0].Name))
	return old
}

func TestAHistoryThatWasGivenUpAnswersOnlyStaleReads(t *testing.T) {
	onIslands(t, func(w *islands) {
		const query = "SELECT state FROM voucher"
		var laptop, phone *strandline.Strand
		w.giveUpARecovery(3, func(recovered *strandline.Strand) {
			must(recovered.KeepHistory(w.Context(), 24*time.Hour))
			laptop = w.admit(recovered, w.open(nil), "write", strandline.JoinOptions{})
			phone = w.admit(recovered, w.open(nil), "write", strandline.JoinOptions{NoCopy: true})
		})
		ctx := w.Context()
		read := func(tx *strandline.Tx) error { _, err := tx.Query(query); return err }
		for name, s := range map[string]*strandline.Strand{"laptop": laptop, "phone": phone} {
			_, fresh := s.Query(ctx, strandline.SQL(query))
			_, remote := s.Query(ctx, strandline.SQL(query), strandline.Remote())
			var log error
			for _, err := range s.Log(ctx, 0) {
				log = err
			}
			for what, err := range map[string]error{
				"log":        log,
				"fresh read": fresh, "remote read": remote, "transaction": errOf(s.Update(ctx, read)), "remote transaction": errOf(s.Update(ctx, read, strandline.Remote())),
				"list of members": errOf(s.Members(ctx)), "optimistic transaction": errOf(s.Update(ctx, read, strandline.Optimistic())),
			} {
				if !errors.Is(err, strandline.ErrFrozen) {
					w.Errorf("the %s's %s gave %v", name, what, err)
				}
			}
		}
		must(laptop.Query(ctx, strandline.SQL(query), strandline.Stale()))
	})
}

func TestARecoveryThatLacksOnlyAWithdrawalFreezesTheOldHistory(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, laptop := w.Context(), w.open(nil)
		old := must(w.open(nil).Create(ctx, "club", strandline.CreateOptions{}))
		admin := w.admit(old, laptop, "admin", strandline.JoinOptions{})
		must(old.Exec(ctx, "CREATE TABLE payments(payer)"))
		time.Sleep(time.Minute)
		w.shows(admin, payments, "[[0]]")
		w.cutOff(laptop)
		if _, err := old.Withdraw(ctx, "eggs"); !errors.Is(err, strandline.ErrRejected) {
			w.Fatal("the withdrawal gave", err)
		}
		must(admin.Recover(ctx, "founder"))
		w.apart.Clear()
		time.Sleep(2 * time.Minute)
		histories := must(admin.Histories(ctx))
		if len(histories) != 2 {
			w.Fatal("the old history has been closed")
		}
		w.succeeds(admin.Choose(ctx, histories[0].Name))
		if _, err := old.Batch(ctx, testkit.Statements(pay), strandline.Key("eggs")); !errors.Is(err, strandline.ErrRejected) {
			w.Error("the withdrawn write gave", err)
		}
	})
}
