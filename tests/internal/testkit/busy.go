package testkit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
)

// Profile gives the one-way delays to a relay. A lost packet makes its message a round trip late.
type Profile struct {
	Name                    string
	device, spread, storage time.Duration
	loss                    float64
}

var (
	// Broadband is the profile of steady, short links.
	Broadband = Profile{Name: "broadband", device: 20 * time.Millisecond, storage: 10 * time.Millisecond}
	// Mobile is the profile of long links that lose packets.
	Mobile = Profile{Name: "mobile", device: 40 * time.Millisecond, storage: 15 * time.Millisecond, loss: 0.01}
	// Uneven gives each device a delay of its own.
	Uneven = Profile{Name: "uneven", device: 5 * time.Millisecond, spread: 70 * time.Millisecond, storage: 10 * time.Millisecond}
)

// BusyStrand is real nodes on a virtual clock, where only delays take time: three voters, and a device for each member.
type BusyStrand struct {
	*testing.T
	Economy load.Economy
	Voters  []*strandline.Node
	Devices []*strandline.Node
	Payers  []load.DB
	Journal load.Journal
	// Silenced names a device whose messages are all lost.
	Silenced atomic.Pointer[string]
	// Parted names two devices between which all messages are lost.
	Parted atomic.Pointer[[2]string]
	// SlowFeed makes the feed 100 ms late.
	SlowFeed atomic.Bool
	// LostFeed loses it.
	LostFeed atomic.Bool
	// overhear, if set, sees every message.
	Overhear atomic.Pointer[func(*wire.Envelope)]
}

// Simulate may take the process down to one core, so its top-level tests must not run in parallel with those on the real clock.
func Simulate(t *testing.T, p Profile, economy load.Economy, test func(*BusyStrand)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, b := t.Context(), &BusyStrand{T: t, Economy: economy}
		net := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return time.Millisecond, false })
		delays := map[ids.Device]time.Duration{}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		open := func(delay time.Duration) *strandline.Node {
			relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
			n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: net.Connect, Relays: relays}))
			t.Cleanup(func() { n.Close() })
			delays[n.Device()] = delay
			return Wrap(n)
		}
		b.Voters = []*strandline.Node{open(p.storage), open(p.storage), open(p.storage)}
		founder := must(b.Voters[0].Create(ctx, "busy", strandline.CreateOptions{}))
		must(founder.Batch(ctx, economy.Schema()))
		join := func(n *strandline.Node, can string) *strandline.Strand {
			return must(n.Join(ctx, must(founder.Invite(ctx, strandline.InviteOptions{Can: can})).Link, strandline.JoinOptions{}))
		}
		join(b.Voters[1], "storage")
		join(b.Voters[2], "storage")
		var devices []*strandline.Node
		for i := range economy.Members {
			devices = append(devices, open(p.device+p.spread*time.Duration(i%8)/7))
			b.Payers = append(b.Payers, load.Embedded{Strand: join(devices[i], "write")})
		}
		b.Devices = devices
		random := rand.New(rand.NewPCG(1, 1))
		net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if overhear, e := b.Overhear.Load(), new(wire.Envelope); overhear != nil && wire.Unmarshal(message, e) == nil {
				(*overhear)(e)
			}
			delay := delays[from] + delays[to]
			if e := new(wire.Envelope); b.SlowFeed.Load() && wire.Unmarshal(message, e) == nil && e.GetFeed() != nil {
				delay += 100 * time.Millisecond
			}
			if max(delays[from], delays[to]) > p.storage && random.Float64() < p.loss {
				delay += 3 * p.device
			}
			silenced := b.Silenced.Load()
			lost := silenced != nil && (from.String() == *silenced || to.String() == *silenced)
			if parted := b.Parted.Load(); parted != nil && slices.Contains(parted[:], from.String()) && slices.Contains(parted[:], to.String()) {
				lost = true
			}
			if e := new(wire.Envelope); b.LostFeed.Load() && wire.Unmarshal(message, e) == nil && e.GetFeed() != nil {
				lost = true
			}
			return delay + time.Duration(random.Int64N(int64(2*time.Millisecond))), lost
		})
		time.Sleep(5 * time.Second)
		test(b)
		b.LostFeed.Store(false)
		for _, n := range devices { // the audit needs a ledger at rest
			if err := n.SyncOnce(ctx); err != nil {
				t.Fatal(err)
			}
		}
		_, verdict, err := load.Audit{Economy: economy, Records: b.Journal.Records()}.Replicas(ctx, b.Payers[:1])
		if err != nil || verdict.Violations > 0 {
			t.Errorf("the audit found %+v, %v", verdict, err)
		}
	})
}

