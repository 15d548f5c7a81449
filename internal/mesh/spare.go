package mesh

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/shaper"
	"github.com/strandline/strandline/internal/task"
)

// Nobody tells a device what its uplink can carry, and QUIC finds out by filling the link's queue, in which every
// commit then waits. So while a device sends bulk beside live traffic, it works out the link's rate from its
// connections' delays, and gives bulk and feeds only what live traffic leaves of that.
const (
	// heavyRecord is the size of a bulk record that starts the shaping. Requests for pages are smaller.
	heavyRecord = 4 << 10
	// A stream that yields gets nothing at all while a crowd fills the connection. A read may be waiting for a short gap,
	// so the first shortHaul bytes are held back only by the shaper.
	shortHaul = 2 << 20
	// shapingMemory is how long the shaping outlasts bulk, or live traffic.
	shapingMemory = 5 * time.Second
	// feedPatience bounds what the shaping adds to a feed's lag, however wrong the rate.
	feedPatience = 250 * time.Millisecond
	// timerSlack is how late a timer may fire on a processor with time to spare.
	timerSlack = 2 * time.Millisecond
	// The delays are read so many times in each step, on so many connections at most.
	step, looksPerStep, maxWatched = 60 * time.Millisecond, 6, 16
)

// spare is what an uplink knows of its link.
type spare struct {
	sent, bulkSent atomic.Int64
	// These are set as such traffic passes, and cleared as it is noticed.
	live, bulk atomic.Bool
	shaping    atomic.Bool
	shaper     atomic.Pointer[shaper.Shaper]
	leader     atomic.Pointer[lead]
}

// lead is the transfer that has got furthest. It is favoured, so that receivers which began together finish one by one.
type lead struct {
	hauled int64
	at     time.Time
}

// leads reports whether a session that has hauled so much is that transfer. Drawing level isn't enough,
// or two that keep in step would both be favoured for ever.
func (sp *spare) leads(hauled int64, now time.Time) bool {
	const headStart, lapse = 8 << 20, time.Second
	if l := sp.leader.Load(); hauled < headStart || l != nil && l.hauled >= hauled && now.Sub(l.at) < lapse {
		return false
	}
	sp.leader.Store(&lead{hauled, now})
	return true
}

// write sends a record, as fast as there is room for its class.
func (s *session) write(record []byte) error {
	up, flow := s.peer.up, shaper.Flow{To: s.peer.id, Class: s.class.rank(s.serving)}
	// A small strand's whole copy is one record. If a crowd's came too late they would all be asked for again.
	opening := flow.Class == shaper.Bulk && s.hauled < heavyRecord
	if flow.Class == shaper.Bulk && len(record) >= heavyRecord {
		if up.spare.bulk.Store(true); !up.spare.shaping.Swap(true) {
			go up.shape()
		}
	}
	if before := s.hauled; flow.Class != shaper.Live {
		if s.hauled += int64(len(record)); before < shortHaul && s.hauled >= shortHaul {
			s.stream.Yield(flow.Class)
		}
	}
	if flow.Class == shaper.Bulk {
		flow.Favoured = up.spare.leads(s.hauled, time.Now())
		defer up.spare.bulkSent.Add(int64(len(record)))
	}
	limit := up.spare.shaper.Load()
	var hurry <-chan struct{}
	if flow.Class == shaper.Live {
		limit = nil
	} else if (flow.Class == shaper.Feed || opening) && limit != nil {
		ctx, cancel := context.WithTimeout(up.ctx, feedPatience)
		defer cancel()
		hurry = ctx.Done()
	}
	return limit.Send(s.stream, record, flow, hurry)
}

// shape steers a shaper for as long as there is both bulk and live traffic.
func (up *uplink) shape() {
	ctx, stop := context.WithCancel(up.ctx)
	defer stop()
	sp, link := &up.spare, newLinkRate()
	limit := shaper.New(ctx, link.rate, &sp.sent)
	defer sp.shaping.Store(false)
	defer sp.shaper.Store(nil)
	var liveAt time.Time
	var delays evidence
	for bulkAt := time.Now(); time.Since(bulkAt) < shapingMemory && ctx.Err() == nil; {
		began, sent := time.Now(), sp.sent.Load()
		up.watchQueue(ctx, &delays)
		o := observation{queued: delays.verdict()}
		now := time.Now()
		o.sent, o.held = float64(sp.sent.Load()-sent)/now.Sub(began).Seconds(), limit.Held()
		o.bulk = float64(sp.bulkSent.Swap(0)) / now.Sub(began).Seconds()
		if sp.bulk.Swap(false) {
			bulkAt = now
		}
		if sp.live.Swap(false) {
			liveAt = now
		}
		if now.Sub(liveAt) < shapingMemory {
			limit.SetRate(link.steer(o))
			sp.shaper.Store(limit)
		} else {
			link = newLinkRate()
			sp.shaper.Store(nil)
		}
	}
}

const unknown = time.Duration(math.MaxInt64)

// evidence is the least of the delays that connections have shown. A burst doesn't count then, nor does a queue
// elsewhere: what all show all the time stands at the uplink.
type evidence struct {
	least   time.Duration
	samples int
}

