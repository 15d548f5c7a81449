package session

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

// sentPacket is a packet that wants an acknowledgement and has had none.
type sentPacket struct {
	number uint32
	// flight is the bytes in flight once it had left, as far as the window allowed them.
	size, flight int32
	// unhurried says that its acknowledgement may be seconds late, and awaitsAnswer that it may be a little.
	unhurried, awaitsAnswer bool
	// behindLive is how long it should have waited behind the device's other live packets.
	behindLive time.Duration
	at         time.Time
	chunks     []*chunk
	// floors are the lanes whose floors it carried.
	floors []*outLane
}

// timedFrom is when the usual wait for its acknowledgement starts.
func (p *sentPacket) timedFrom() time.Time {
	if p.awaitsAnswer {
		return p.at.Add(timing.AnswerAckDelay - timing.AckDelay)
	}
	return p.at
}

func (p *sentPacket) lose() {
	for _, c := range p.chunks {
		c.lose()
	}
	for _, l := range p.floors {
		l.floorOwed, l.floorDue = true, true
	}
}

// roundTrip is the estimator of RFC 9002, section 5.
type roundTrip struct {
	smoothed, variation, latest, least time.Duration
	measured                           bool
}

func (t *roundTrip) add(sample time.Duration) {
	t.latest, t.least = sample, min(cmp.Or(t.least, sample), sample)
	if !t.measured {
		// The RFC starts the variation at a half. That would make a woken phone wait three round trips for a lost packet.
		t.smoothed, t.variation, t.least, t.measured = sample, sample/16, sample, true
		return
	}
	t.variation += ((t.smoothed - sample).Abs() - t.variation) / 4
	t.smoothed += (sample - t.smoothed) / 8
}

// timeout is how long an acknowledgement may take.
func (t *roundTrip) timeout() time.Duration {
	if t.smoothed == 0 {
		return timing.FirstResend
	}
	return t.smoothed + max(4*t.variation, 5*timing.Granularity) + timing.AckDelay
}

// sender tracks one channel's packets in flight, and finds those that were lost.
type sender struct {
	channel Channel
	next    uint32
	flying  []sentPacket // oldest first
	bytes   int
	trip    roundTrip
	stalls  link.StallFilter
	window  window
	// meter, unless nil, is told of each round trip and each packet's fate.
	meter *link.Meter
	// budget, unless nil, is the device's. A bulk flow has been granted so many bytes of it, from grantedAt on.
	budget    *Budget
	granted   int
	grantedAt time.Time
	witness   witness
	// quorum is set for live traffic between storage devices, which keeps a larger window and backs off more slowly.
	// There are few such flows, and on a flooded link every commit waits on them.
	quorum bool
	// ackedTo and sampledTo are one more than the highest number acknowledged, and the highest that was timed.
	ackedTo, sampledTo uint32
	// lastLost is one more than the latest number that was taken for lost. Each time that such a packet has arrived after
	// all, reordering allows an eighth of a round trip more, as RACK does (RFC 8985).
	lastLost   uint32
	reordering int
	// lostAt is when a packet was last found lost, and needlessAt when a resend last proved to have arrived beside its original.
	lostAt, needlessAt time.Time
	// reroutedAt is the first number that was sent by the present path.
	reroutedAt uint32

	// timerFrom is the latest acknowledgement or timeout, and timeouts counts those since an acknowledgement.
	timerFrom time.Time
	timeouts  int
	// probing lets one packet pass the window, after a timeout.
	probing  bool
	probedAt time.Time
	// spare is how many more may pass it, at the usual pace.
	spare int
	// resuming is set after a pause. The first packet then finds the shortest queue, and must be timed.
	resuming bool
	// unasked is how many bytes have left since an immediate acknowledgement was asked for.
	unasked    int
	pacedUntil time.Time
}

func newSender(c Channel, guess roundTrip) *sender {
	return &sender{channel: c, trip: guess, window: newWindow(c)}
}

// maySend reports whether the window and the pace allow a packet now.
func (s *sender) maySend(now time.Time) bool {
	if s.probing {
		return true
	}
	if s.window.floor = 0; s.quorum {
		s.window.floor = quorumWindow
		s.window.resize(max(s.window.size, quorumWindow))
	}
	if s.bytes >= s.window.size && s.spare == 0 {
		return false
	}
	trip, lossy := s.trip.smoothed, s.window.isLossy()
	// The round trip may be from before a queue filled. Resends that leave together would have one chance between them.
	if s.quorum && s.timeouts > 1 && !lossy {
		trip, lossy = s.trip.timeout(), true
	}
	s.pacedUntil = s.window.paceUntil(now, trip, lossy)
	if s.window.isPaused(now) {
		s.resuming = true
	}
	if s.pacedUntil.IsZero() && s.channel == Bulk && s.budget != nil {
		s.pacedUntil = s.awaitGrant(now)
	}
	return s.pacedUntil.IsZero()
}

