package session

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
)

// refold reports whether the end could be folded, and if so replaces its session.
func (e *end) refold() bool {
	f, ok := e.Fold()
	if ok {
		e.Session = f.Unfold()
	}
	return ok
}

func TestASessionThatIsFoldedWheneverItCanBeLosesAndRepeatsNothing(t *testing.T) {
	folds := 0
	for seed := range uint64(100) {
		p := connectAt(seed, level.Latest, level.Ledger-level.Level(seed%2))
		r := p.random
		p.loss, p.duplicate, p.jitter = r.Float64()*0.3, r.Float64()*0.3, time.Duration(r.IntN(80))*time.Millisecond
		var sent []link.Message
		for n := range 100 {
			m := link.Message{Lane: link.Lane(r.IntN(int(lanes))), Data: numbered(n, r.IntN([]int{50, 4000}[r.IntN(2)])), Unhurried: r.IntN(5) == 0}
			if r.IntN(4) == 0 {
				m.Deadline = p.now.Add(time.Duration(r.IntN(100)) * time.Millisecond)
			}
			sent = append(sent, m)
			p.send([]*end{p.a, p.b}[r.IntN(2)], m)
			for range r.IntN(20) {
				if p.run(time.Duration(r.IntN(100)) * time.Millisecond); p.b.refold() {
					folds++
				}
			}
		}
		p.run(time.Hour)
		seen := map[int]bool{}
		for _, m := range slices.Concat(p.a.got, p.b.got) {
			n := int(binary.BigEndian.Uint32(m.Data))
			if seen[n] || !bytes.Equal(m.Data, sent[n].Data) {
				t.Fatalf("seed %d: message %d was repeated or altered", seed, n)
			}
			seen[n] = true
		}
		for n, m := range sent {
			if !seen[n] && m.Deadline.IsZero() {
				t.Fatalf("seed %d: message %d was lost", seed, n)
			}
		}
	}
	if folds < 10_000 {
		t.Errorf("it was folded only %d times", folds)
	}
}

func TestAFoldedSessionUsesNoNumberTwiceAndTakesNoPacketTwice(t *testing.T) {
	p := connect(1)
	var earlier [][]byte
	headers := map[string]bool{}
	for round := range 3 {
		for _, from := range []*end{p.a, p.b} {
			to := map[*end]*end{p.a: p.b, p.b: p.a}[from]
			packets := [][]byte{from.Signal(p.now, nil, []byte("signal"), 0)}
			for lane := range lanes {
				p.send(from, link.Message{Lane: lane, Data: []byte("message")})
				packet, _ := from.Next(p.now, make([]byte, 0, MaxPacket), &from.queue, 0)
				packets = append(packets, packet)
			}
			for _, packet := range packets {
				if header := string(packet[:headerSize]); headers[header] {
					t.Fatalf("round %d: the header %x was used before", round, header)
				} else if headers[header] = true; to == p.b {
					earlier = append(earlier, bytes.Clone(packet))
				}
				if !to.Open(p.now, packet, &Arrival{Limits: unlimited}) {
					t.Fatalf("round %d: a new packet was refused", round)
				}
			}
		}
		if p.run(time.Minute); !p.b.refold() {
			t.Fatal("an idle session could not be folded")
		}
		for _, packet := range earlier {
			if p.b.Open(p.now, bytes.Clone(packet), &Arrival{Limits: unlimited}) {
				t.Fatalf("round %d: the packet %x was taken again", round, packet[:headerSize])
			}
		}
	}
}

func TestAFoldedSessionHoldsNoPointer(t *testing.T) {
	var check func(reflect.Type)
	check = func(part reflect.Type) {
		switch kind := part.Kind(); {
		case kind == reflect.Struct:
			for field := range part.Fields() {
				check(field.Type)
			}
		case kind == reflect.Array:
			check(part.Elem())
		case kind > reflect.Complex128:
			t.Error("it holds a", part)
		}
	}
	check(reflect.TypeFor[Folded]())
}