func (e *evidence) add(delay time.Duration) {
	if e.samples++; e.samples == 1 || delay < e.least {
		e.least = delay
	}
}

// verdict returns the queue, and starts afresh. One prompt answer shows that there is none, but a few late ones may
// only be a busy peer's. Cutting on those would lower the rate until there were fewer samples still.
func (e *evidence) verdict() time.Duration {
	if e.samples == 0 || e.least > queueTarget && e.samples < looksPerStep {
		return unknown
	}
	e.samples = 0
	return e.least
}

// watchQueue gathers evidence for one step.
func (up *uplink) watchQueue(ctx context.Context, e *evidence) {
	up.mu.Lock()
	conns := up.connections()
	up.mu.Unlock()
	received := map[leg.Conn]uint64{}
	for _, c := range conns[max(len(conns)-maxWatched, 0):] { // relays come last
		received[c] = c.Received()
	}
	var late [looksPerStep]time.Duration
	for look, slept := 0, time.Now(); look < looksPerStep && task.Sleep(ctx, step/looksPerStep); look, slept = look+1, time.Now() {
		late[look] = max(time.Since(slept)-step/looksPerStep-timerSlack, 0)
		for c, before := range received {
			if received[c] = c.Received(); received[c] > before+1 { // or else its delay may be old news
				e.add(c.Queueing())
			}
		}
	}
	// Acknowledgements wait for a processor as these timers did, and no cut in the rate would cure that.
	// One late timer excuses nothing, since the least delay is that of another moment.
	slices.Sort(late[:])
	e.least = max(e.least-lagFactor*late[looksPerStep/2], 0)
}

const (
	// queueTarget is a small part of what a busy strand may lose, since a payment crosses three such links.
	// Anything lower is within the noise of busy processors.
	queueTarget = 3 * time.Millisecond
	// A queue is to drain in drainTime, and one that stands lowers the estimate by leastCut and its share of forgetTime.
	drainTime, forgetTime = 4 * step, 20 * step
	leastCut, maxCut      = 0.005, 0.3
	// Without one the estimate creeps up, since a rate 1% too high adds 10 ms to the queue in a second.
	// After climbAfter steps it has likely been too low, and grows ever faster.
	creep, climbAfter, boldness, maxClimb = 0.002, 10, 1.2, 0.05
	// The rate stays above this share of the most that the link has carried lately, since a delay that is no queue
	// here, such as a radio's or a starved processor's, doesn't go away however far it falls.
	leastShare = 0.6
	// peakDecay halves that most in about ten seconds, but not while it is all that holds the rate up.
	peakDecay = 0.996
	// The link may really have shrunk. So when a queue has stood there for pauseAfter steps, bulk pauses for one.
	pauseAfter = 32
	// These are in bytes a second. Bulk always has leastSpare, and on a link that lacks it the receiver's window yields.
	unlimited, leastSpare = 1e12, 128 << 10
)

// observation is what happened in one step.
type observation struct {
	queued     time.Duration
	sent, bulk float64 // bytes a second, in all and of bulk
	held       bool    // by the shaper
}

// linkRate estimates what a link can carry.
type linkRate struct {
	estimate, rate float64
	mean, peak     float64
	others         float64       // the mean of all but bulk
	excess         time.Duration // of the last queue over the target
	calm           int           // steps since there was any
	stuck          int           // steps for which it has stood at the least rate
}

func newLinkRate() linkRate { return linkRate{estimate: unlimited, rate: unlimited} }

// steer returns the rate for the next step.
func (l *linkRate) steer(o observation) float64 {
	l.mean += (o.sent - l.mean) / 4
	l.others += (o.sent - o.bulk - l.others) / 16
	if l.estimate > l.peak*leastShare*(1+maxClimb) {
		l.peak *= peakDecay
	}
	l.peak = max(l.peak, l.mean)
	if o.queued == unknown {
		return l.rate
	}
	excess := max(o.queued-queueTarget, 0)
	if excess == 0 && l.stuck >= pauseAfter {
		l.peak = l.mean // the pause cured it
	}
	switch standing := min(excess, l.excess); {
	case standing > 0:
		if carried := max(o.sent, l.mean); standing > queueTarget || l.estimate > l.peak*(1+2*maxClimb) {
			l.estimate = min(l.estimate, carried)
		}
		l.estimate *= 1 - min(leastCut+float64(standing)/float64(forgetTime), maxCut)
		l.calm = 0
	case excess == 0 && o.held:
		l.estimate *= 1 + min(creep*math.Pow(boldness, float64(max(l.calm-climbAfter, 0))), maxClimb)
		l.calm++
	}
	paused := max(l.others, 0) + leastSpare
	least := max(l.peak*leastShare, paused)
	if l.stuck++; excess == 0 || l.estimate > least || l.stuck > pauseAfter+1 {
		l.stuck = 0
	}
	l.excess, l.estimate = excess, max(l.estimate, least)
	l.rate = max(l.estimate*(1-min(float64(excess)/float64(drainTime), maxCut)), least)
	if l.stuck == pauseAfter {
		l.rate = paused
	}
	return l.rate
}
