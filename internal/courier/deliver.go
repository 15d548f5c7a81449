package courier

import (
	"context"
	"slices"
	"sync"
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
	// slowLinkBytesPerS gives a large transaction time to arrive before it is sent again.
	slowLinkBytesPerS = 256 << 10
	// Nobody is waiting for queued writes, and thousands of devices may be sending theirs at once.
	queuedResend = 8 * time.Second
	// MaxHold is the longest that a leader may put a backlog off.
	MaxHold = 35 * time.Second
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
	left    chan struct{}
}

// Prepare returns a delivery. The caller must Collect each of its transactions, once.
func (c *Courier) Prepare(m *wire.Submit) *Delivery {
	d := &Delivery{c, m, make([]parcel, len(m.GetTransactions())), make(chan struct{}, 1), make(chan struct{})}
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
	if d.submit.GetChain() {
		d.courier.chaining.Lock()
		defer d.courier.chaining.Unlock()
	} else if slices.ContainsFunc(d.submit.GetTransactions(), (*wire.Transaction).GetCancel) {
		// If it overtook a chain and cancelled a link, all the later ones would conflict.
		d.courier.chaining.Lock()
		d.courier.chaining.Unlock() //nolint:staticcheck // it only waits
	}
	left := sync.OnceFunc(func() { close(d.left) })
	send := func(to ids.Device) (a attempt) {
		size := d.courier.sendParcels(to, d.submit, d.parcels)
		left()
		if a.allowance = time.Duration(size) * time.Second / slowLinkBytesPerS; size > maxUrgentBytes {
			a.unsent = d.courier.Unsent(to, link.Steady)
		}
		if d.submit.GetOrdered() {
			a.allowance += queuedResend
		}
		return a
	}
	return d.courier.insist(ctx, d.signal, send, func() (bool, error) { return progress(d.parcels) })
}

// Left returns a channel that is closed once Run has first sent the transactions.
func (d *Delivery) Left() <-chan struct{} { return d.left }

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
	err := c.insistWithin(ctx, trustedFor, signal, func(to ids.Device) attempt {
		c.Send(to, link.Early, &wire.Envelope{Body: &wire.Envelope_ReadIndex{ReadIndex: &wire.ReadIndex{Id: id}}})
		return attempt{}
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
