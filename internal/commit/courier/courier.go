package courier

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// Options configure a Courier. Only Paths, JoinedAt, Removed, MayWrite, MaySendAhead, Level and Now are called under its lock.
type Options struct {
	// Panicked is as in task.Report, for what the timer does.
	Panicked func(error)

	Strand ids.Strand
	// Send never blocks, and may deliver to the local device before it returns.
	Send func(Message)
	// Repeat is [link.Network.Repeat].
	Repeat func(ids.Device)
	Paths  Paths
	// Council is the newest set of voters known so far.
	Council *wire.Council
	// JoinedAt is the position at which this device joined.
	JoinedAt func() uint64
	// Removed reports whether this device knows of its removal.
	Removed func() bool
	// MayWrite reports whether a write could leave the device. Once it can't, none is expected any more.
	MayWrite func() bool
	// Hint is the last that Hinted was given, in an earlier run. MaySendAhead reports whether a queued write may leave with no proof of a quorum.
	Hint         *wire.LeaderHint
	Hinted       func(*wire.LeaderHint)
	MaySendAhead func() bool
	// Level is [link.Network.Level].
	Level func(ids.Device) level.Level
	// Learned is called with each newer council of the same history that voters prove.
	Learned func(newest *wire.Council)
	// Heard is called with each answer from a voter.
	Heard func(from ids.Device, s *wire.Standing)
	// LookUp asks the relays for the strand's storage members, and passes them to Introduce. It must not block.
	LookUp func()
	// Settle gets the verdicts that a deleted strand has left, after [Courier.End].
	Settle func(context.Context, *wire.Submit) (*wire.Verdicts, error)
	// Advice, unless it is nil or empty, says what the user can do about a missing majority.
	Advice func() string
	// Mismatch, unless it is nil or returns nil, gives the error for a majority that is missing only for want of an upgrade.
	Mismatch func() error
	// Now is the device's wall clock, by which a sleep of the machine shows. It defaults to [time.Now].
	Now func() time.Time
}

// Courier serves one device in one strand. It is safe for concurrent use, and has no timer while nobody waits on it.
type Courier struct {
	options Options
	// chaining is held while a chain is being delivered.
	chaining task.LongLock
	// history is that of the machine's council. Every message asks for it.
	history atomic.Uint64
	// ended is the error that [Courier.End] was given.
	ended atomic.Pointer[error]

	mu      sync.Mutex
	machine *machine
	timer   *time.Timer
	armed   time.Time // when the timer fires, or zero
	// wallAt is what the device's wall clock showed at the latest reading of the leader's.
	wallAt time.Time
}

// New returns a courier that knows no leader yet.
func New(o Options) *Courier {
	if o.Now == nil {
		o.Now = time.Now
	}
	m := newMachine(time.Now(), ids.Nonce(), o.Council)
	m.paths, m.joinedAt, m.removed, m.mayWrite, m.jitter = o.Paths, o.JoinedAt, o.Removed, o.MayWrite, rand.N[time.Duration]
	m.hint, m.maySendAhead, m.levelOf, m.wall = o.Hint, o.MaySendAhead, o.Level, o.Now
	c := &Courier{options: o, chaining: task.NewLongLock(), machine: m}
	c.history.Store(council.History(m.council))
	return c
}

// History returns that of [Courier.Voters].
func (c *Courier) History() uint64 { return c.history.Load() }

// Idle reports whether the courier has nothing to do until it is next called.
func (c *Courier) Idle() bool { return look(c, func(*machine) bool { return c.armed.IsZero() }) }

