package session

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
)

const testStemSize = 20

// withStem has a stem, a number, and so many bytes more.
func withStem(lane link.Lane, stem, n, size int) link.Message {
	return link.Message{
		Lane: lane, Data: append(fmt.Appendf(nil, "%*d", testStemSize, stem), numbered(n, size)...),
		Stems: func(_ []byte, each func(from, to int)) { each(0, testStemSize) },
	}
}

// nextAtB gives b all that a has to send, and b's acknowledgement to a. It returns the size of the last packet.
func (p *path) nextAtB() (size int, broken bool) {
	for p.now = p.now.Add(time.Second); ; {
		packet, _ := p.a.Next(p.now, make([]byte, 0, MaxPacket), &p.a.queue, 0)
		if packet == nil {
			p.run(time.Second)
			return size, broken
		}
		a := Arrival{Limits: unlimited}
		p.b.Open(p.now, packet, &a)
		size, broken, p.b.got = len(packet), broken || a.Broken, append(p.b.got, a.Messages...)
	}
}

func TestAStemIsSpelledOutUntilThePeerHasIt(t *testing.T) {
	for peer, saved := range map[level.Level]int{level.Latest: testStemSize - checkSize - 3, level.Ledger - 1: 0} {
		p := connectAt(1, level.Latest, peer)
		p.a.Quorum = true
		m := withStem(link.Steady, 1, 1, 10)
		p.send(p.a, link.Message{Lane: m.Lane, Data: m.Data})
		plain, _ := p.nextAtB()
		p.send(p.a, m)
		first, _ := p.nextAtB()
		p.send(p.a, m)
		if later, _ := p.nextAtB(); first < plain || plain-later != saved || !bytes.Equal(p.b.got[2].Data, m.Data) {
			t.Errorf("at level %d a packet of %d bytes took %d, and then %d", peer, plain, first, later)
		}
	}
}

func TestStemsOutlastWhateverThePathDoes(t *testing.T) {
	for seed := range uint64(100) {
		p := connect(seed)
		r := p.random
		p.a.Quorum, p.loss, p.duplicate, p.jitter = true, r.Float64()*0.3, r.Float64()*0.3, time.Duration(r.IntN(200))*time.Millisecond
		var sent []link.Message
		mayBeLost := 0
		for n := range 200 {
			m := withStem(link.Lane(r.IntN(3)), n/4+r.IntN(3), n, r.IntN([]int{50, 50, 3000}[r.IntN(3)]))
			if r.IntN(4) == 0 {
				m.Deadline = p.now.Add(time.Duration(r.IntN(200)) * time.Millisecond)
			}
			sent = append(sent, m)
			if p.send(p.a, m); n < 150 && r.IntN(10) == 0 {
				p.a.Abandon()
				mayBeLost = n
			}
			p.run(time.Duration(r.IntN(100)) * time.Millisecond)
		}
		p.run(time.Hour)
		seen := map[int]bool{}
		for _, m := range p.b.got {
			n := int(binary.BigEndian.Uint32(m.Data[testStemSize:]))
			if seen[n] = true; !bytes.Equal(m.Data, sent[n].Data) {
				t.Fatalf("seed %d: message %d was altered", seed, n)
			}
		}
		for n, m := range sent {
			if !seen[n] && m.Deadline.IsZero() && n >= mayBeLost || p.broken {
				t.Fatalf("seed %d: message %d was lost, or the session broke", seed, n)
			}
		}
	}
}

func TestAFullTableOfStemsLosesNothing(t *testing.T) {
	p := connect(1)
	p.a.Quorum = true
	const messages = maxStems + 100
	for n := range messages {
		p.send(p.a, withStem(link.Steady, n, n, 0))
	}
	if p.run(time.Hour); len(p.b.got) != messages || p.b.Held() != maxStems*stemBytes {
		t.Errorf("%d messages came, and left %d bytes", len(p.b.got), p.b.Held())
	}
	for _, e := range []*end{p.a, p.b} {
		if _, folded := e.Fold(); folded {
			t.Error("a table was folded away")
		}
	}
}

// A machine that has been resumed from a snapshot may have given a number to another stem, or have forgotten it.
func TestAStemThatTheTwoSidesDisagreeOnDeliversNothing(t *testing.T) {
	for _, table := range []heardStems{nil, {0: stemOf(withStem(0, 2, 0, 0).Data[:testStemSize])}} {
		p := connect(1)
		p.a.Quorum = true
		p.send(p.a, withStem(link.Urgent, 1, 1, 0))
		p.nextAtB()
		p.b.in[link.Urgent].stems = table
		p.send(p.a, withStem(link.Urgent, 1, 2, 0))
		if _, broken := p.nextAtB(); !broken || len(p.b.got) != 1 {
			t.Errorf("%d messages were delivered", len(p.b.got))
		}
	}
}

func FuzzUnpack(f *testing.F) {
	m := &outgoing{Message: withStem(link.Steady, 1, 1, 10)}
	new(sentStems).pack(m)
	f.Add(m.Data)
	f.Add(append(m.Data, make([]byte, 5000)...))
	f.Fuzz(func(t *testing.T, packed []byte) {
		var table heardStems
		if data, _ := table.unpack(packed); len(data) > maxUnpacked+mostStem+len(packed) {
			t.Error("it grew to", len(data))
		}
	})
}
