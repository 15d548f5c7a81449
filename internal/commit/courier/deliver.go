package courier

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// MaxHold is the longest that a leader may put a backlog off.
const MaxHold = 35 * time.Second

// Answer is what became of one transaction.
type Answer struct {
	// Verdict is nil if none came.
	Verdict *wire.Verdict
	// Index is the log index at which the verdict holds.
	Index uint64
	// InDoubt says that there is no verdict, and that a copy may have reached a log.
	InDoubt bool
}

type parcelID struct{ incarnation, sequence uint64 }

// parcel is one transaction on its way.
type parcel struct {
	Answer
	tx *wire.Transaction
	// delivery is nil once the answer has been collected.
	delivery *delivery
	// copies counts those that were sent and not refused. While it is 0, the transaction can't commit.
	copies  int
	refusal *wire.Failure
	// replayable says that a copy has gone ahead, of which a relay can make any number.
	replayable bool
	// original is the abandoned transaction that this one would cancel.
	original *parcel
	// orphan is set once the transaction has been abandoned in doubt.
	*orphan
}

func (p *parcel) pending() bool { return p.Verdict == nil && p.delivery != nil }

// isUnsent reports whether no confirmed leader has been sent the transaction. A word on it is then worth nothing: a voter
// that was removed while the device slept can guess its id, and is still in the device's council.
func (p *parcel) isUnsent() bool { return p.delivery != nil && p.delivery.sends == 0 }

// delivery is transactions of one incarnation that travel together.
type delivery struct {
	request
	submit   *wire.Submit
	parcels  []parcel
	deadline time.Time
	// left belongs to the Courier, which closes it when the transactions have first been sent.
	left chan struct{}

	list  *list.List
	place *list.Element
	// inWindow says that it holds a place in the window.
	inWindow bool
	// orphan has taken that place over, if its caller has gone meanwhile.
	orphan *orphan

	// sends counts its departures, and returns those after which it went back to the line.
	sends, returns int
	sentTo         ids.Device
	sentAt         time.Time
	lane           link.Lane
	// notBefore is the end of the pause after a refusal, of which there have been refusals since refusedAt.
	notBefore, refusedAt time.Time
	refusals             int
	watch
	// lone marks a chain of [Courier.DeliverInRound]. Its device has no use for the entry that an early verdict would bring.
	lone bool
}

// deliveries holds each delivery that has begun in one of three lists, oldest first.
type deliveries struct {
	// line waits for a leader and for room in the window.
	line list.List
	// parked waits for a leader, or for a pause to end. It has been sent before, or needs no room.
	parked list.List
	flying list.List

	parcels map[parcelID]*parcel
	// abandoned lists the orphans, and lingering those that may still hold places in the window. Both are oldest first.
	abandoned []parcelID
	lingering []*orphan
	window    window
	callers   callers
	shedding
	// learnedOf is the leader whose answers have shaped the window and the line.
	learnedOf ids.Device
	// heldUntil is when the leader said to come back.
	heldUntil time.Time
	// hint is nil once it has been used, until a round is confirmed.
	hint  *wire.LeaderHint
	ahead *ahead
	// appointment is when the leader said that it would take this device's backlog of queued writes.
	appointment time.Time
	// busyAt is when the leader last said that long work holds it up.
	busyAt time.Time
	// suspected says that the leader has been asked after since its last verdict.
	suspected bool
}

func (d *delivery) id(p *parcel) parcelID {
	return parcelID{d.submit.GetIncarnation(), p.tx.GetSequence()}
}

// moveTo puts a delivery at the back of a list, or in none.
func (d *delivery) moveTo(l *list.List) {
	if d.list != nil {
		d.list.Remove(d.place)
	}
	if d.list, d.place = l, nil; l != nil {
		d.place = l.PushBack(d)
	}
}

// firstPending returns nil once the delivery has nothing left to do.
func (d *delivery) firstPending() *parcel {
	for i := range d.parcels {
		if p := &d.parcels[i]; p.pending() {
			return p
		}
	}
	return nil
}

// prepare makes a delivery whose transactions can be collected at any time, even before it begins.
func (m *machine) prepare(submit *wire.Submit) *delivery {
	d := &delivery{submit: submit, parcels: make([]parcel, len(submit.GetTransactions()))}
	for i, tx := range submit.GetTransactions() {
		p := &d.parcels[i]
		p.tx, p.delivery = tx, d
		if earlier := m.parcels[d.id(p)]; earlier != nil && tx.GetCancel() && earlier.orphan != nil {
			p.original = earlier
		}
		m.parcels[d.id(p)] = p
	}
	return d
}

