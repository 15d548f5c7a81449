package session

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

var (
	callerKey = noisekey.New(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, 32)))
	calleeKey = noisekey.New(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, 32)))
	unlimited = Limits{Message: link.MaxMessage, Window: LaneWindow}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// end is one side of a session, with what it has been given.
type end struct {
	*Session
	queue   Queue
	limits  Limits
	flags   Flags
	got     []link.Message
	packets int
	lastDue time.Time
	free    time.Time // when its link has sent all that it holds
}

type flying struct {
	due    time.Time
	to     *end
	packet []byte
}

// path joins two ends on a clock of its own.
type path struct {
	now    time.Time
	a, b   *end
	random *rand.Rand
	flying []flying

	delay, jitter   time.Duration
	loss, duplicate float64
	steadyLoss      float64 // as at a relay that drops feeds
	rate            int     // bytes a second, behind a queue of 100 ms
	longestQueue    time.Duration
	// inOrder keeps a packet from overtaking when the delay falls.
	inOrder bool
	// broken says that some packet has had [Arrival.Broken].
	broken bool
}

func connect(seed uint64) *path { return connectAt(seed, level.Latest, level.Latest) }

func connectAt(seed uint64, caller, callee level.Level) *path {
	p := &path{now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(seed, 0)), delay: 20 * time.Millisecond}
	p.a, p.b = &end{Session: New(1, 0), limits: unlimited}, &end{Session: New(2, 0), limits: unlimited}
	call := must(NewCall(callerKey, calleeKey.Device, Greeting{Index: 1, Stamp: 1, Level: caller}, nil))
	p.a.Dial(p.now, call)
	h := must(Answer(calleeKey, callerKey.Device, call.packet, Greeting{Index: 2, Level: callee}, 0))
	p.b.Accept(h, new(Arrival))
	p.b.flight = flight{}
	p.now = p.now.Add(2 * p.delay)
	p.a.Connect(p.now, must(call.Finish(h.answer)))
	return p
}

func (p *path) send(from *end, m link.Message) { from.queue.Push(p.now, m, 1<<30) }

func (p *path) carry(from, to *end, packet []byte) {
	from.packets++
	wait := max(from.free.Sub(p.now), 0)
	if wait > 100*time.Millisecond {
		return
	}
	if p.rate > 0 {
		p.longestQueue = max(p.longestQueue, wait)
		wait += time.Duration(len(packet)) * time.Second / time.Duration(p.rate)
		from.free = p.now.Add(wait)
	}
	for again := p.random.Float64() >= p.loss; again; again = p.random.Float64() < p.duplicate {
		f := flying{p.now.Add(wait + p.delay + time.Duration(p.random.Float64()*float64(p.jitter))), to, slices.Clone(packet)}
		if p.inOrder && f.due.Before(from.lastDue) {
			f.due = from.lastDue
		}
		from.lastDue = f.due
		i, _ := slices.BinarySearchFunc(p.flying, f.due.Add(1), func(f flying, at time.Time) int { return f.due.Compare(at) })
		p.flying = slices.Insert(p.flying, i, f)
	}
}

// run plays for so long, or until nothing is left to happen.
func (p *path) run(length time.Duration) {
	for stop := p.now.Add(length); ; {
		var next time.Time
		for _, ends := range [][2]*end{{p.a, p.b}, {p.b, p.a}} {
			e := ends[0]
			e.Expire(p.now, func(time.Duration) bool { return true })
			for {
				packet, channel := e.Next(p.now, make([]byte, 0, MaxPacket), &e.queue, e.flags)
				if packet == nil {
					break
				} else if len(packet) > MaxPacket {
					panic("a packet is too large")
				}
				if channel != Steady || p.steadyLoss == 0 || p.random.Float64() >= p.steadyLoss {
					p.carry(e, ends[1], packet)
				}
			}
			next = timing.Earlier(next, e.Deadline())
		}
		if len(p.flying) > 0 {
			next = timing.Earlier(next, p.flying[0].due)
		}
		if next.IsZero() || next.After(stop) {
			p.now = stop
			return
		}
		for p.now = next; len(p.flying) > 0 && !p.flying[0].due.After(p.now); p.flying = p.flying[1:] {
			f := p.flying[0]
			a := Arrival{Limits: f.to.limits}
			f.to.Open(p.now, f.packet, &a)
			f.to.got, p.broken = append(f.to.got, a.Messages...), p.broken || a.Broken
		}
	}
}

