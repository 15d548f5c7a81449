package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/strand"
)

// An idle strand sends nothing, so nobody notices that one of its voters has died. But a node's strands share few fellow
// voters, so asking each of those in a few strands tells of them all. That is done only when someone wants to know.

const (
	// healthLife is how long an answer is used again, so that asking often costs the other voters nothing.
	healthLife = 10 * time.Second
	// maxFellows bounds those that are asked, to the ones that share most strands. The rest are mostly founders' phones.
	maxFellows = 64
	// A fellow is absent if it votes in none of so many strands. One strand alone may have a fault of its own there.
	strandsSampled = 3
)

// Health sums up the strands that a node stores.
type Health struct {
	// Degraded strands lack a voter. Fragile ones, which are among those, would stop without another, or have stopped.
	Strands, Degraded, Fragile int
	Fellows                    []Fellow
}

// Fellow is another voter in some of a node's strands.
type Fellow struct {
	Device  ids.Device
	Strands int
	Absent  bool
}

type lastHealth struct {
	lock     task.LongLock
	last     atomic.Pointer[datedHealth]
	scraping atomic.Bool
}

type datedHealth struct {
	Health
	at time.Time
}

// Health takes a few seconds if a fellow is absent. It wakes no Raft group, and opens only the dormant strands that it asks in.
func (n *Node) Health(ctx context.Context) (Health, error) {
	return n.healthSince(ctx, time.Now().Add(-healthLife))
}

// AbsentFellows asks them anew.
func (n *Node) AbsentFellows(ctx context.Context) (absent []ids.Device) {
	health, _ := n.healthSince(ctx, time.Now()) // if ctx has ended, so will whatever the caller does next
	return absentOf(health.Fellows)
}

func absentOf(fellows []Fellow) (absent []ids.Device) {
	for _, f := range fellows {
		if f.Absent {
			absent = append(absent, f.Device)
		}
	}
	return absent
}

func (n *Node) healthSince(ctx context.Context, since time.Time) (Health, error) {
	if err := n.health.lock.LockUnless(ctx); err != nil {
		return Health{}, err
	}
	defer n.health.lock.Unlock()
	if last := n.health.last.Load(); last != nil && !last.at.Before(since) {
		return last.Health, nil
	}
	stored := slices.DeleteFunc(n.heldStrands(), func(s heldStrand) bool {
		return s.membership.GetRemoved() || !slices.Contains(s.voters(), n.Device()) || n.failureToOpen(s.slot) != nil
	})
	health := Health{Strands: len(stored), Fellows: n.pollFellows(ctx, stored)}
	if ctx.Err() != nil { // those who had yet to answer would pass for absent
		return Health{}, ctx.Err()
	}
	absent := absentOf(health.Fellows)
	for _, s := range stored {
		turnout := n.turnoutOf(s, absent)
		if turnout.Degraded() {
			health.Degraded++
		}
		if turnout.Fragile() {
			health.Fragile++
		}
	}
	n.health.last.Store(&datedHealth{health, time.Now()})
	return health, nil
}

// turnoutOf opens no dormant strand. This device could vote in it, and still can unless the whole disk is in trouble.
func (n *Node) turnoutOf(s heldStrand, absent []ids.Device) strand.Turnout {
	if open := s.strand.Load(); open != nil && s.opening.TryLock() { // so it is not being folded
		defer s.opening.Unlock()
		return open.Turnout(absent)
	}
	disk := n.device.Disk
	return strand.TurnoutOf(s.voters(), absent, n.Device(), !disk.Full() && disk.Stalled() < timing.Search)
}

func (n *Node) pollFellows(ctx context.Context, stored []heldStrand) []Fellow {
	shared := map[ids.Device][]heldStrand{}
	for _, s := range stored {
		for _, d := range s.voters() {
			shared[d] = append(shared[d], s)
		}
	}
	delete(shared, n.Device())
	devices := slices.SortedFunc(maps.Keys(shared), func(a, b ids.Device) int { return cmp.Or(len(shared[b])-len(shared[a]), a.Compare(b)) })
	fellows := make([]Fellow, min(len(devices), maxFellows))
	answered := make([][strandsSampled]bool, len(fellows))
	var asking sync.WaitGroup
	for i, d := range devices[:len(fellows)] {
		samples := min(len(shared[d]), strandsSampled)
		for j := range samples {
			s := shared[d][j*len(shared[d])/samples]
			asking.Go(func() {
				open, err := n.open(s.slot)
				answered[i][j] = err == nil && !slices.Contains(open.Absent(ctx, time.Now()), d)
			})
		}
	}
	asking.Wait()
	for i, d := range devices[:len(fellows)] {
		fellows[i] = Fellow{Device: d, Strands: len(shared[d]), Absent: !slices.Contains(answered[i][:], true)}
	}
	return fellows
}

// scrapeWait is enough for fellows that are there to answer.
const scrapeWait = 250 * time.Millisecond

// lateHealth doesn't wait for an absent fellow, which shows in the next scrape. The other metrics matter most at just such a time.
func (n *Node) lateHealth() Health {
	if n.health.scraping.CompareAndSwap(false, true) {
		waiting, done := context.WithTimeout(n.ctx, scrapeWait)
		go func() {
			defer done()
			defer n.health.scraping.Store(false)
			_, _ = n.Health(n.ctx) // it fails only if the node has closed
		}()
		<-waiting.Done()
	}
	return cmp.Or(n.health.last.Load(), new(datedHealth)).Health
}

// healthCollector gives Prometheus a node's [Health].
type healthCollector struct{ *Node }

var (
	degradedMetric = prometheus.NewDesc("strandline_degraded_strands", "Strands that this device stores, and that lack one of their voters.", nil, nil)
	fragileMetric  = prometheus.NewDesc("strandline_fragile_strands", "Degraded strands that would stop without another voter, or have stopped.", nil, nil)
	unopenedMetric = prometheus.NewDesc("strandline_unopened_strands", "Strands that this device can't open.", nil, nil)
	peerUpMetric   = prometheus.NewDesc("strandline_peer_up", "Whether a fellow voter answers as one.", []string{"device"}, nil)
)

func (healthCollector) Describe(out chan<- *prometheus.Desc) {
	for _, metric := range []*prometheus.Desc{degradedMetric, fragileMetric, unopenedMetric, peerUpMetric} {
		out <- metric
	}
}

func (c healthCollector) Collect(out chan<- prometheus.Metric) {
	health := c.lateHealth()
	gauge := func(metric *prometheus.Desc, value int, labels ...string) {
		out <- prometheus.MustNewConstMetric(metric, prometheus.GaugeValue, float64(value), labels...)
	}
	gauge(degradedMetric, health.Degraded)
	gauge(fragileMetric, health.Fragile)
	gauge(unopenedMetric, len(c.Unopened()))
	for _, f := range health.Fellows {
		gauge(peerUpMetric, map[bool]int{false: 1}[f.Absent], f.Device.Short())
	}
}