// step gives the machine an event, and carries out what it asks once the lock is free.
func (c *Courier) step(event func(m *machine, now time.Time)) {
	out := func() output {
		c.mu.Lock()
		defer c.mu.Unlock()
		m, now := c.machine, time.Now()
		m.noticeSleep(now)
		before := m.clocks.wall
		if event(m, now); c.ended.Load() != nil {
			m.endAll(now, *c.ended.Load())
		}
		c.history.Store(council.History(m.council))
		c.arm(now, m.advance(now))
		if wall := m.clocks.wall; wall != before && wall.ms != 0 {
			c.wallAt = c.options.Now().Round(0).Add(-time.Since(wall.at))
		}
		out := m.output
		m.output = output{}
		return out
	}()
	for _, message := range out.messages {
		if message.held == nil {
			c.options.Send(message)
			continue
		}
		for _, part := range wire.Parts(message.Envelope.GetSubmit(), message.held) {
			message.Envelope = &wire.Envelope{Body: &wire.Envelope_Upload{Upload: part}}
			c.options.Send(message)
		}
	}
	for _, d := range out.repeats {
		c.options.Repeat(d)
	}
	for _, d := range out.departed {
		if d.left != nil {
			close(d.left)
		}
	}
	for _, r := range out.finished {
		close(r.finished)
	}
	if out.hinted != nil {
		c.options.Hinted(out.hinted)
	}
	if out.lookUp {
		c.options.LookUp()
	}
}

// arm leaves a timer alone that fires too early, since that does no harm.
func (c *Courier) arm(now, wake time.Time) {
	switch {
	case wake.IsZero() && !c.armed.IsZero():
		c.timer.Stop()
	case wake.IsZero() || !c.armed.IsZero() && !wake.Before(c.armed):
		return
	case c.timer == nil:
		c.timer = time.AfterFunc(wake.Sub(now), func() { task.Report(c.options.Panicked, c.tick) })
	default:
		c.timer.Reset(wake.Sub(now))
	}
	c.armed = wake
}

func (c *Courier) tick() {
	c.step(func(*machine, time.Time) { c.armed = time.Time{} })
}

// look reads the machine's state.
func look[T any](c *Courier, read func(m *machine) T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return read(c.machine)
}

// await returns once a request is done, or giveUp has ended it because ctx has.
func (c *Courier) await(ctx context.Context, r *request, giveUp func(m *machine, now time.Time, cause error)) error {
	select {
	case <-r.finished:
	case <-ctx.Done():
		c.step(func(m *machine, now time.Time) { giveUp(m, now, context.Cause(ctx)) })
	}
	err := r.err
	if c.options.Mismatch != nil && errors.Is(err, failure.NoQuorum) {
		err = cmp.Or(c.options.Mismatch(), err)
	}
	if c.options.Advice != nil && errors.Is(err, failure.NoQuorum) {
		if advice := c.options.Advice(); advice != "" {
			err = failure.New(failure.NoQuorum, "%v; %s", err, advice)
		}
	}
	if errors.Is(r.err, failure.NoQuorum) {
		c.noteOutage(ctx, err)
	}
	return err
}

func (c *Courier) query(ctx context.Context, kind queryKind) (*wire.Standing, error) {
	if err := c.futility(ctx); err != nil {
		return nil, err
	}
	q := &query{kind: kind, request: request{finished: make(chan struct{})}}
	c.step(func(m *machine, now time.Time) { m.ask(now, q) })
	err := c.await(ctx, &q.request, func(m *machine, now time.Time, cause error) { m.dropQuery(now, q, cause) })
	return q.claim, err
}

// ReadIndex returns a leader's answer whose index covers every commit acknowledged, to anyone, before the call.
func (c *Courier) ReadIndex(ctx context.Context) (*wire.Standing, error) {
	return c.query(ctx, forIndex)
}

// Find waits until a majority has vouched for a leader.
func (c *Courier) Find(ctx context.Context) error {
	_, err := c.query(ctx, forLeader)
	return err
}

// Poll waits until a majority answers, without waking the strand.
func (c *Courier) Poll(ctx context.Context) error {
	_, err := c.query(ctx, forMajority)
	return err
}

// Deliver sends transactions, in order, until each has a verdict. Otherwise it returns why it gave up.
// The leader drops them if it can't run them before the deadline of ctx. No two calls may carry the same transaction at once.
func (c *Courier) Deliver(ctx context.Context, submit *wire.Submit) ([]Answer, error) {
	return c.Prepare(submit).complete(ctx)
}