func numbered(n, size int) []byte {
	data := binary.BigEndian.AppendUint32(nil, uint32(n))
	for len(data) < size {
		data = append(data, byte(n+len(data)))
	}
	return data
}

func TestEachMessageArrivesWholeAndAtMostOnceWhateverThePathDoes(t *testing.T) {
	t.Run("salted", func(t *testing.T) { crossWildPaths(t, level.Latest) })
	t.Run("with an earlier level", func(t *testing.T) { crossWildPaths(t, level.Ledger-1) })
}

func crossWildPaths(t *testing.T, callee level.Level) {
	for seed := range uint64(150) {
		p := connectAt(seed, level.Latest, callee)
		r := p.random
		p.loss, p.duplicate, p.jitter = r.Float64()*0.3, r.Float64()*0.3, time.Duration(r.IntN(80))*time.Millisecond
		var sent []link.Message
		mayBeLost := 0 // those before this one were abandoned
		for n := range 150 {
			m := link.Message{Lane: link.Lane(r.IntN(int(lanes))), Data: numbered(n, r.IntN([]int{50, 1500, 20_000}[r.IntN(3)]))}
			m.Unhurried = r.IntN(3) == 0
			if r.IntN(4) == 0 {
				m.Deadline = p.now.Add(time.Duration(r.IntN(200)) * time.Millisecond)
			}
			sent = append(sent, m)
			p.send(p.a, m)
			p.send(p.b, link.Message{Lane: m.Lane, Data: []byte("back")})
			switch r.IntN(100) {
			case 0:
				p.a.Abandon()
				mayBeLost = n
			case 1, 2:
				p.a.Rerouted(p.now, true)
			}
			p.run(time.Duration(r.IntN(30)) * time.Millisecond)
		}
		p.run(time.Hour)
		seen, last := map[int]bool{}, map[link.Lane]int{}
		for _, m := range p.b.got {
			n := int(binary.BigEndian.Uint32(m.Data))
			if seen[n] || m.Lane != sent[n].Lane || !bytes.Equal(m.Data, sent[n].Data) || (m.Lane == link.Steady || m.Lane == link.Bulk) && n < last[m.Lane] {
				t.Fatalf("seed %d: message %d was repeated, altered or out of order", seed, n)
			}
			seen[n], last[m.Lane] = true, n
		}
		for n, m := range sent {
			if !seen[n] && m.Deadline.IsZero() && n >= mayBeLost {
				t.Fatalf("seed %d: message %d was lost", seed, n)
			}
		}
		if len(p.a.got) != len(sent) || p.a.Busy() || p.b.Busy() || !p.a.Deadline().IsZero() || !p.b.Deadline().IsZero() {
			t.Fatalf("seed %d: %d of %d came back, or the session never fell quiet", seed, len(p.a.got), len(sent))
		}
	}
}

func TestAKeyReplacesAndADeadlineDropsWhatHasNotLeft(t *testing.T) {
	p := connect(1)
	p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("old"), Key: 7})
	p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("late"), Deadline: p.now})
	p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("new"), Key: 7})
	p.run(time.Second)
	p.loss = 1
	p.send(p.a, link.Message{Lane: link.Steady, Data: make([]byte, 1<<20), Deadline: p.now.Add(time.Second)})
	p.run(2 * time.Second)
	p.loss = 0
	p.send(p.a, link.Message{Lane: link.Steady, Data: []byte("after")})
	before := p.a.packets
	p.run(time.Minute)
	if len(p.b.got) != 2 || string(p.b.got[0].Data) != "new" || string(p.b.got[1].Data) != "after" || p.a.packets > before+10 {
		t.Errorf("%d messages came, in %d packets after the outage", len(p.b.got), p.a.packets-before)
	}
}