// begin starts a delivery. The deadline is zero if its caller has none.
func (m *machine) begin(now time.Time, d *delivery, deadline time.Time) {
	d.began, d.deadline, d.aliveAt = now, deadline, now
	first := d.firstPending()
	switch {
	case first == nil:
		m.end(now, d, nil)
		return
	case d.submit.GetOrdered() || d.submit.GetChain() || !needsRoom(first.tx):
		// The outbox and chains send one message at a time anyway.
		d.moveTo(&m.parked)
	case now.Before(m.turnedAwayUntil) && !outlastsCrowd(now, deadline):
		m.end(now, d, m.errCrowded(now))
		return
	default:
		d.moveTo(&m.line)
		m.window.steadiness.offered(now)
		m.callers.arrive(now, m.line.Len()+m.window.used, now.Sub(m.window.movedAt) > freshFor)
	}
	m.expectWrite(now)
	m.due(now, m.searchEnds(now))
}

// needsRoom reports whether a transaction waits for the window. An admin must be able to act on an overload,
// and a large transaction has a lane of its own, where it yields to the small ones.
func needsRoom(tx *wire.Transaction) bool {
	return !tx.RunsNothing() && tx.GetOp() == nil && wire.LaneFor(len(tx.GetProgram())) == link.Urgent
}

func (m *machine) end(now time.Time, d *delivery, err error) {
	if d.inWindow {
		d.inWindow = false
		m.window.free(now)
	}
	d.moveTo(nil)
	m.finish(&d.request, err)
}

// dispatch sends what may leave, and refuses what has waited too long for room.
func (m *machine) dispatch(now time.Time) {
	if leader := m.route.leader; leader != m.learnedOf && !leader.IsZero() {
		m.learnedOf = leader
		m.forgetQueue(now)
	}
	largeWaits := false
	each(&m.parked, func(d *delivery) {
		readyAt := task.Later(d.notBefore, m.spareCancellations(d))
		switch {
		case d.firstPending() == nil:
			m.end(now, d, nil)
		case now.Before(readyAt):
			m.wakeBy(readyAt)
		case !m.proven(now, d.began):
		case d.largeBytes() > 0 && (largeWaits || !m.hasRoomFor(d)):
			largeWaits, d.aliveAt = true, now
		default:
			m.send(now, d)
		}
	})
	for m.line.Len() > 0 && m.proven(now, deliveryAt(m.line.Front()).began) {
		m.expireOrphans(now)
		d := deliveryAt(m.line.Front())
		m.window.drain(now, m.clocks.ticks.msAt(now), m.stands(now) || m.line.Len() >= freeBurst)
		room, next := m.window.room(now)
		m.noteWait(now, d)
		if m.isOfFixedNumber(now, d) {
			room = max(room, fixedWindow-m.window.used)
		}
		if now.Before(m.heldUntil) {
			room, next = 0, m.heldUntil
		}
		chosen := m.nextInLine(now)
		switch {
		case (m.line.Len() > room || chosen != d) && m.shed(now, d):
		case room <= 0:
			m.wakeBy(next)
			return
		case chosen == nil:
			return
		default:
			chosen.inWindow = true
			m.window.take(now)
			m.send(now, chosen)
		}
	}
}

// pack makes a copy of the transactions that have no verdict yet, and returns the size of their programs too.
func (m *machine) pack(d *delivery) (out *wire.Submit, size int) {
	s := d.submit
	out = &wire.Submit{
		Incarnation: s.GetIncarnation(), Floor: s.GetFloor(), Ordered: s.GetOrdered(), Chain: s.GetChain(), Backlog: s.GetBacklog(),
		JoinedAt: cmp.Or(s.GetJoinedAt(), m.joinedAt()), DeadlineMs: m.clocks.deadlineMs(d.deadline), Followed: s.GetFollowed(),
	}
	if out.GetDeadlineMs() != 0 {
		out.DeadlineTerm = m.route.term
	}
	if slices.Contains(m.retired, s.GetIncarnation()) {
		out.Floor = 0
	}
	for i := range d.parcels {
		if p := &d.parcels[i]; p.pending() {
			out.Transactions = append(out.Transactions, p.tx)
			size += len(p.tx.GetProgram())
		}
	}
	return out, size
}