// awaitGrant returns the zero time if the budget lets a packet of bulk leave now, and otherwise when it will.
func (s *sender) awaitGrant(now time.Time) time.Time {
	if s.granted <= 0 {
		bytes, from := s.budget.grant(now)
		s.granted, s.grantedAt = s.granted+bytes, from
	}
	if s.grantedAt.After(now) {
		return s.grantedAt
	}
	return time.Time{}
}

// isPressing reports whether a quorum's flow has lately lost packets. It then has every packet acknowledged at once,
// and sends one again after half a round trip without waiting to learn if that too was lost.
func (s *sender) isPressing() bool { return s.quorum && s.window.isLossy() && s.trip.measured }

// isOnlyLate reports whether the latest timeouts were all of a peer that was slow to answer. A quorum then doesn't take
// the next for a full queue, or it would send a busy host everything twice.
func (s *sender) isOnlyLate(now time.Time) bool {
	return now.Sub(s.needlessAt) < timing.LossMemory && now.Sub(s.lostAt) > timing.LoadMemory
}

// ackFlags asks for an acknowledgement at once if waiting for it could leave the window full.
func (s *sender) ackFlags() Flags {
	if s.probing || s.resuming || s.isPressing() || 2*s.bytes >= s.window.size && 4*s.unasked >= s.window.size {
		s.unasked, s.resuming = 0, false
		return wantsAck | wantsAckNow
	}
	return wantsAck
}

func (s *sender) sent(p sentPacket) {
	s.bytes += int(p.size)
	p.flight = int32(min(s.bytes, s.window.size))
	if s.budget != nil && s.channel != Bulk {
		p.behindLive = s.budget.queueLive(p.at, int(p.size))
	}
	s.flying = append(s.flying, p)
	s.unasked += int(p.size)
	s.probing, s.spare = false, max(s.spare-1, 0)
	s.window.sent(int(p.size))
	if s.budget != nil {
		s.granted = max(s.granted-int(p.size), -MaxPacket)
		s.budget.sent(p.at, int(p.size), s.channel == Bulk)
	}
}

// acknowledge reports whether the acknowledgement had any news.
func (s *sender) acknowledge(now time.Time, a *ack) bool {
	highest := a.spans[0].high
	if s.lastLost > 0 && a.covers(s.lastLost-1) {
		s.lastLost, s.reordering = 0, min(s.reordering+1, 7)
	}
	if highest >= s.next || highest < s.ackedTo && (len(s.flying) == 0 || highest < s.flying[0].number) {
		return false
	}
	s.ackedTo = max(s.ackedTo, highest+1)
	end := 0
	for end < len(s.flying) && s.flying[end].number <= highest {
		end++
	}
	// Going backwards, the packets that stay close up behind those that the acknowledgement doesn't reach.
	keptFrom, acked, newest := end, 0, sample{}
	for i := end - 1; i >= 0; i-- {
		p := s.flying[i]
		if !a.covers(p.number) {
			keptFrom--
			s.flying[keptFrom] = p
			continue
		}
		if p.number >= s.sampledTo {
			s.sampledTo, newest = p.number+1, sample{p.at, a.tripOf(now.Sub(p.at)), int(p.flight), int(p.size) > fullPacket, p.behindLive}
		}
		acked += int(p.size)
		for _, c := range p.chunks {
			if c.acked {
				s.needlessAt = now
			}
			c.acknowledge()
		}
	}
	s.flying, s.bytes = dropFront(s.flying, keptFrom), s.bytes-acked
	// If a full queue has taken all of each burst but its start, no packet has been overtaken yet to show the loss.
	if s.quorum && s.isOnlyLate(now) {
		s.window.lossyRounds = 0
	} else if s.quorum && s.timeouts > 1 && len(s.flying) > 0 {
		s.window.lossyRounds = lossMemory
	}
	s.timerFrom, s.timeouts, s.spare = now, 0, 0
	if newest.trip > 0 {
		s.time(now, newest.trip)
	}
	if s.meter != nil && newest.trip > 0 {
		s.meter.Count(now, keptFrom, 0)
	}
	s.findLosses(now)
	s.window.count(keptFrom, 0)
	if newest.trip > 0 {
		s.window.measured(now, newest)
	}
	if s.channel != Bulk && len(s.flying) == 0 {
		s.window.pauseAt = time.Time{} // it keeps no queue now, and its next message shouldn't wait
	}
	if s.budget != nil && newest.trip > 0 && s.window.base.isProven() {
		s.budget.measured(now, newest, newest.trip-s.window.base.trip(), &s.witness)
	}
	return true
}