func TestASmallUrgentMessageOvertakesALostOne(t *testing.T) {
	p := connect(1)
	p.loss = 1
	p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("lost")})
	p.run(time.Millisecond)
	p.loss = 0
	p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("next")})
	if p.run(p.delay); len(p.b.got) != 1 {
		t.Fatal("it waited")
	}
	if p.run(4 * p.delay); len(p.b.got) != 2 {
		t.Error("the gap did not bring the lost one within a round trip")
	}
}

func TestUnhurriedMessagesAreSeldomAcknowledgedAndALostOneComesOnceThePeerSpeaks(t *testing.T) {
	const messages = 60
	p := connect(1)
	for range messages {
		p.send(p.a, link.Message{Lane: link.Steady, Data: []byte("entry"), Unhurried: true})
		p.run(time.Second)
	}
	if p.run(time.Minute); len(p.b.got) != messages || p.a.packets > messages+1 || p.b.packets > messages/5 {
		t.Errorf("%d messages took %d packets and %d acknowledgements", len(p.b.got), p.a.packets, p.b.packets)
	}
	p.loss = 1
	p.send(p.a, link.Message{Lane: link.Steady, Unhurried: true})
	p.run(time.Second)
	p.loss = 0
	p.send(p.b, link.Message{Lane: link.Early})
	if p.run(2 * p.delay); len(p.b.got) != messages+1 {
		t.Error("the lost message did not come within a round trip")
	}
}

func TestSpeedOnLossyAndCappedLinks(t *testing.T) {
	for name, c := range map[string]struct {
		delay, queue time.Duration
		loss         float64
		rate, least  int
		jitter       time.Duration
	}{
		"mobile":       {55 * time.Millisecond, 100 * time.Millisecond, 0.01, 6e6, 3e6, 0},
		"capped":       {30 * time.Millisecond, 25 * time.Millisecond, 0, 12e6, 10e6, 0},
		"narrow":       {30 * time.Millisecond, 50 * time.Millisecond, 0, 125e3, 100e3, 0},
		"jittery":      {30 * time.Millisecond, 100 * time.Millisecond, 0, 6e6, 3e6, 20 * time.Millisecond},
		"far and fast": {100 * time.Millisecond, 50 * time.Millisecond, 0, 12e6, 9e6, 0},
	} {
		const seconds, piece = 5, 32 << 10
		p := connect(1)
		p.delay, p.loss, p.rate, p.jitter = c.delay, c.loss, c.rate, c.jitter
		data := make([]byte, piece)
		for range 3 * seconds * c.rate / piece {
			p.send(p.a, link.Message{Lane: link.Bulk, Data: data})
		}
		p.run(5 * time.Second)
		p.b.got, p.longestQueue = nil, 0
		p.run(seconds * time.Second)
		speed := len(p.b.got) * piece / seconds
		if t.Logf("%s: %d bytes a second, behind a queue of at most %v", name, speed, p.longestQueue); speed < c.least || p.longestQueue > c.queue {
			t.Fail()
		}
	}
}

func TestAPeerCannotMakeASessionHoldMoreThanItsLimits(t *testing.T) {
	p := connect(1)
	p.b.limits = Limits{Message: 10_000, Window: 4}
	p.loss = 0.2
	p.send(p.a, link.Message{Lane: link.Steady, Data: make([]byte, 10_001)})
	p.send(p.a, link.Message{Lane: link.Steady, Data: make([]byte, 10_000)})
	for range 1000 {
		if p.run(10 * time.Millisecond); len(p.b.in[link.Steady].ahead) >= 4 {
			t.Fatal("it kept too many chunks")
		}
	}
	if len(p.b.got) != 1 || len(p.b.got[0].Data) != 10_000 {
		t.Errorf("%d messages came", len(p.b.got))
	}
}