// depart notes that a delivery is with the leader, or on its way there.
func (m *machine) depart(now time.Time, d *delivery, lane link.Lane) {
	for i := range d.parcels {
		if p := &d.parcels[i]; p.pending() {
			p.copies, p.refusal = p.copies+1, nil
		}
	}
	if d.sends++; d.sends == 1 {
		d.aliveAt, m.departed = now, append(m.departed, d)
	}
	d.sentTo, d.sentAt, d.lane = m.route.leader, now, lane
	d.moveTo(&m.flying)
	m.startWatch(now, d)
}

func (m *machine) send(now time.Time, d *delivery) {
	if m.arrivedAhead(now, d) {
		return
	}
	out, size := m.pack(d)
	m.depart(now, d, wire.LaneFor(size))
	// A large transaction has no line to go back to, so a refusal for its wait would be final. largeWindow bounds those.
	out.Patient = now.Sub(d.began) >= patientAfter || m.isOfFixedNumber(now, d) || d.largeBytes() > 0 && m.mayBePatient(now, d)
	out.Flooded = m.stands(now)
	out.EarlyFrom = m.earlyFrom(now, d)
	message := Message{To: d.sentTo, Lane: d.lane, Deadline: d.deadline, Envelope: &wire.Envelope{Body: &wire.Envelope_Submit{Submit: out}}}
	if out.GetOrdered() && d.lane == link.Steady {
		message.held = m.answers[d.sentTo].GetUpload()
	}
	m.messages = append(m.messages, message)
}

// verdicts takes the leader's answers.
func (m *machine) verdicts(now time.Time, from ids.Device, list *wire.Verdicts) {
	if from != m.route.leader && !council.Has(m.council, from) || m.holdsBack(from, list) || m.awaitsMajority(now, from, list) {
		return
	}
	if hold := time.Duration(list.GetHoldMs()) * time.Millisecond; hold > 0 {
		m.appointment = now.Add(min(hold, MaxHold))
	}
	if list.GetBusy() {
		m.busyAt = now
	}
	if list.GetFlooded() {
		m.callers.othersFloodedAt = now
	}
	var touched []*delivery
	for _, v := range list.GetVerdicts() {
		p := m.parcels[parcelID{v.GetIncarnation(), v.GetSequence()}]
		if p != nil && p.tx.GetCancel() && !v.GetCancel() {
			p = p.original
		}
		// The refusal of a cancellation says nothing of the transaction itself, whose copies may yet commit.
		if p == nil || p.Verdict != nil || p.isUnsent() || v.GetCancel() && v.GetRefused() && !p.tx.GetCancel() {
			continue
		}
		m.note(now, from, p, v, list)
		if d := p.delivery; d != nil && (len(touched) == 0 || touched[len(touched)-1] != d) {
			touched = append(touched, d)
		}
	}
	// Verdicts that nobody awaits may be very late, and don't show that the leader is still there.
	if from == m.route.leader && len(touched) > 0 {
		m.clocks.read(now, list.GetTimeMs(), list.GetClockMs())
		if list.GetIndex() != 0 {
			m.prove(touched[0].began, now)
			m.progressAt, m.doubt, m.insist, m.suspected = now, 0, false, false
		}
	}
	if list.GetNotLeading() || slices.ContainsFunc(list.GetVerdicts(), refusedForNoQuorum) && len(touched) > 0 {
		m.deposed(from)
	}
	for _, d := range touched {
		if list.GetUnwitnessed() && from == d.sentTo { // the voter has spent the search itself
			d.refusals, d.refusedAt = d.refusals+1, time.Time{}
		}
		m.proceed(now, d)
	}
}

func refusedForNoQuorum(v *wire.Verdict) bool {
	return v.GetRefused() && v.GetFailure().Is(failure.NoQuorum)
}

