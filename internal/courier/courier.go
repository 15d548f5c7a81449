// Package courier is a device's side of a commit: it finds the leader, sends transactions until they have verdicts,
// and knows whether one that has none can still commit.
package courier

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// GiveUpAfter is how long a device looks for a quorum before it says that there is none.
	GiveUpAfter = 4 * time.Second
	// A transaction is sent only to a leader heard from within freshFor. Otherwise the voters are probed first, which
	// costs a round trip but commits nothing, so that the answer can be a final no_quorum.
	freshFor = time.Second
	// A majority must have vouched for the leader within trustedFor, or an ex-voter could go on answering.
	trustedFor = time.Minute
	// A voter's answer counts towards a majority for answerLife.
	answerLife = 1500 * time.Millisecond
	// An answer that takes longer than promptAnswer has aged on the way.
	promptAnswer = 700 * time.Millisecond

	firstProbeGap, lastProbeGap = 150 * time.Millisecond, time.Second
	// lookUpAfter is how long a search runs before it also asks the relays where the voters are.
	lookUpAfter = time.Second
)

// Options configure a Courier. Its callbacks are called without its lock.
type Options struct {
	Strand ids.Strand
	Send   wire.Sender
	// Unsent is that of [link.Network]. It alone may be called under the lock.
	Unsent func(to ids.Device, lane link.Lane) int
	// Council is the newest set of voters known so far.
	Council *wire.Council
	// JoinedAt is the position at which this device joined.
	JoinedAt func() uint64
	// Learned is called with each newer council of the same history that voters prove.
	Learned func(newest *wire.Council)
	// Heard is called with each answer from a voter.
	Heard func(from ids.Device, s *wire.Standing)
	// LookUp asks the relays for the strand's storage members, and passes them to Introduce. It must not block.
	LookUp func()
	// Crowded, if set, reports whether a relay has just made this device wait its turn.
	Crowded func() bool
}

// Courier serves one device in one strand. It is safe for concurrent use, and has no timer while nobody waits on it.
type Courier struct {
	Options
	// A probe carries mark plus the time since born. The mark is random, so an earlier run's answers look ancient.
	born    time.Time
	mark    uint64
	clock   atomic.Pointer[reading]
	fed     atomic.Pointer[time.Time]
	changed task.Signal // of the route
	// chaining is held while a chain is being delivered.
	chaining task.LongLock

	mu          sync.Mutex
	answers     map[ids.Device]answer
	strangers   []ids.Device // found at relays; probed, but believed only for what they prove
	route       route
	heard       time.Time // from the leader
	vouched     time.Time
	busy        time.Time // when the leader last said that it was
	searching   time.Time // when the present search began
	probed      time.Time
	waiting     time.Time     // since when probes have followed one another without the leader answering a request
	quickest    []ids.Device  // the voters that made up the last majority for a leader
	expecting   time.Time     // when new voters were last said to be on their way
	trip        time.Duration // of a request to the leader, smoothed
	lag         time.Duration // of the latest answer to a probe
	lagged      time.Time     // when that came
	spared      []ids.Device  // the voters that the last probe left out
	appointment time.Time
	parcels     map[parcelID]*parcel
	reads       map[uint64]*indexRequest
}

// reading is the leader's clock at a moment of the local, monotonic one.
type reading struct{ leader, local time.Time }

// New returns a courier that knows no leader yet.
func New(o Options) *Courier {
	return &Courier{
		Options: o, born: time.Now(), mark: ids.Nonce(), chaining: task.NewLongLock(), answers: map[ids.Device]answer{},
		parcels: map[parcelID]*parcel{}, reads: map[uint64]*indexRequest{},
	}
}

// LeaderTime estimates the leader's clock, if it has been heard lately.
func (c *Courier) LeaderTime() (time.Time, bool) {
	r := c.clock.Load()
	if r == nil {
		return time.Time{}, false
	}
	elapsed := time.Since(r.local)
	return r.leader.Add(elapsed), elapsed < time.Hour
}

// Voters returns the newest council known.
func (c *Courier) Voters() *wire.Council {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Council
}

// Adopt takes a council from the device's own replica, if it is news, and reports whether it was.
func (c *Courier) Adopt(next *wire.Council) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.adopt(next)
}

func (c *Courier) adopt(next *wire.Council) bool {
	if next == nil || c.Council != nil && council.Compare(next, c.Council) <= 0 {
		return false
	}
	if council.History(next) != council.History(c.Council) {
		c.switchTo(next)
		return true
	}
	if !council.Has(next, c.route.leader) {
		c.setRoute(route{})
	}
	c.Council, c.quickest = next, nil
	for d := range c.answers {
		if !council.Has(next, d) {
			delete(c.answers, d)
		}
	}
	return true
}

// Switch takes a council of another history, whether that is a later one or not.
func (c *Courier) Switch(next *wire.Council) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.switchTo(next)
}

func (c *Courier) switchTo(next *wire.Council) {
	c.Council, c.quickest, c.probed = next, nil, time.Time{}
	clear(c.answers)
	c.setRoute(route{})
}

// Forget drops what is known of the leader, after the device has slept or changed networks.
func (c *Courier) Forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.answers)
	c.clock.Store(nil)
	c.heard, c.vouched, c.searching, c.probed, c.waiting = time.Time{}, time.Time{}, time.Time{}, time.Time{}, time.Time{}
}