func TestNobodyCanLieAboutEitherEndOfAHandshake(t *testing.T) {
	other := noisekey.New(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{3}, 32)))
	call := must(NewCall(callerKey, calleeKey.Device, Greeting{Index: 1, Stamp: 5}, nil))
	if _, err := Answer(calleeKey, other.Device, call.packet, Greeting{}, 0); err == nil {
		t.Error("a call was taken for another device's")
	}
	if _, err := Answer(other, callerKey.Device, call.packet, Greeting{}, 0); err == nil {
		t.Error("another device read the call")
	}
	answer := must(Answer(calleeKey, callerKey.Device, call.packet, Greeting{}, 0)).answer
	for i := answerHeader; i < len(answer); i++ {
		altered := slices.Clone(answer)
		altered[i] ^= 1
		if _, err := call.Finish(altered); err == nil {
			t.Fatalf("byte %d of the answer was altered unnoticed", i)
		}
	}
	if _, err := call.Finish(answer); err != nil {
		t.Error("a forged answer spoiled the real one")
	}
}

func TestAReplayedCallDeliversNothingButEarlyMessagesAndThoseOnlyIfFresh(t *testing.T) {
	var q Queue
	now := time.Now()
	q.Push(now, link.Message{Lane: link.Early, Data: []byte("early")}, 1000)
	q.Push(now, link.Message{Lane: link.Urgent, Data: []byte("urgent")}, 1000)
	frames := New(1, 0).FirstFrames(now, &q)
	smuggled := chunk{message: &outgoing{Message: link.Message{Lane: link.Urgent, Data: []byte{1}}}, data: []byte{1}, first: true}
	call := must(NewCall(callerKey, calleeKey.Device, Greeting{Stamp: 5}, smuggled.append(frames)))
	for newest, want := range map[uint64]int{4: 1, 5: 0} {
		a := Arrival{Limits: unlimited}
		if New(2, 0).Accept(must(Answer(calleeKey, callerKey.Device, call.packet, Greeting{}, newest)), &a); len(a.Messages) != want {
			t.Errorf("after stamp %d, a call with stamp 5 delivered %d messages", newest, len(a.Messages))
		}
	}
}

func TestAFeedThatIsBeingDroppedCostsPaymentsNoAcknowledgements(t *testing.T) {
	p := connect(1)
	p.steadyLoss, p.delay = 0.3, 2*time.Millisecond
	p.send(p.b, link.Message{Lane: link.Steady, Data: make([]byte, 16<<20)})
	p.run(time.Second)
	for n := range 100 {
		p.send(p.a, link.Message{Lane: link.Urgent, Data: numbered(n, 400)})
		if p.run(2*p.delay + timing.AckDelay + timing.Granularity); p.a.Delivering(link.Urgent) {
			t.Fatalf("payment %d has not been acknowledged", n)
		}
	}
	if len(p.a.got) > 0 {
		t.Error("the feed ended before the payments did")
	}
}

// converse has a ask at random times and b reply at once, and returns the longest wait and how many replies came.
func (p *path) converse(questions int, meanGap time.Duration) (longest time.Duration, replies int) {
	const step = time.Millisecond
	for idle := time.Duration(0); idle < 2*timing.UnhurriedAckDelay; idle += step {
		if questions > 0 && p.random.Float64() < float64(step)/float64(meanGap) {
			p.send(p.a, link.Message{Lane: link.Urgent, Data: binary.BigEndian.AppendUint64(nil, uint64(p.now.UnixNano()))})
			questions, idle = questions-1, 0
		}
		p.run(step)
		for _, m := range p.b.got {
			p.send(p.b, link.Message{Lane: link.Urgent, Data: m.Data, Reply: true})
		}
		for _, m := range p.a.got {
			longest, replies = max(longest, p.now.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(m.Data))))), replies+1
		}
		p.a.got, p.b.got = nil, nil
	}
	return longest, replies
}