// time takes a round trip that has just ended. A stall says nothing of when to resend, but the meter has every round trip:
// callers take their patience from it, and on a very slow link they must from the first.
func (s *sender) time(now time.Time, trip time.Duration) {
	if s.stalls.Believes(now, trip, s.trip.smoothed) {
		s.trip.add(trip)
	}
	if s.meter != nil {
		s.meter.Time(now, trip)
	}
}

// tripOf takes the time for which the peer held an acknowledgement off a packet's wait. That may be seconds, by a clock
// that runs a little fast, so a thousandth of it stays. A result of zero or less shows that the peer overstated it.
func (a *ack) tripOf(wait time.Duration) time.Duration {
	return max(wait, time.Microsecond) - a.held + a.held/1000
}

// lossTime is when the oldest packet counts as lost, if a later one has been acknowledged.
func (s *sender) lossTime() (at time.Time, overtaken bool) {
	if len(s.flying) == 0 || s.flying[0].number >= s.ackedTo {
		return time.Time{}, false
	}
	return s.flying[0].at.Add(max(s.trip.smoothed, s.trip.latest)*time.Duration(9+s.reordering)/8 + timing.Granularity), true
}

func (s *sender) findLosses(now time.Time) {
	for at, overtaken := s.lossTime(); overtaken && !now.Before(at); at, overtaken = s.lossTime() {
		s.flying[0].lose()
		s.bytes -= int(s.flying[0].size)
		if s.flying[0].number >= s.reroutedAt {
			s.window.count(0, 1)
			s.lastLost, s.lostAt = s.flying[0].number+1, now
			if s.meter != nil {
				s.meter.Count(now, 0, 1)
			}
		}
		s.flying = dropFront(s.flying, 1)
	}
}

func (s *sender) oldestHurried() *sentPacket {
	for i := range s.flying {
		if !s.flying[i].unhurried {
			return &s.flying[i]
		}
	}
	return nil
}

// hurry is called when a packet has come that would have carried any acknowledgement that the peer owed.
func (s *sender) hurry(now time.Time) {
	if len(s.flying) > 0 && now.Sub(s.flying[0].at) > s.trip.timeout() {
		s.flying[0].unhurried = false
	}
}

// deadline is the next loss or timeout. A timeout runs from the oldest packet, not the newest as in the RFC, or a
// trickle of small messages into a dead path would put it off for ever.
func (s *sender) deadline() time.Time {
	if at, overtaken := s.lossTime(); overtaken || len(s.flying) == 0 {
		return at
	}
	from, wait := s.flying[0].at.Add(timing.UnhurriedAckDelay), s.trip.timeout()
	if p := s.oldestHurried(); p != nil {
		from = timing.Earlier(from, p.timedFrom())
	}
	if s.timerFrom.After(from) {
		from = s.timerFrom
	}
	// A window of less than a packet spaces out resends too.
	wait = max(wait, min(s.trip.smoothed*time.Duration(MaxPacket)/time.Duration(s.window.size), timing.MaxResendGap))
	doublings := s.timeouts
	if s.quorum {
		doublings /= 8
	}
	if s.isPressing() {
		wait = s.trip.smoothed/2 + 5*timing.Granularity
	}
	return from.Add(max(wait, min(wait<<min(doublings, 8), timing.MaxResendGap)))
}

func (s *sender) expire(now time.Time) (timedOut bool) {
	s.findLosses(now)
	if at := s.deadline(); at.IsZero() || now.Before(at) {
		return false
	}
	s.timerFrom = now
	// Until a path has been measured, a timeout may only mean that it is long.
	s.timeouts++
	if (s.timeouts >= 2 && s.trip.measured) || s.timeouts >= 5 {
		s.window.collapse()
	}
	return true
}

// restart forgets the path. If packets were in flight on it, the fault may lie in a link that the new one shares.
func (s *sender) restart(now time.Time) {
	fresh := newWindow(s.channel)
	if len(s.flying) > 0 {
		fresh.size = min(fresh.size, max(s.window.size, channelLimits[s.channel].minWindow))
	}
	s.reordering, s.trip.measured = 0, false // it is only a guess from now on
	s.window, s.timerFrom, s.timeouts, s.sampledTo, s.reroutedAt = fresh, now, 0, s.next, s.next
}

func (s *sender) abandon() {
	for _, p := range s.flying {
		for _, l := range p.floors {
			l.floorOwed = true
		}
	}
	s.flying, s.bytes, s.probing, s.pacedUntil = nil, 0, false, time.Time{}
}