// DeliverInRound is Deliver for a transaction that ran on a voter. It sends that as a chain of one, which gives the device
// a place in the leader's line, unless another chain has that place.
func (c *Courier) DeliverInRound(ctx context.Context, submit *wire.Submit) ([]Answer, error) {
	if !c.chaining.TryLock() {
		return c.Deliver(ctx, submit)
	}
	defer c.chaining.Unlock()
	submit.Chain = true
	d := c.Prepare(submit)
	d.delivery.lone = true
	return d.complete(ctx)
}

func (d *Delivery) complete(ctx context.Context) ([]Answer, error) {
	err := d.Run(ctx)
	answers := make([]Answer, len(d.delivery.submit.GetTransactions()))
	d.courier.step(func(m *machine, now time.Time) {
		for i := range answers {
			answers[i] = m.collect(now, d.delivery, i)
		}
	})
	if err != nil && d.courier.ended.Load() != nil {
		err = d.courier.settle(ctx, d.delivery.submit, answers)
	}
	return answers, err
}

// Refusal returns an overloaded error if delivering a transaction now would end in one. It costs far less than finding out.
func (c *Courier) Refusal(ctx context.Context, tx *wire.Transaction) error {
	if !needsRoom(tx) {
		return nil
	}
	deadline, _ := ctx.Deadline()
	return look(c, func(m *machine) error { return m.refusal(time.Now(), deadline) })
}

// Delivery is [Courier.Deliver] in steps, for transactions whose callers may stop waiting at different times.
type Delivery struct {
	courier  *Courier
	delivery *delivery
}

// Prepare returns a delivery. The caller must Collect each of its transactions, once.
func (c *Courier) Prepare(submit *wire.Submit) *Delivery {
	d := look(c, func(m *machine) *delivery { return m.prepare(submit) })
	if d.finished = make(chan struct{}); submit.GetChain() {
		d.left = make(chan struct{})
	}
	return &Delivery{c, d}
}

// Run sends the transactions until each has a verdict or has been collected. Otherwise it returns why it gave up.
func (d *Delivery) Run(ctx context.Context) error {
	c, submit := d.courier, d.delivery.submit
	if submit.GetChain() && !d.delivery.lone {
		c.chaining.Lock()
		defer c.chaining.Unlock()
	} else if slices.ContainsFunc(submit.GetTransactions(), (*wire.Transaction).GetCancel) {
		// If it overtook a chain and cancelled a link, all the later ones would conflict.
		c.chaining.Lock()
		c.chaining.Unlock() //nolint:staticcheck // it only waits
	}
	if err := c.futility(ctx); err != nil {
		return err
	}
	deadline, _ := ctx.Deadline()
	c.step(func(m *machine, now time.Time) { m.begin(now, d.delivery, deadline) })
	return c.await(ctx, &d.delivery.request, func(m *machine, now time.Time, cause error) { m.giveUp(now, d.delivery, cause) })
}

// Left returns a channel that is closed once Run has first sent a chain.
func (d *Delivery) Left() <-chan struct{} { return d.delivery.left }

// Collect returns what has become of transaction i, which is not sent again.
func (d *Delivery) Collect(i int) (answer Answer) {
	d.courier.step(func(m *machine, now time.Time) { answer = m.collect(now, d.delivery, i) })
	return answer
}

// Verdicts returns the verdicts so far, and the highest log index among them.
func (d *Delivery) Verdicts() (verdicts []*wire.Verdict, index uint64) {
	d.courier.mu.Lock()
	defer d.courier.mu.Unlock()
	for _, p := range d.delivery.parcels {
		if p.Verdict != nil {
			verdicts, index = append(verdicts, p.Verdict), max(index, p.Index)
		}
	}
	return verdicts, index
}

// Verdicts takes the leader's answers.
func (c *Courier) Verdicts(from ids.Device, list *wire.Verdicts) {
	c.step(func(m *machine, now time.Time) { m.verdicts(now, from, list) })
}

// Standing takes an answer to a probe.
func (c *Courier) Standing(from ids.Device, s *wire.Standing) {
	newest := council.Advance(c.options.Strand, c.Voters(), s.GetCouncils(), nil)
	var learned, voter bool
	c.step(func(m *machine, now time.Time) {
		learned = council.History(newest) == council.History(m.council) && m.adopt(newest)
		if voter = m.standing(now, from, s); learned && !voter {
			m.introduce(now, from) // it may know of later councils than fitted in its answer
		}
		if learned {
			m.startSearch(now)
		}
	})
	if learned {
		c.options.Learned(newest)
	}
	if voter {
		c.options.Heard(from, s)
	}
}

