package session

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

// exchange returns a function that passes so many small messages each way, as two voters do.
func exchange(messages int) func() {
	p, data, scratch := connect(1), make([]byte, 100), make([]byte, 0, MaxPacket)
	arrival := Arrival{Limits: unlimited}
	return func() {
		for _, ends := range [...][2]*end{{p.a, p.b}, {p.b, p.a}} {
			from, to := ends[0], ends[1]
			for i := range messages {
				p.send(from, link.Message{Lane: link.Steady, Data: data, Flow: uint64(i + 1)})
			}
			packet, _ := from.Next(p.now, scratch, &from.queue, 0)
			p.now = p.now.Add(time.Millisecond)
			if !to.Open(p.now, packet, &arrival) || len(arrival.Messages) != messages {
				panic("the messages didn't arrive in one packet")
			}
		}
	}
}

func TestASmallMessageAllocatesOnceAtEachEnd(t *testing.T) {
	if allocations := testing.AllocsPerRun(100, exchange(1)) / 2; allocations > 2 {
		t.Errorf("it took %v allocations", allocations)
	}
}

func BenchmarkSmallMessages(b *testing.B) {
	for name, messages := range map[string]int{"alone": 1, "eight together": 8} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for step := exchange(messages); b.Loop(); {
				step()
			}
		})
	}
}

func TestABusyFeedIsAcknowledgedSeldomUntilItLosesAPacket(t *testing.T) {
	for loss, want := range map[float64][2]int{0: {140, 180}, 0.02: {300, 500}} {
		p := connect(1)
		p.a.flags, p.steadyLoss = Storage, loss
		for range 1000 {
			p.send(p.a, link.Message{Lane: link.Steady, Data: make([]byte, 300)})
			p.run(10 * time.Millisecond)
		}
		if p.run(time.Second); p.b.packets < want[0] || p.b.packets > want[1] || len(p.b.got) != 1000 || loss == 0 && p.a.TakeResent() > 0 {
			t.Errorf("with a loss of %v, %d messages drew %d acknowledgements, or needless resends", loss, len(p.b.got), p.b.packets)
		}
	}
}