// note records one answer on a transaction.
func (m *machine) note(now time.Time, from ids.Device, p *parcel, v *wire.Verdict, list *wire.Verdicts) {
	d := p.delivery
	said := wait{queue: time.Duration(v.GetQueuedMs()) * time.Millisecond, commit: time.Duration(list.GetCommitMs()) * time.Millisecond}
	current := d != nil && d.list == &m.flying && from == d.sentTo
	if p.orphan != nil && !p.sentAt.IsZero() && !v.GetMissing() {
		m.release(now, p.orphan)
		m.window.answered(now, p.sentAt, said)
	}
	switch {
	case v.GetMissing():
		if current {
			d.moveTo(&m.parked)
		}
	case v.GetRefused():
		if p.copies--; current || p.copies == 0 {
			p.refusal = v.GetFailure()
		}
		if wait := time.Duration(v.GetFailure().GetRetryAfterMs()) * time.Millisecond; wait > 0 && current {
			m.heldUntil = task.Later(m.heldUntil, now.Add(min(wait, freshFor)))
			if m.window.overloaded(now, d.sentAt); wait >= timing.StayAway {
				m.turnAway(now)
			}
		} else if current && v.GetFailure().Is(failure.Overloaded) && d.inWindow && now.Sub(d.sentAt) > m.window.trip()+m.window.tolerance(now) {
			m.window.answered(now, d.sentAt, said) // it expired in a queue
		}
	default:
		p.Verdict, p.Index = v, list.GetIndex()
		if current && d.inWindow {
			m.callers.verdicts = min(m.callers.verdicts+1, fixedAfter)
		}
		// The wait for a copy that was sent again, behind long work or for many bytes says nothing of queues.
		if current && d.inWindow && d.sends == d.returns+1 && d.sentAt.After(m.busyAt) && wire.LaneFor(len(v.GetResults())) == link.Urgent {
			m.window.answered(now, d.sentAt, said)
		}
	}
}

// proceed ends a delivery that has all its verdicts or has been refused for good, and parks one that needs another try.
func (m *machine) proceed(now time.Time, d *delivery) {
	p := d.firstPending()
	switch {
	case d.list == nil:
	case p == nil:
		m.end(now, d, nil)
	case p.refusal == nil:
	case p.copies <= 0 && m.mayReturn(now, d, p.refusal):
		p.refusal = nil
		m.returnToLine(now, d)
	case p.copies <= 0 && !p.refusal.Is(failure.NoQuorum), d.refusals > 0 && now.Sub(d.refusedAt) > timing.Search:
		m.end(now, d, m.withRetryAfter(failure.From(p.refusal.Err())))
	case d.list == &m.flying:
		// Another voter may lead, or an earlier copy is in doubt, which only a verdict can settle.
		if d.refusals++; d.refusals == 1 {
			d.refusedAt = now
		}
		d.notBefore = task.Later(now.Add(task.Backoff(d.refusals, minRoundGap, freshFor/2)), m.heldUntil)
		d.moveTo(&m.parked)
	}
}

// giveUp ends a delivery whose caller has gone. What it has sent is still in the queues, so it keeps its place in the window.
func (m *machine) giveUp(now time.Time, d *delivery, cause error) {
	if (d.inWindow || d.list == &m.line) && now.Sub(d.began) >= timing.BurstWait {
		m.hungUp++
		m.callers.lose(now)
	}
	if d.inWindow && d.list == &m.flying {
		d.inWindow, d.orphan = false, &orphan{sentAt: d.sentAt, holdsPlace: true}
		m.lingering = append(m.lingering, d.orphan)
		m.expireOrphans(now)
	}
	if d.sends == 0 && d.list != nil {
		cause = m.explainGivingUp(now, cause)
	}
	m.end(now, d, cause)
}

// collect returns what has become of a transaction, which is not sent again.
func (m *machine) collect(now time.Time, d *delivery, i int) Answer {
	p := &d.parcels[i]
	p.delivery, p.InDoubt = nil, p.Verdict == nil && p.copies > 0
	p.InDoubt = p.InDoubt || p.Verdict == nil && p.replayable
	delete(m.parcels, d.id(p))
	switch {
	case p.InDoubt && !d.submit.GetOrdered() && !p.tx.RunsNothing():
		o := cmp.Or(d.orphan, new(orphan))
		o.abandonedAt = now
		m.abandon(now, d.id(p), &parcel{copies: p.copies, orphan: o})
	case p.original != nil && p.Verdict == nil:
		m.abandon(now, d.id(p), p.original) // for the outbox's next try
	case d.orphan != nil:
		m.release(now, d.orphan) // its answer came just in time
	}
	m.proceed(now, d)
	return p.Answer
}
