package courier

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// maxUrgentBytes is the largest submission that may overtake other traffic.
	maxUrgentBytes = 32 << 10
	// A leader that has been silent for minSuspicion, or twice the usual wait, is checked on.
	minSuspicion = 200 * time.Millisecond
	// slowLinkBytesPerS gives a large transaction time to arrive before it is sent again.
	slowLinkBytesPerS = 256 << 10
	lastResend        = 4 * time.Second
	// The first resends don't back off: a dead path takes the mesh about a second to replace, and loses them too.
	promptResends = 2
	// Nobody is waiting for queued writes, and thousands of devices may be sending theirs at once.
	queuedResend = 8 * time.Second
	// MaxHold is the longest that a leader may put a backlog off.
	MaxHold = 35 * time.Second
	// maxWait is how long a leader that answers probes, and isn't busy with long work, may take over a verdict.
	maxWait = 15 * time.Second
)

type parcelID struct{ incarnation, sequence uint64 }

// parcel is one transaction on its way.
type parcel struct {
	Answer
	tx     *wire.Transaction
	signal chan struct{}
	// copies counts those that were sent and not refused. While it is 0, the transaction can't commit.
	copies  int
	refusal error
	// collected says that nobody waits for it any more.
	collected bool
}

func (p *parcel) pending() bool { return p.Verdict == nil && !p.collected }

// Answer is what became of one transaction.
type Answer struct {
	// Verdict is nil if none came.
	Verdict *wire.Verdict
	// Index is the log index at which the verdict holds.
	Index uint64
	// InDoubt says that there is no verdict, and that a copy may have reached a log.
	InDoubt bool
}

// Deliver sends transactions, in order, until each has a verdict. Otherwise it returns why it gave up.
// No two calls may carry the same transaction at once.
func (c *Courier) Deliver(ctx context.Context, m *wire.Submit) ([]Answer, error) {
	d := c.Prepare(m)
	err := d.Run(ctx)
	answers := make([]Answer, len(d.parcels))
	for i := range answers {
		answers[i] = d.Collect(i)
	}
	return answers, err
}

// Delivery is [Courier.Deliver] in steps, for transactions whose callers may stop waiting at different times.
type Delivery struct {
	courier *Courier
	submit  *wire.Submit
	parcels []parcel
	signal  chan struct{}
}

// Prepare returns a delivery. The caller must Collect each of its transactions, once.
func (c *Courier) Prepare(m *wire.Submit) *Delivery {
	d := &Delivery{c, m, make([]parcel, len(m.GetTransactions())), make(chan struct{}, 1)}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, tx := range m.GetTransactions() {
		d.parcels[i] = parcel{tx: tx, signal: d.signal}
		c.parcels[parcelID{m.GetIncarnation(), tx.GetSequence()}] = &d.parcels[i]
	}
	return d
}

// Run sends the transactions until each has a verdict or has been collected. Otherwise it returns why it gave up.
func (d *Delivery) Run(ctx context.Context) error {
	send := func(to ids.Device) time.Duration {
		upload := time.Duration(d.courier.sendParcels(to, d.submit, d.parcels)) * time.Second / slowLinkBytesPerS
		if d.submit.GetOrdered() {
			return upload + queuedResend
		}
		return upload
	}
	return d.courier.insist(ctx, d.signal, send, func() (bool, error) { return progress(d.parcels) })
}

// Collect returns what has become of transaction i, which is not sent again.
func (d *Delivery) Collect(i int) Answer {
	d.courier.mu.Lock()
	defer d.courier.mu.Unlock()
	p := &d.parcels[i]
	p.collected = true
	delete(d.courier.parcels, parcelID{d.submit.GetIncarnation(), p.tx.GetSequence()})
	task.Notify(d.signal)
	return Answer{p.Verdict, p.Index, p.Verdict == nil && p.copies > 0}
}

