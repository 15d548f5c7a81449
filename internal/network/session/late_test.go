package session

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

// A busy host stands still now and then, and loses nothing.
func TestAQuorumSoonStopsResendingToAPeerThatIsOnlyLate(t *testing.T) {
	for _, longest := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond} {
		const size, gap, messages = 600, 2 * time.Millisecond, 10_000
		p := connect(1)
		p.a.Quorum, p.b.Quorum, p.inOrder = true, true, true
		var resumes time.Time
		for range messages {
			if p.now.After(resumes) && p.random.IntN(150) == 0 {
				resumes = p.now.Add(time.Duration(p.random.Float64() * float64(longest)))
			}
			p.delay = 20*time.Millisecond + max(resumes.Sub(p.now), 0)
			p.send(p.a, link.Message{Lane: link.Steady, Data: make([]byte, size)})
			p.run(gap)
		}
		p.run(time.Minute)
		share := float64(p.a.TakeResent()) / (size * messages)
		if t.Logf("with stalls of up to %v, %.2f of the bytes were resent, and %d acknowledgements came", longest, share, p.b.packets); share > 0.02 || len(p.b.got) != messages {
			t.Fail()
		}
	}
}

func TestAMachineThatIsBehindSendsNoEcho(t *testing.T) {
	for late, want := range map[time.Duration]bool{0: true, 2 * timing.HostDelay: false} {
		p := connect(1)
		p.delay = 60 * time.Millisecond
		p.a.Rerouted(p.now, true)
		p.chat(1)
		p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("payment")})
		p.a.Next(p.now, make([]byte, 0, MaxPacket), &p.a.queue, 0)
		echo, _ := p.a.Next(p.now.Add(timing.EchoGap+late), make([]byte, 0, MaxPacket), &p.a.queue, 0)
		if echo != nil != want || !p.a.echo.due.IsZero() {
			t.Errorf("%v late, it sent %d bytes, and another is due at %v", late, len(echo), p.a.echo.due)
		}
	}
}

// A host's death must not fill the relays, just when the others need them most.
func TestAQuorumResendsLittleToAPeerThatHasDied(t *testing.T) {
	p := connect(1)
	p.a.Quorum, p.b.Quorum = true, true
	for i := range 1200 {
		if i == 200 {
			p.loss, p.a.packets = 1, 0
		}
		p.send(p.a, link.Message{Lane: link.Steady, Data: make([]byte, 400)})
		p.run(10 * time.Millisecond)
	}
	if resent := p.a.TakeResent(); resent > 150_000 {
		t.Errorf("%d bytes were resent in 10 s", resent)
	} else {
		t.Log(resent, "bytes were resent")
	}
}

func TestAStallDoesNotPutOffTheNextResend(t *testing.T) {
	for _, earlier := range []int{0, 20} { // with none, the stall is the path's first round trip
		p := connect(1)
		p.a.Rerouted(p.now, true)
		p.chat(earlier)
		usual := p.delay
		p.delay = 3 * time.Second
		p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("held up")})
		p.run(0)
		p.delay, p.loss = usual, 1 // the resends would have been held up with it
		p.run(3*time.Second - time.Millisecond)
		p.loss = 0
		p.run(time.Second)

		p.loss, p.b.got = 1, nil
		p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("lost once")})
		p.run(10 * time.Millisecond)
		p.loss = 0
		if p.run(300 * time.Millisecond); len(p.b.got) != 1 {
			t.Errorf("after %d messages and a stall, a lost one is resent only after %v", earlier, p.a.senders[Urgent].trip.timeout())
		}
	}
}

func TestAPathThatIsLongForTwoRoundTripsIsBelieved(t *testing.T) {
	p := connect(1)
	p.a.Rerouted(p.now, true)
	p.delay = 1500 * time.Millisecond
	for range 2 {
		p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("far")})
		p.run(10 * time.Second)
	}
	if timeout, delay := p.a.senders[Urgent].trip.timeout(), p.a.Estimate().Delay; min(timeout, delay) < 2*p.delay {
		t.Errorf("it resends after %v, and takes the round trip for %v", timeout, delay)
	}
}

func TestCallersLearnOfALongPathFromItsFirstRoundTrip(t *testing.T) {
	p := connect(1)
	p.a.Rerouted(p.now, true)
	p.delay = 1500 * time.Millisecond
	p.send(p.a, link.Message{Lane: link.Urgent, Data: []byte("far")})
	p.run(2*p.delay + 100*time.Millisecond)
	if delay := p.a.Estimate().Delay; delay < 2*p.delay {
		t.Errorf("it takes the round trip for %v", delay)
	}
}
