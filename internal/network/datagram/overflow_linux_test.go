package datagram

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestDropsAreOverflowsOnlyAfterABacklog(t *testing.T) {
	for name, c := range map[string]struct {
		// Each read is so many packets that bear such a count. One of 64 is full.
		reads [][2]int
		want  uint32
	}{
		"a reader that keeps up":      {[][2]int{{1, 0}, {3, 1}, {20, 5}, {20, 6}, {20, 7}, {1, 9}}, 0},
		"in a backlog":                {[][2]int{{64, 0}, {64, 7}}, 7},
		"told after it has been read": {[][2]int{{64, 0}, {30, 0}, {1, 7}}, 7},
		"long after it":               {[][2]int{{64, 0}, {30, 0}, {1, 7}, {1, 9}}, 7},
	} {
		o := overflows{room: 400 << 10}
		for _, read := range c.reads {
			packets := make([]Packet, read[0])
			for i := range packets {
				packets[i] = Packet{Data: make([]byte, MaxSize), Overflows: uint32(read[1])}
			}
			if o.sift(packets); read[0] < 64 {
				o.emptied()
			}
		}
		if o.believed != c.want {
			t.Errorf("%s: %d overflows", name, o.believed)
		}
	}
}

func TestAFullSocketReportsItsOverflows(t *testing.T) {
	for _, size := range []int{1, 100, MaxSize} {
		a, b := must(Listen("127.0.0.1:0")), must(Listen("127.0.0.1:0"))
		defer a.Close()
		defer b.Close()
		one := []Packet{{Data: make([]byte, size), Peer: Endpoint{Addr: b.Local()}}}
		for range 4 * bufferBytes / (size + packetCharge) {
			a.Write(one)
		}
		var told atomic.Uint32
		go b.Serve(func(packets []Packet) { told.Store(packets[len(packets)-1].Overflows) })
		for end := time.Now().Add(10 * time.Second); told.Load() == 0; time.Sleep(10 * time.Millisecond) {
			if a.Write(one); time.Now().After(end) {
				t.Fatalf("packets of %d bytes overflowed unnoticed", size)
			}
		}
	}
}