// Verdicts returns the verdicts so far, and the highest log index among them.
func (d *Delivery) Verdicts() (verdicts []*wire.Verdict, index uint64) {
	d.courier.mu.Lock()
	defer d.courier.mu.Unlock()
	for _, p := range d.parcels {
		if p.Verdict != nil {
			verdicts, index = append(verdicts, p.Verdict), max(index, p.Index)
		}
	}
	return verdicts, index
}

func (c *Courier) sendParcels(to ids.Device, m *wire.Submit, parcels []parcel) (size int) {
	out := &wire.Submit{Incarnation: m.GetIncarnation(), Floor: m.GetFloor(), Ordered: m.GetOrdered(), Chain: m.GetChain(), JoinedAt: c.JoinedAt()}
	out.Backlog = m.GetBacklog()
	c.mu.Lock()
	for i := range parcels {
		if p := &parcels[i]; p.pending() {
			p.copies, p.refusal = p.copies+1, nil
			out.Transactions = append(out.Transactions, p.tx)
			size += len(p.tx.GetProgram())
		}
	}
	c.mu.Unlock()
	lane := link.Urgent
	if size > maxUrgentBytes {
		lane = link.Steady
	}
	c.Send(to, lane, &wire.Envelope{Body: &wire.Envelope_Submit{Submit: out}})
	return size
}

// progress reports whether the delivery is over, and the refusal that ended it or that calls for another try.
func progress(parcels []parcel) (done bool, refusal error) {
	for i := range parcels {
		if p := &parcels[i]; p.pending() {
			return p.refusal != nil && p.copies == 0 && failure.From(p.refusal).Code != failure.NoQuorum, p.refusal
		}
	}
	return true, nil
}

// Verdicts takes the leader's answers.
func (c *Courier) Verdicts(from ids.Device, m *wire.Verdicts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, voter := c.answers[from]; !voter && from != c.route.leader {
		return
	}
	if hold := time.Duration(m.GetHoldMs()) * time.Millisecond; hold > 0 {
		c.appointment = time.Now().Add(min(hold, MaxHold))
	}
	// Verdicts that nobody awaits may be very late, and don't show that the leader is still there.
	awaited := func(v *wire.Verdict) bool { return c.parcels[parcelID{v.GetIncarnation(), v.GetSequence()}] != nil }
	if from == c.route.leader && m.GetIndex() != 0 && slices.ContainsFunc(m.GetVerdicts(), awaited) {
		c.hear(time.Now(), m.GetTimeMs())
	}
	for _, v := range m.GetVerdicts() {
		p := c.parcels[parcelID{v.GetIncarnation(), v.GetSequence()}]
		switch {
		case p == nil || p.Verdict != nil:
			continue
		case v.GetRefused():
			p.copies, p.refusal = p.copies-1, v.GetFailure().Err()
			c.noteRefusal(from, v.GetFailure())
		case v.GetCancel() || !p.tx.GetCancel():
			p.Verdict, p.Index = v, m.GetIndex()
		}
		task.Notify(p.signal)
	}
}

// Appointment returns when the leader last said that it would take this device's backlog of queued writes.
func (c *Courier) Appointment() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.appointment
}

func (c *Courier) noteRefusal(from ids.Device, reason *wire.Failure) {
	if from == c.route.leader && reason.Is(failure.NoQuorum) {
		delete(c.answers, from)
		c.probed = time.Time{}
		c.setRoute(route{})
	}
}

// ReadIndex returns a log index that covers every commit acknowledged, to anyone, before the call.
func (c *Courier) ReadIndex(ctx context.Context) (uint64, error) {
	id, signal := ids.Nonce(), make(chan struct{}, 1)
	read := &indexRequest{signal: signal}
	c.mu.Lock()
	c.reads[id] = read
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.reads, id)
	}()
	var index uint64
	err := c.insistWithin(ctx, trustedFor, signal, func(to ids.Device) time.Duration {
		c.Send(to, link.Early, &wire.Envelope{Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{Id: id}}})
		return 0
	}, func() (bool, error) {
		reply := read.reply
		read.reply, index = nil, reply.GetIndex()
		return reply != nil && !reply.GetFailure().Is(failure.NoQuorum), reply.GetFailure().Err()
	})
	return index, err
}

