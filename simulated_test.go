package strandline_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/relayaddr"
	"github.com/strandline/strandline/internal/wire"
	"github.com/strandline/strandline/internal/witness"
)

var fullSize = flag.Bool("full", false, "also simulate the busy strand at full size, which takes minutes")

func TestMain(m *testing.M) {
	// The shared codec's channels must be made outside any bubble.
	if _, err := pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1); err != nil {
		panic(err)
	}
	defer witness.SweepSlates()
	m.Run()
}

// profile gives the one-way delays to a relay. A lost packet makes its message a round trip late.
type profile struct {
	name                    string
	device, spread, storage time.Duration
	loss                    float64
}

var (
	broadband = profile{name: "broadband", device: 20 * time.Millisecond, storage: 10 * time.Millisecond}
	mobile    = profile{name: "mobile", device: 40 * time.Millisecond, storage: 15 * time.Millisecond, loss: 0.01}
	uneven    = profile{name: "uneven", device: 5 * time.Millisecond, spread: 70 * time.Millisecond, storage: 10 * time.Millisecond}
)

// busyStrand is real nodes on a virtual clock, where only delays take time: three voters, and a device for each member.
type busyStrand struct {
	*testing.T
	economy load.Economy
	voters  []*strandline.Node
	devices []*strandline.Node
	payers  []load.DB
	journal load.Journal
	// silenced names a device whose messages are all lost.
	silenced atomic.Pointer[string]
	// parted names two devices between which all messages are lost.
	parted atomic.Pointer[[2]string]
	// slowFeed makes the feed 100 ms late.
	slowFeed atomic.Bool
	// lostFeed loses it.
	lostFeed atomic.Bool
	// overhear, if set, sees every message.
	overhear atomic.Pointer[func(*wire.Envelope)]
}

// simulate may take the process down to one core, so its top-level tests must not run in parallel with those on the real clock.
func simulate(t *testing.T, p profile, economy load.Economy, test func(*busyStrand)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, b := t.Context(), &busyStrand{T: t, economy: economy}
		net := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return time.Millisecond, false })
		delays := map[ids.Device]time.Duration{}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		open := func(delay time.Duration) *strandline.Node {
			relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
			n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: net.Connect, Relays: relays}))
			t.Cleanup(func() { n.Close() })
			delays[n.Device()] = delay
			return strandline.Wrap(n)
		}
		b.voters = []*strandline.Node{open(p.storage), open(p.storage), open(p.storage)}
		founder := must(b.voters[0].Create(ctx, "busy", strandline.CreateOptions{}))
		must(founder.Batch(ctx, economy.Schema()))
		join := func(n *strandline.Node, can string) *strandline.Strand {
			return must(n.Join(ctx, must(founder.Invite(ctx, strandline.InviteOptions{Can: can})).Link, strandline.JoinOptions{}))
		}
		join(b.voters[1], "storage")
		join(b.voters[2], "storage")
		var devices []*strandline.Node
		for i := range economy.Members {
			devices = append(devices, open(p.device+p.spread*time.Duration(i%8)/7))
			b.payers = append(b.payers, load.Embedded{Strand: join(devices[i], "write")})
		}
		b.devices = devices
		random := rand.New(rand.NewPCG(1, 1))
		net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if overhear, e := b.overhear.Load(), new(wire.Envelope); overhear != nil && wire.Unmarshal(message, e) == nil {
				(*overhear)(e)
			}
			delay := delays[from] + delays[to]
			if e := new(wire.Envelope); b.slowFeed.Load() && wire.Unmarshal(message, e) == nil && e.GetFeed() != nil {
				delay += 100 * time.Millisecond
			}
			if max(delays[from], delays[to]) > p.storage && random.Float64() < p.loss {
				delay += 3 * p.device
			}
			silenced := b.silenced.Load()
			lost := silenced != nil && (from.String() == *silenced || to.String() == *silenced)
			if parted := b.parted.Load(); parted != nil && slices.Contains(parted[:], from.String()) && slices.Contains(parted[:], to.String()) {
				lost = true
			}
			if e := new(wire.Envelope); b.lostFeed.Load() && wire.Unmarshal(message, e) == nil && e.GetFeed() != nil {
				lost = true
			}
			return delay + time.Duration(random.Int64N(int64(2*time.Millisecond))), lost
		})
		time.Sleep(5 * time.Second)
		test(b)
		b.lostFeed.Store(false)
		for _, n := range devices { // the audit needs a ledger at rest
			if err := n.SyncOnce(ctx); err != nil {
				t.Fatal(err)
			}
		}
		_, verdict, err := load.Audit{Economy: economy, Records: b.journal.Records()}.Replicas(ctx, b.payers[:1])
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