func TestRepliesDrawNoAcknowledgementOfTheirOwnAndLostOnesComeSoon(t *testing.T) {
	const questions = 1000
	p := connect(1)
	if p.converse(questions, 500*time.Millisecond); p.a.packets > questions*5/4 || p.b.packets > questions || p.b.TakeResent() > 0 {
		t.Errorf("%d questions took %d packets, and their replies %d", questions, p.a.packets, p.b.packets)
	}
	for _, gap := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 500 * time.Millisecond} {
		p = connect(2)
		p.loss = 0.1
		if longest, replies := p.converse(questions, gap); replies != questions || longest > timing.UnhurriedAckDelay/2 {
			t.Errorf("with a question every %v, %d replies came, and one took %v", gap, replies, longest)
		}
	}
}

func TestReplyThatFillsACollapsedWindowHoldsNothingUp(t *testing.T) {
	p := connect(1)
	p.b.senders[Urgent].window.resize(leastWindow)
	p.send(p.a, link.Message{Lane: link.Urgent})
	p.run(p.delay + time.Millisecond)
	p.send(p.b, link.Message{Lane: link.Urgent, Data: make([]byte, 400), Reply: true})
	p.run(time.Millisecond)
	p.send(p.b, link.Message{Lane: link.Urgent})
	if p.run(time.Second); len(p.a.got) != 2 {
		t.Errorf("%d messages came in a second", len(p.a.got))
	}
}

func TestWindowBelowAPacketRecoversOnceTheQueueHasGone(t *testing.T) {
	for lane, limit := range map[link.Lane]time.Duration{link.Urgent: 1500 * time.Millisecond, link.Bulk: 4 * time.Second} {
		p := connect(1)
		w := &p.a.sender(Channel(lane - 1)).window
		w.size, w.starting = leastWindow, false
		for range 20 {
			p.send(p.a, link.Message{Lane: lane, Data: make([]byte, 1000)})
		}
		if p.run(limit); len(p.b.got) != 20 {
			t.Errorf("lane %d delivered %d messages in %v", lane, len(p.b.got), limit)
		}
	}
}

// On a server that is short of processor time, other traffic makes every round trip long.
func TestQuorumSpeedsUpUnderADelayThatItDoesNotCause(t *testing.T) {
	p := connect(1)
	p.a.Quorum, p.b.Quorum = true, true
	offer := func(period time.Duration) (delivered int) {
		p.b.got = nil
		for range period / (10 * time.Millisecond) {
			p.send(p.a, link.Message{Lane: link.Steady, Data: make([]byte, 2000)})
			p.run(10 * time.Millisecond)
		}
		return len(p.b.got)
	}
	offer(time.Second)
	p.delay = 300 * time.Millisecond
	offer(15 * time.Second)
	if got := offer(5 * time.Second); got < 490 {
		t.Errorf("%d messages of 500 got through", got)
	}
}

// On busy machines packets wait for a processor, in spells, whatever a transfer does.
func TestBulkOnAShortPathIsNotHeldDownByBusyMachines(t *testing.T) {
	for _, c := range []struct{ spell, meanDelay time.Duration }{{5 * time.Millisecond, 2 * time.Millisecond}, {20 * time.Millisecond, 3 * time.Millisecond}, {100 * time.Millisecond, 3 * time.Millisecond}} {
		const seconds, piece, rate = 10, 32 << 10, 10e6
		p, data := connect(1), make([]byte, piece)
		p.rate, p.inOrder = rate, true
		for range int(seconds*rate) / piece {
			p.send(p.a, link.Message{Lane: link.Bulk, Data: data})
		}
		for range seconds * time.Second / c.spell {
			p.delay = 100*time.Microsecond + time.Duration(p.random.ExpFloat64()*float64(c.meanDelay))
			p.run(c.spell)
		}
		speed := len(p.b.got) * piece / seconds
		if t.Logf("%+v: %d bytes a second", c, speed); speed < rate/2 {
			t.Fail()
		}
	}
}