type indexRequest struct {
	signal chan struct{}
	reply  *wire.ReadIndexReply
}

// ReadIndexReply takes the leader's answer.
func (c *Courier) ReadIndexReply(from ids.Device, m *wire.ReadIndexReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	read := c.reads[m.GetId()]
	if read == nil {
		return
	}
	if m.GetFailure() == nil && from == c.route.leader {
		c.hear(time.Now(), 0)
	}
	c.noteRefusal(from, m.GetFailure())
	read.reply = m
	task.Notify(read.signal)
}

func (c *Courier) insist(ctx context.Context, signal <-chan struct{}, send func(ids.Device) time.Duration, check func() (bool, error)) error {
	return c.insistWithin(ctx, freshFor, signal, send, check)
}

// insistWithin sends a request to a leader heard within the given time, and again after a change of leader, a refusal
// or a long silence, until check, which runs under the lock after each signal, says that it is done.
// send returns how much longer than usual the answer may take.
func (c *Courier) insistWithin(ctx context.Context, heardWithin time.Duration, signal <-chan struct{},
	send func(to ids.Device) (allowance time.Duration), check func() (done bool, refusal error),
) error {
	began := time.Now()
	deadline, waitingSince := began.Add(GiveUpAfter), began
	if fed := c.fed.Load(); fed != nil && began.Sub(*fed) < freshFor {
		heardWithin = trustedFor
	}
	for attempt := 1; ; attempt++ {
		r, err := c.findRoute(ctx, heardWithin, deadline)
		if err != nil {
			return err
		}
		sent := time.Now()
		allowance := send(r.leader)
		resendAt := sent.Add(task.Backoff(attempt-promptResends, 3*c.suspicion(), lastResend) + allowance)
		done, err := c.await(ctx, r, resendAt, signal, check)
		c.mu.Lock()
		if done {
			c.trip += (min(time.Since(sent), freshFor/2) - c.trip) / 8
		}
		if err == nil && c.heard.After(sent) {
			deadline = c.heard.Add(GiveUpAfter) // the leader is there, and working on it
		}
		if c.busy.After(waitingSince) {
			waitingSince = c.busy
		}
		c.mu.Unlock()
		switch {
		case done:
			return err
		case time.Since(waitingSince) > maxWait+2*allowance:
			return failure.New(failure.NoQuorum, "the leader is there, but its answers don't arrive; is a copy of this device running?")
		case time.Now().After(deadline) && err != nil:
			return c.noQuorum()
		case err != nil && !task.Sleep(ctx, task.Backoff(attempt, 5*time.Millisecond, lastProbeGap/2)):
			return context.Cause(ctx)
		}
		heardWithin = freshFor
	}
}

// Trip is how long the leader usually takes to answer, or 0 if it never has.
func (c *Courier) Trip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trip
}

func (c *Courier) suspicion() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(minSuspicion, 2*c.trip, c.recentLag())
}

// await waits for one attempt. It returns early if the leader changes or falls silent.
func (c *Courier) await(ctx context.Context, r route, resendAt time.Time, signal <-chan struct{}, check func() (bool, error)) (bool, error) {
	timer := time.NewTimer(c.suspicion())
	defer timer.Stop()
	for sent := time.Now(); ; {
		changed := c.changed.Next()
		c.mu.Lock()
		done, refusal := check()
		moved, silence := c.route != r && !c.route.leader.IsZero(), min(time.Since(c.heard), time.Since(sent))
		c.mu.Unlock()
		if done || refusal != nil || moved || time.Now().After(resendAt) || silence > GiveUpAfter {
			return done, refusal
		}
		if silence >= c.suspicion() {
			c.Probe(wire.Probe_INSISTENT)
		}
		select {
		case <-signal:
		case <-changed:
		case <-timer.C:
			timer.Reset(firstProbeGap / 2)
		case <-ctx.Done():
			return true, context.Cause(ctx)
		}
	}
}