// offer makes payments in an open loop, and measures them after a warm-up.
func (b *busyStrand) offer(shape load.Shape, rate float64, think, warmUp, length time.Duration) (s load.Summary, worstShare float64) {
	start := time.Now()
	window := load.Window{To: start.Add(warmUp)}.After(length)
	teller, payments := b.economy.Teller(shape), b.economy.Payments(rand.New(rand.NewPCG(uint64(start.UnixNano()), uint64(len(shape)))))
	var journal load.Journal
	load.OpenLoop(b.Context(), rand.New(rand.NewPCG(2, 2)), load.Window{From: start, To: window.To}, rate, func(start time.Time) func() {
		p := payments.Next()
		return func() { journal.Add(teller.Pay(b.Context(), thinking{b.payers[p.Payer-1], think}, p, start)) }
	})
	b.journal.Add(journal.Records()...)
	s, worstShare = load.Summarize(journal.Records(), window), load.WorstMemberShare(journal.Records(), window, b.economy.Members)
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

// TestBusyStrand checks that every shape of payment gets through, for every member.
func TestBusyStrand(t *testing.T) {
	type run struct {
		profile
		members       int
		rate          float64
		think, length time.Duration
		// atLeast is the commits a second for guarded, payer, both and rowid payments.
		atLeast [4]float64
	}
	runs := []run{{uneven, 8, 80, time.Millisecond, 6 * time.Second, [4]float64{65, 65, 65, 65}}}
	if *fullSize {
		const length = 20 * time.Second
		runs = append(runs,
			run{broadband, 40, 400, 0, length, [4]float64{380, 300, 200, 9}},
			run{broadband, 40, 400, 2 * time.Millisecond, length, [4]float64{380, 300, 200, 9}},
			run{broadband, 40, 4000, 0, length, [4]float64{3800, 360, 360, 360}},
			run{mobile, 40, 400, 0, length, [4]float64{380, 200, 200, 5}},
			run{uneven, 40, 400, 0, length, [4]float64{380, 300, 200, 5}},
		)
	}
	for _, r := range runs {
		for i, shape := range []load.Shape{load.Guarded, load.Payer, load.Both, load.RowID} {
			t.Run(fmt.Sprintf("%s-%s-%d-%.0f-%v", shape, r.name, r.members, r.rate, r.think), func(t *testing.T) {
				t.Parallel()
				economy := load.Economy{Accounts: r.members * 3 / 2, Members: r.members, Numbered: shape == load.RowID}
				simulate(t, r.profile, economy, func(b *busyStrand) {
					s, worst := b.offer(shape, r.rate, r.think, 6*time.Second, r.length)
					if s.CommitsPerS < r.atLeast[i] {
						b.Errorf("want %.0f commits a second", r.atLeast[i])
					}
					// In a short run, a member at its credit limit can be rightly declined for over half its payments.
					// So there every payment must be answered, and the audit checks each decline.
					if short := r.length < 20*time.Second; short && len(s.Misses) > 0 || !short && worst < 0.5 {
						b.Error("a member was starved")
					}
				})
			})
		}
	}
}

// TestChainsOutliveTheirLeader has the audit check what every caller was told, while chains are held and in flight.
func TestChainsOutliveTheirLeader(t *testing.T) {
	simulate(t, mobile, load.Economy{Accounts: 12, Members: 8}, func(b *busyStrand) {
		go func() {
			for range 3 {
				time.Sleep(3 * time.Second)
				leader := must(b.voters[0].Strands()[0].Status(b.Context())).Leader
				b.silenced.Store(&leader)
				time.Sleep(2 * time.Second)
				b.silenced.Store(nil)
			}
		}()
		if s, _ := b.offer(load.Both, 80, time.Millisecond, 0, 20*time.Second); s.CommitsPerS < 40 {
			b.Error("commits did not resume")
		}
	})
}

func TestAReaderOfAHotValueIsNotStarvedByOneShots(t *testing.T) {
	simulate(t, broadband, load.Economy{Accounts: 12, Members: 8}, func(b *busyStrand) {
		time.AfterFunc(2*time.Second, func() {
			r := b.economy.Teller(load.Payer).Pay(b.Context(), b.payers[0], load.Payment{Payer: 1, Payee: 2, Amount: 1}, time.Now())
			if b.journal.Add(r); r.Outcome != load.Committed {
				b.Errorf("the most popular payee's own payment ended as %+v", r)
			}
			b.Logf("it took %v and %d attempts", r.Wait(), r.Aborts+1)
		})
		if s, _ := b.offer(load.OneShot, 300, 0, time.Second, 12*time.Second); s.P99Ms > 125 {
			b.Error("the one-shot payments were slowed")
		}
	})
}
