package session

import (
	"bytes"
	"crypto/subtle"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
)

// sharesKeystream has two machines that were resumed from one snapshot seal a packet each. Each is first given to resume,
// which returns its time. It reports whether the XOR of the packets gives away that of their contents.
func sharesKeystream(t *testing.T, p *path, resume func(twin int) time.Time) bool {
	t.Helper()
	var bodies, sealed [2][]byte
	for i := range 2 {
		sender, receiver := *p.a.Session, *p.b.Session
		bodies[i] = bytes.Repeat([]byte{byte(1 + i)}, 64)
		packet := sender.Signal(resume(i), nil, bodies[i], 0)
		sealed[i] = bytes.Clone(packet[headerSize+1:][:64])
		if a := (Arrival{Limits: unlimited}); !receiver.Open(p.now, packet, &a) || !bytes.Equal(a.Signal, bodies[i]) {
			t.Fatal("the peer can't open the packet of machine", i)
		}
	}
	subtle.XORBytes(bodies[0], bodies[0], bodies[1])
	subtle.XORBytes(sealed[0], sealed[0], sealed[1])
	return bytes.Equal(bodies[0], sealed[0])
}

func TestAMachineThatIsResumedTwiceRepeatsNoNonce(t *testing.T) {
	p := connect(1)
	if sharesKeystream(t, p, func(int) time.Time { return p.now }) {
		t.Error("they repeat one at the same moment")
	}
	if sharesKeystream(t, p, func(twin int) time.Time { cryptotest.SetGlobalRandom(t, 1); return p.now.Add(time.Duration(twin)) }) {
		t.Error("they repeat one with the same random numbers")
	}
}

// The earlier levels' packets are frozen, and have no salt.
func TestASessionWithAnEarlierLevelKeepsItsPackets(t *testing.T) {
	for _, levels := range [][2]level.Level{{level.Ledger - 1, level.Ledger}, {level.Ledger, level.Ledger - 1}} {
		p := connectAt(1, levels[0], levels[1])
		if !sharesKeystream(t, p, func(twin int) time.Time { return p.now.Add(time.Duration(twin)) }) {
			t.Errorf("at levels %v the nonce is not the packet's number alone", levels)
		}
		if p.a.seal.Overhead() != tagSize {
			t.Errorf("at levels %v a tag has %d bytes", levels, p.a.seal.Overhead())
		}
	}
}

func TestAChangedOrMissingSaltIsRefused(t *testing.T) {
	p := connect(1)
	packet := p.a.Signal(p.now, nil, nil, 0)
	for i := 1; i <= saltSize; i++ {
		changed := bytes.Clone(packet)
		changed[len(changed)-i]++
		if p.b.Open(p.now, changed, new(Arrival)) || p.b.Open(p.now, bytes.Clone(packet[:len(packet)-i]), new(Arrival)) {
			t.Fatal("it opened with a wrong byte", i, "from the end")
		}
	}
	if !p.b.Open(p.now, packet, new(Arrival)) {
		t.Error("the true packet did not open")
	}
}