func TestBulkOnALongPathIsNotHeldDownByAWanderingDelay(t *testing.T) {
	const seconds, piece, rate, spell = 20, 32 << 10, 1_000_000, 200 * time.Millisecond
	speed := func(meanDelay time.Duration) int {
		p, data := connect(1), make([]byte, piece)
		p.rate, p.inOrder = rate, true
		for range seconds * rate / piece {
			p.send(p.a, link.Message{Lane: link.Bulk, Data: data})
		}
		for range seconds * time.Second / spell {
			p.delay = 30*time.Millisecond + time.Duration(p.random.ExpFloat64()*float64(meanDelay))
			p.run(spell)
		}
		return len(p.b.got) * piece / seconds
	}
	steady, wandering := speed(0), speed(2*time.Millisecond)
	if t.Logf("%d bytes a second, and %d with a steady delay", wandering, steady); min(steady, wandering) < rate*8/10 {
		t.Fail()
	}
}

// A full queue lets only the first packet of each burst through, and no acknowledgement comes in time.
func TestAQuorumsBurstsOfResendsStartWithDifferentChunks(t *testing.T) {
	p := connect(1)
	p.a.Quorum = true
	p.send(p.a, link.Message{Lane: link.Urgent, Data: make([]byte, 5*maxFrames)})
	for bursts := 0; len(p.b.got) == 0; p.now = p.a.Deadline() {
		timedOut := p.a.Expire(p.now, func(time.Duration) bool { return true })
		if timedOut {
			bursts++
		}
		if bursts > 12 {
			t.Fatal("the message has not arrived")
		}
		for first := timedOut; ; first = false {
			packet, _ := p.a.Next(p.now, make([]byte, 0, MaxPacket), &p.a.queue, 0)
			if packet == nil {
				break
			}
			if first {
				a := Arrival{Limits: p.b.limits}
				p.b.Open(p.now, packet, &a)
				p.b.got = append(p.b.got, a.Messages...)
			}
		}
	}
}

// The queue has taken the first packet, and none since. So nothing has been overtaken, and nothing is known to be lost.
func TestAQuorumPressesOnAfterALateAndPartialAcknowledgement(t *testing.T) {
	p := connect(1)
	p.a.Quorum = true
	p.send(p.a, link.Message{Lane: link.Urgent, Data: make([]byte, 5*maxFrames)})
	first, _ := p.a.Next(p.now, make([]byte, 0, MaxPacket), &p.a.queue, 0)
	p.flying, p.loss = []flying{{p.now.Add(time.Second), p.b, first}}, 1
	p.run(time.Second - 1)
	p.a.free, p.loss = p.now.Add(time.Hour), 0 // only the acknowledgement gets through
	p.run(100 * time.Millisecond)
	if out := p.a.senders[Urgent]; out.ackedTo == 0 || !out.isPressing() {
		t.Errorf("with %d acknowledged, it waits until %v for the rest", out.ackedTo, out.deadline().Sub(p.now))
	}
}

// A full queue has room for a packet now and then, so resends that leave at one instant have one chance between them.
func TestAQuorumSpreadsItsResendsBeforeItHasSeenALoss(t *testing.T) {
	p := connect(1)
	p.a.Quorum = true
	p.send(p.a, link.Message{Lane: link.Urgent, Data: make([]byte, 12*maxFrames)})
	p.loss = 1
	for p.a.senders[Urgent].timeouts < 3 {
		p.run(timing.Granularity)
	}
	for p.a.senders[Urgent].timeouts < 6 {
		before := p.a.packets
		if p.run(timing.Granularity); p.a.packets > before+3 { // the probe, and what two ticks earn
			t.Fatalf("%d packets left together", p.a.packets-before)
		}
	}
	if p.a.packets < 4*12 {
		t.Errorf("only %d packets left", p.a.packets)
	}
}
