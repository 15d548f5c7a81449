package strandline_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/relayaddr"
	"github.com/strandline/strandline/internal/wire"
)

const endlessWrite = "UPDATE accounts SET balance = (SELECT count(*) FROM generate_series(1, 1e18))"

// smallWorld is a founder's strand on a virtual clock.
type smallWorld struct {
	*testing.T
	net     *simnet.Net
	founder *strandline.Node
	strand  *strandline.Strand
}

func inSmallWorld(t *testing.T, test func(*smallWorld)) {
	bubble.Test(t, func(t *testing.T) {
		w := &smallWorld{T: t, net: simnet.New(nil)}
		w.lose(nil, nil)
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		w.founder = w.open()
		w.strand = must(w.founder.Create(t.Context(), "club", strandline.CreateOptions{}))
		must(w.strand.Exec(t.Context(), "CREATE TABLE t(x)"))
		test(w)
	})
}

func (w *smallWorld) open() *strandline.Node { return w.openOn(w.net.Connect) }

func (w *smallWorld) openOn(connect func(ed25519.PrivateKey, link.Handler) (link.Network, error)) *strandline.Node {
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: connect, Relays: relays, Logger: slog.New(slog.NewTextHandler(w.Output(), nil))}))
	w.Cleanup(func() { n.Close() })
	return strandline.Wrap(n)
}

func (w *smallWorld) admit(n *strandline.Node, can string) *strandline.Strand {
	return must(n.Join(w.Context(), must(w.strand.Invite(w.Context(), strandline.InviteOptions{Can: can})).Link, strandline.JoinOptions{}))
}

// lose loses the chosen messages to one node, and no others.
func (w *smallWorld) lose(n *strandline.Node, chosen func(link.Lane, *wire.Envelope) bool) {
	w.net.SetFate(func(_, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		return 10 * time.Millisecond, n != nil && to.String() == n.Device() && wire.Unmarshal(message, e) == nil && chosen(lane, e)
	})
}

func TestTheDoctorPassesOnlyAVoterThatCommitsCanCountOn(t *testing.T) {
	inSmallWorld(t, func(w *smallWorld) {
		w.admit(w.open(), "storage")
		third := w.open()
		expect := func(when string, problem bool, doctor func(context.Context) []strandline.Finding) {
			t.Helper()
			findings := doctor(w.Context())
			if problem != slices.ContainsFunc(findings, func(f strandline.Finding) bool { return f.Severity == strandline.Problem }) {
				t.Errorf("%s, the doctor finds %v", when, findings)
			}
		}
		w.lose(third, func(_ link.Lane, e *wire.Envelope) bool { return e.GetPeer() != nil })
		stored := w.admit(third, "storage")
		expect("before its first vote", true, stored.Doctor)
		w.lose(nil, nil)
		time.Sleep(time.Minute)
		expect("once it votes", false, stored.Doctor)

		w.lose(third, func(_ link.Lane, e *wire.Envelope) bool { return e.GetStanding() == nil })
		must(w.strand.Exec(w.Context(), "INSERT INTO t VALUES (1)"))
		time.Sleep(time.Hour)
		expect("while it is idle and behind", true, third.Doctor)
		expect("while it is behind", true, stored.Doctor)
		w.lose(nil, nil)
		time.Sleep(time.Minute)
		expect("once it has caught up", false, stored.Doctor)
	})
}

func TestASuspendedOnlyVoterCommitsNothing(t *testing.T) {
	inSmallWorld(t, func(w *smallWorld) {
		ctx := w.Context()
		w.founder.Suspend()
		must(w.strand.Queue(ctx, statements("INSERT INTO t VALUES (1)")))
		for what, err := range map[string]error{
			"a write":       errOf(w.strand.Exec(ctx, "INSERT INTO t VALUES (2)")),
			"a fresh read":  errOf(w.strand.Query(ctx, strandline.SQL("SELECT * FROM t"))),
			"a remote read": errOf(w.strand.Query(ctx, strandline.SQL("SELECT * FROM t"), strandline.Remote())),
		} {
			if !errors.Is(err, strandline.ErrNoQuorum) || !strings.Contains(err.Error(), "suspended") {
				t.Errorf("%s gives %v", what, err)
			}
		}
		if err := w.founder.SyncOnce(ctx); err != nil {
			t.Fatal(err)
		}
		if rows := must(w.strand.Query(ctx, strandline.SQL("SELECT group_concat(x) FROM t"), strandline.Stale())).Rows; rows[0][0] != "1" {
			t.Errorf("the table holds %v", rows)
		}
		w.founder.Resume()
		must(w.strand.Exec(ctx, "INSERT INTO t VALUES (3)"))
	})
}

// It goes by the order of events. The slow read's write has five seconds of processor time.
func TestAReadWithQueuedWritesEndsByItsDeadlineBehindASlowOne(t *testing.T) {
	n := newNetwork(t)
	ada := n.join("ada", "write")
	n.shows(ada, firstBalance, "[[100]]")
	ada.node.Suspend()
	must(ada.Queue(n.ctx, statements(endlessWrite)))
	patient, stop := context.WithCancel(n.ctx)
	var slow sync.WaitGroup
	slow.Go(func() {
		if _, err := ada.Query(patient, strandline.SQL(firstBalance), strandline.WithQueued()); !errors.Is(err, context.Canceled) {
			t.Errorf("the slow read ended first, with %v", err)
		}
	})
	for range 5 { // most of which begin after the slow one has
		hasty, cancel := context.WithTimeout(n.ctx, 50*time.Millisecond)
		n.is(errOf(ada.Query(hasty, strandline.SQL(firstBalance), strandline.WithQueued())), context.DeadlineExceeded)
		cancel()
	}
	stop()
	slow.Wait()
}

func TestALargeWriteOvertakesTwoRunaways(t *testing.T) {
	n := newNetwork(t)
	ada, others := n.join("ada", "write"), []*peer{n.join("ben", "write"), n.join("eve", "write")}
	for _, other := range others {
		must(other.Queue(n.ctx, statements(endlessWrite)))
	}
	time.Sleep(500 * time.Millisecond) // for both to go on trial
	must(ada.Exec(n.ctx, "UPDATE accounts SET balance = length(?) WHERE id = 1", strings.Repeat("x", 100_000)))
	for _, other := range others {
		if must(other.Status(n.ctx)).Queued == 0 {
			t.Error("the write waited until a runaway had been rejected")
		}
	}
}