// thinking is an application that takes time over each attempt, as one that speaks HTTP does.
type thinking struct {
	load.DB
	time time.Duration
}

func (db thinking) Update(ctx context.Context, fn func(load.Tx) error) error {
	return db.DB.Update(ctx, func(tx load.Tx) error { time.Sleep(db.time); return fn(tx) })
}

// Offer makes payments in an open loop, and measures them after a warm-up.
func (b *BusyStrand) Offer(shape load.Shape, rate float64, think, warmUp, length time.Duration) (s load.Summary, worstShare float64) {
	start := time.Now()
	window := load.Window{To: start.Add(warmUp)}.After(length)
	teller, payments := b.Economy.Teller(shape), b.Economy.Payments(rand.New(rand.NewPCG(uint64(start.UnixNano()), uint64(len(shape)))))
	var journal load.Journal
	load.OpenLoop(b.Context(), rand.New(rand.NewPCG(2, 2)), load.Window{From: start, To: window.To}, rate, func(start time.Time) func() {
		p := payments.Next()
		return func() { journal.Add(teller.Pay(b.Context(), thinking{b.Payers[p.Payer-1], think}, p, start)) }
	})
	b.Journal.Add(journal.Records()...)
	s, worstShare = load.Summarize(journal.Records(), window), load.WorstMemberShare(journal.Records(), window, b.Economy.Members)
	var waits load.Durations
	for _, r := range journal.Records() {
		if r.Start >= window.From.UnixNano() {
			waits = append(waits, r.Wait())
		}
	}
	b.Logf("%.0f commits/s, p50 %.0f ms, p95 %.0f ms, p99 %.0f ms, %.3f aborts a commit, worst share %.2f, misses %v",
		s.CommitsPerS, s.P50Ms, waits.Ms(0.95), s.P99Ms, s.AbortsPerCommit, worstShare, s.Misses)
	return s, worstShare
}

// OnePayer simulates a broadband strand with one device, and a flag that is 0.
func OnePayer(t *testing.T, test func(b *BusyStrand, device, leader *strandline.Strand)) {
	Simulate(t, Broadband, load.Economy{Accounts: 2, Members: 1}, func(b *BusyStrand) {
		device, leader := b.Payers[0].(load.Embedded).Strand, b.Voters[0].Strands()[0]
		must(leader.Batch(b.Context(), []strandline.Statement{{SQL: "CREATE TABLE flag(n)"}, {SQL: "INSERT INTO flag VALUES (0)"}}))
		id := must(leader.Status(b.Context())).Leader
		for _, n := range b.Voters {
			if n.Device() == id {
				leader = n.Strands()[0]
			}
		}
		must(device.Query(b.Context(), strandline.SQL("SELECT 1")))
		test(b, device, leader)
	})
}

// FlagIn reads the flag of [OnePayer].
func FlagIn(tx *strandline.Tx) (n int) {
	if err := tx.QueryRow("SELECT n FROM flag").Scan(&n); err != nil {
		panic(err)
	}
	return n
}

// ErrDeclined is an application's own reason to give a transaction up.
var ErrDeclined = errors.New("declined")
