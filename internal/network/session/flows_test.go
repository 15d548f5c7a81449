package session

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

func TestFlowsShareALaneEquallyAndKeepTheirOrders(t *testing.T) {
	const busy, other, quiet, size = 1, 2, 3, 50_000
	p := connect(1)
	p.rate = 1_000_000
	for n := range 200 {
		p.send(p.a, link.Message{Lane: link.Steady, Flow: busy, Data: numbered(busy<<16|n, size)})
	}
	p.run(2 * time.Second)
	before := len(p.b.got)
	for n := range 500 {
		p.send(p.a, link.Message{Lane: link.Steady, Flow: other, Data: numbered(other<<16|n, size/10)})
	}
	p.send(p.a, link.Message{Lane: link.Steady, Flow: quiet, Data: numbered(quiet<<16, 100)})
	if waiting := p.a.queue.FlowBytes(quiet) + p.a.UnsentOf(quiet); waiting != 100 {
		t.Errorf("%d bytes of the quiet flow are said to wait", waiting)
	}
	p.run(2 * time.Second)
	bytes := map[uint32]int{}
	for _, m := range p.b.got[before:] {
		bytes[binary.BigEndian.Uint32(m.Data)>>16] += len(m.Data)
	}
	if bytes[quiet] == 0 || bytes[busy] < 2*bytes[other]/3 || bytes[other] < 2*bytes[busy]/3 {
		t.Errorf("the flows got %v", bytes)
	}
	p.run(time.Minute)
	next := map[uint32]uint32{}
	for _, m := range p.b.got {
		n := binary.BigEndian.Uint32(m.Data)
		if n&0xffff != next[n>>16] {
			t.Fatalf("message %x is out of order", n)
		}
		next[n>>16]++
	}
	if lane := p.a.queue.lanes[link.Steady]; len(p.b.got) != 701 || lane.bytes != 0 || len(lane.flows) != 0 {
		t.Errorf("%d arrived, and the lane is left as %+v", len(p.b.got), lane)
	}
}