// Fed says that the feed has brought news of a commit of that age, so a member of a busy strand who pays only now and then needs no probe first.
func (c *Courier) Fed(age time.Duration) {
	c.step(func(m *machine, now time.Time) { m.fed(now, age) })
}

// Warm says that a transaction is being worked on, so the next read index also readies the leader for it.
// It reports whether a transaction that was sent now would need no probe first.
func (c *Courier) Warm() (ready bool) {
	c.step(func(m *machine, now time.Time) { ready = m.expectWrite(now) })
	return ready
}

// Probe asks the voters how things stand, unless that was just done.
func (c *Courier) Probe(need wire.Probe_Need) {
	c.step(func(m *machine, now time.Time) { m.poll(now, need) })
}

// Introduce probes a device that may know of newer voters.
func (c *Courier) Introduce(d ids.Device) {
	c.step(func(m *machine, now time.Time) { m.introduce(now, d) })
}

// Adopt takes a council from the device's own replica, if it is news, and reports whether it was.
func (c *Courier) Adopt(next *wire.Council) (adopted bool) {
	c.step(func(m *machine, _ time.Time) { adopted = m.adopt(next) })
	return adopted
}

// Switch takes a council of another history, whether that is a later one or not.
func (c *Courier) Switch(next *wire.Council) {
	c.step(func(m *machine, _ time.Time) { m.switchTo(next) })
}

// Retire has an incarnation's transactions sent with no floor from now on, so that no leader forgets its verdicts.
func (c *Courier) Retire(incarnation uint64) {
	c.step(func(m *machine, _ time.Time) { m.retired = append(m.retired, incarnation) })
}

// Forget drops what is known of the leader, after the device has slept or changed networks.
func (c *Courier) Forget() { c.step(func(m *machine, _ time.Time) { m.forget() }) }

// Voters returns the newest council known.
func (c *Courier) Voters() *wire.Council {
	return look(c, func(m *machine) *wire.Council { return m.council })
}

// Leader returns the device last known to lead, or zero.
func (c *Courier) Leader() ids.Device {
	return look(c, func(m *machine) ids.Device { return m.route.leader })
}

// Vouched returns the voters' recent answers, if a majority has confirmed that they are still the voters.
func (c *Courier) Vouched() map[ids.Device]*wire.Standing {
	return look(c, func(m *machine) map[ids.Device]*wire.Standing { return m.vouched(time.Now()) })
}

// Furthest returns the highest log index that a voter has applied, of those that have answered within a search.
func (c *Courier) Furthest() (index uint64) {
	return look(c, func(m *machine) uint64 {
		for _, a := range m.answers {
			if time.Since(a.at) < timing.Search {
				index = max(index, a.GetApplied())
			}
		}
		return index
	})
}

// Lag is the round trip to the leader and a majority, or 0 if it is not known.
func (c *Courier) Lag() time.Duration {
	return look(c, func(m *machine) time.Duration {
		m.measureDelay()
		return m.delay
	})
}

// Trip is how long the leader takes over a verdict at best, or 0 if it has given none.
func (c *Courier) Trip() time.Duration {
	return look(c, func(m *machine) time.Duration { return m.window.trip() })
}

// Appointment returns when the leader last said that it would take this device's backlog of queued writes.
func (c *Courier) Appointment() time.Time {
	return look(c, func(m *machine) time.Time { return m.appointment })
}

// shortestSleep is how far the wall clock must gain on the monotonic one, which stands still while the machine sleeps.
const shortestSleep = 2 * time.Second

// LeaderTime estimates the leader's clock, if it has been heard lately, and the machine has not slept since.
func (c *Courier) LeaderTime() (time.Time, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall := c.machine.clocks.wall
	elapsed := time.Since(wall.at)
	return time.UnixMilli(wall.ms).Add(elapsed), wall.ms != 0 && elapsed < time.Hour && c.options.Now().Sub(c.wallAt) < elapsed+shortestSleep
}
