package session

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

// FuzzFrames has a peer with the keys send any plaintext, while messages are under way to it.
func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, frameAck, 0, 1, 1, 0}, []byte{byte(wantsAck), frameFloor | 3, 9})
	f.Add([]byte{0, frameFirst | 2, 1, 4, 0, 2, 'a', 'b'}, []byte{0, frameMore | 2, 2, 0, 2, 'c', 'd', frameFloor | 2, 1})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		p, limits := connect(1), Limits{Message: 4000, Window: 8}
		for lane := range lanes {
			p.send(p.a, link.Message{Lane: lane, Data: make([]byte, 3000)})
		}
		p.loss = 1
		p.run(time.Millisecond)
		for i, plain := range [][]byte{first, second, first} {
			packet := p.b.appendHeader(nil, Channel(len(plain)%int(signals+1)), uint32(i), 0)[:headerSize]
			packet = p.b.sealPacket(p.now, append(packet, plain[:min(len(plain), maxFrames)]...))
			if _, _, ok := Classify(packet); ok {
				p.a.Open(p.now, packet, &Arrival{Limits: limits})
			}
			p.run(300 * time.Millisecond)
		}
		if held := p.a.Held(); held > int(lanes)*(limits.Message+int(limits.Window)*MaxPacket) {
			t.Errorf("it holds %d bytes", held)
		}
	})
}

// FuzzHandshake tries any bytes as a call, as the frames inside a real call, and as an answer.
func FuzzHandshake(f *testing.F) {
	f.Add([]byte{frameFirst, 0, 1, 0, 1, 'a'})
	f.Add(append([]byte{byte(KindCall)}, make([]byte, 200)...))
	// An ephemeral key of zeros has small order.
	f.Add(append([]byte{byte(KindAnswer)}, make([]byte, 100)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		call := must(NewCall(callerKey, calleeKey.Device, Greeting{Stamp: 1}, b[:min(len(b), firstFrames)]))
		var err error
		switch kind, _, _ := Classify(b); kind {
		case KindCall:
			_, err = Answer(calleeKey, callerKey.Device, b, Greeting{}, 0)
		case KindAnswer:
			_, err = call.Finish(b)
		default:
			err = errUnproven
		}
		if err == nil {
			t.Fatal("a forgery was accepted")
		}
		h, a := must(Answer(calleeKey, callerKey.Device, call.packet, Greeting{}, 0)), Arrival{Limits: unlimited}
		New(2, 0).Accept(h, &a)
		for _, m := range a.Messages {
			if m.Lane != link.Early {
				t.Errorf("a call delivered in lane %d", m.Lane)
			}
		}
		if _, err := call.Finish(h.answer); err != nil {
			t.Error("after a forged answer, the real one can't be read")
		}
	})
}

func TestKeyOfSmallOrderIsRefused(t *testing.T) {
	for _, weak := range []ids.Device{{}, {1}} {
		if _, err := NewCall(callerKey, weak, Greeting{}, nil); err == nil {
			t.Errorf("a call to %s was sealed", weak)
		}
	}
}

func TestSmallStepsOfAFloorCostLittle(t *testing.T) {
	p, a := connect(1), Arrival{Limits: unlimited}
	for seq := uint64(LaneWindow / 2); seq < LaneWindow; seq++ {
		p.a.in[link.Bulk].accept(link.Bulk, seq, piece{}, &a)
	}
	floor := uint64(0)
	allocations := testing.AllocsPerRun(100, func() {
		floor++
		p.a.readFrames(p.now, binary.AppendUvarint([]byte{frameFloor | byte(link.Bulk)}, floor), &a)
	})
	if allocations > 2 || p.a.in[link.Bulk].next != floor {
		t.Errorf("%v allocations for each step", allocations)
	}
}

func TestEarlyMessageThatIsHalfSentIsSalvaged(t *testing.T) {
	p, data := connect(1), numbered(1, 3*MaxPacket)
	p.send(p.a, link.Message{Lane: link.Early, Data: data})
	l := &p.a.out[link.Early]
	l.take(p.now, p.a.queue.lane(link.Early), maxFrames).acknowledge()
	p.a.Salvage(&p.a.queue)
	if m := p.a.queue.lane(link.Early).peek(p.now); m == nil || !bytes.Equal(m.Data, data) {
		t.Error("it was lost")
	}
}
