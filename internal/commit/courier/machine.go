package courier

import (
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

const (
	// crowdPatience extends a search while a relay makes the device wait its turn. Together they are under the promised 5 s.
	crowdPatience = 600 * time.Millisecond
	// Proof of a quorum lets transactions leave without a probe for freshFor after it arrived, and for provenFor after it was
	// asked for. Only in the first 2 s of an outage may a write end in doubt, and the outage began after the asking.
	freshFor, provenFor = time.Second, 1800 * time.Millisecond
	// trustedFor is how long a confirmed round vouches for the leader. Without a limit an ex-voter could go on answering.
	trustedFor = time.Minute
	// minPatience is the shortest wait for an answer to a probe.
	minPatience = 200 * time.Millisecond
	// standstill is how late the machine must be called for the silence meanwhile to be its own, and not the voters'.
	standstill = timing.Search / 2
	// reviewGap is the least time between two passes over all requests.
	reviewGap = minPatience / 10
)

// Paths is what the machine may look up about the network. [link.Network] provides it.
type Paths interface {
	Unsent(to ids.Device, lane link.Lane) int
	Delivering(to ids.Device, lane link.Lane) bool
	Estimate(peer ids.Device) link.Estimate
	Delay(peer ids.Device) time.Duration
	Heard(peer ids.Device) time.Time
	BusyUntil(peer ids.Device) time.Time
}

// Message is an envelope and how it is to travel. The fields after To are those of [link.Message].
type Message struct {
	Envelope *wire.Envelope
	To       ids.Device
	Lane     link.Lane
	Deadline time.Time
	Key      uint64
	Awaited  *atomic.Bool
	// held, unless nil, says that the Submit is to go in parts, and which of those the leader has.
	held *wire.Upload
}

// output is what the machine wants done.
type output struct {
	messages []Message
	// repeats are the voters whose answers are overdue.
	repeats []ids.Device
	// departed are the deliveries that those messages carry for the first time.
	departed []*delivery
	finished []*request
	// hinted, unless nil, is worth saving.
	hinted *wire.LeaderHint
	// lookUp asks for the relays to be asked where the voters are.
	lookUp bool
}

// request is what one caller waits for.
type request struct {
	began time.Time
	done  bool
	err   error
	// finished belongs to the Courier, which closes it.
	finished chan struct{}
}

// machine is the protocol. After each event its owner calls advance, and then takes the output.
type machine struct {
	paths    Paths
	joinedAt func() uint64
	removed  func() bool
	mayWrite func() bool
	// maySendAhead and levelOf are nil if nothing ever goes ahead.
	maySendAhead func() bool
	levelOf      func(ids.Device) level.Level
	// wall is the device's clock.
	wall func() time.Time
	// jitter returns a random duration below its argument.
	jitter func(time.Duration) time.Duration

	quorum
	vouching
	rounds
	deliveries
	queries []*query
	// retired has an incarnation for each history that the device has left in this run.
	retired []uint64

	// delay is the round trip to the leader and to a majority, as the network last gave it.
	delay time.Duration
	// putOffAt is when each voter last said that it had no time for a probe. It is nil until one has.
	putOffAt map[ids.Device]time.Time
	reviewAt time.Time
	// repeatedAt is when overdue letters were last looked for.
	repeatedAt time.Time
	// resumedAt is when the device last found that it had stood still while somebody waited.
	resumedAt time.Time
	// awakeAt is the time of the last event, and awakeByWall what the wall clock showed then.
	awakeAt, awakeByWall time.Time

	output
	wake time.Time
}

func newMachine(now time.Time, mark uint64, voters *wire.Council) *machine {
	return &machine{
		quorum:     quorum{council: voters, answers: map[ids.Device]answer{}},
		rounds:     rounds{born: now, awaited: new(atomic.Bool), mark: mark, probed: map[ids.Device]probed{}},
		deliveries: deliveries{parcels: map[parcelID]*parcel{}, window: window{size: firstWindow}},
	}
}

// advance does whatever is due, and returns when it must next be called, or the zero time if nobody waits.
func (m *machine) advance(now time.Time) time.Time {
	if !m.wake.IsZero() && now.Sub(m.wake) > standstill {
		m.resumedAt = now
	}
	m.wake = time.Time{}
	if !m.reviewAt.IsZero() && !now.Before(m.reviewAt) {
		m.review(now)
	}
	m.dispatch(now)
	m.probe(now)
	m.sendAhead(now) // after the probes, which ready the leader for it
	m.repeatOverdue(now)
	awaited := len(m.queries)+m.line.Len()+m.parked.Len()+m.flying.Len() > 0
	if m.awaited.Store(awaited || m.expects(now)); !awaited {
		if m.reviewAt, m.doubt = (time.Time{}), 0; !m.expects(now) {
			return time.Time{}
		}
	}
	m.wakeBy(m.reviewAt)
	return m.wake
}

// review passes over every request, to end or follow up those that have waited too long.
func (m *machine) review(now time.Time) {
	m.reviewAt = time.Time{}
	m.measureDelay()
	m.reviewQueries(now)
	for _, l := range []*list.List{&m.line, &m.parked, &m.flying} {
		each(l, func(d *delivery) { m.reviewDelivery(now, d) })
	}
	m.checkOverdue(now)
	m.watchLeader(now)
}

// due reports whether a time has come, and otherwise arranges a review for it.
func (m *machine) due(now, at time.Time) bool {
	if !now.Before(at) {
		return true
	}
	m.reviewAt = timing.Earlier(m.reviewAt, task.Later(at, now.Add(reviewGap)))
	return false
}

func (m *machine) wakeBy(at time.Time) { m.wake = timing.Earlier(m.wake, at) }

// measureDelay goes by the leader and the nearest majority, so one distant voter slows nothing down.
// It is capped, since a figure from a bad spell mustn't use up a whole search.
func (m *machine) measureDelay() {
	var delays []time.Duration
	for _, d := range council.Devices(m.council) {
		delays = append(delays, m.paths.Delay(d))
	}
	slices.Sort(delays)
	m.delay = 0
	if len(delays) > 0 {
		m.delay = delays[len(delays)/2]
	}
	if !m.route.leader.IsZero() {
		m.delay = max(m.delay, m.paths.Delay(m.route.leader))
	}
	m.delay = min(m.delay, timing.Search/2)
}

// searchEnds returns when a search for a quorum that began at a time is given up. An only voter that waits for
// its relay is a majority, and is likely to lead soon, so the search counts from when that last said so.
func (m *machine) searchEnds(began time.Time) time.Time {
	if m.relayAwaitedAt.After(began) {
		began = timing.Earlier(m.relayAwaitedAt, began.Add(timing.Pursuit-timing.Search))
	}
	return began.Add(timing.Search)
}

// noQuorum explains a search that has failed.
func (m *machine) noQuorum(now time.Time) error {
	answered := m.answered(now)
	answering, voters := len(answered), len(m.council.GetDevices())
	switch room := m.room(now); {
	case room.full > 0:
		return room.failure(failure.NoQuorum)
	case m.isUnwitnessed(now):
		return ErrUnwitnessed
	case m.onlyBusy(now):
		return m.errBusy()
	case answering >= council.Majority(m.council):
		if leader := m.unreachedLeader(answered); !leader.IsZero() {
			return failure.New(failure.NoQuorum, "%d of %d storage members answered, but this device can't reach their leader, %s", answering, voters, leader.Short())
		}
		return failure.New(failure.NoQuorum, "%d of %d storage members answered, but none of them leads", answering, voters)
	}
	if wait, waiting := m.waiting(now); waiting {
		return failure.New(failure.NoQuorum, "%d of %d storage members can vote, since %s. %s",
			answering, voters, wait.Explain("storage device "+wait.Voter.Short()), VouchAdvice)
	}
	return failure.New(failure.NoQuorum, "%d of %d storage members answered, which is no majority", answering, voters)
}

func (m *machine) finish(r *request, err error) {
	if !r.done {
		r.done, r.err = true, err
		m.finished = append(m.finished, r)
	}
}

// forget drops what is known of the voters' state, and all answers to probes that were sent before.
func (m *machine) forget() {
	clear(m.answers)
	clear(m.probed)
	clear(m.putOffAt)
	m.confirmed, m.provenUntil, m.clocks = 0, time.Time{}, clocks{}
	m.forgotten, m.unansweredSince = m.issued, time.Time{}
	m.window.base, m.ahead, m.vouching = 0, nil, vouching{}
	m.restartSearch()
	// Suspending drops what was on its way, and the next spell may be over before a check of queued writes would be due.
	each(&m.flying, func(d *delivery) {
		if d.submit.GetOrdered() {
			d.checkAt, m.reviewAt = m.born, m.born
		}
	})
}
