package netlab

import (
	"testing"
	"time"
)

func TestCellularFloors(t *testing.T) {
	if LTE.Floor() != 125*time.Millisecond || ThreeG.Floor() != 260*time.Millisecond {
		t.Errorf("the floors are %v and %v", LTE.Floor(), ThreeG.Floor())
	}
}

func TestADelayWandersOverItsRangeInStepsAndDriftsAndKeepsOrder(t *testing.T) {
	link := LTE.Device
	for seed := range uint64(20) {
		l := line{seed: seed}
		var previous, most time.Duration
		least, stepped := time.Hour, map[time.Duration]bool{}
		for now := time.Duration(0); now < 100*wanderSpell; now += 5 * time.Millisecond {
			due, _ := l.admit(now, 100, 0, link)
			if due < previous {
				t.Fatalf("seed %d: a packet overtook another at %v", seed, now)
			}
			if due-previous > 6*time.Millisecond && now%wanderSpell != 0 {
				stepped[now/wanderSpell] = true
			}
			previous, least, most = due, min(least, due-now), max(most, due-now)
		}
		if least < 0 || least > link.Wander/20 || most > link.Wander || most < link.Wander*19/20 || len(stepped) < 30 || len(stepped) > 70 {
			t.Errorf("seed %d: from %v to %v, with steps in %d spells of 100", seed, least, most, len(stepped))
		}
	}
}

func TestEachPhoneOfASharedHostHasItsOwnBuffer(t *testing.T) {
	const size, inASecond = 1250, 500
	for _, shared := range []bool{false, true} {
		h := &Host{link: LTE.Device, shared: shared}
		var taken [2]int
		for port := range taken {
			packet := make([]byte, size)
			packet[0], packet[ipv4Header+sourcePort] = 0x45, byte(port)
			for range 2 * inASecond {
				if _, ok := h.up.of(h, packet, sourcePort).admit(0, size, h.link.Up, h.link); ok {
					taken[port]++
				}
			}
		}
		want := [2]int{inASecond + 1, 0}
		if shared {
			want[1] = want[0]
		}
		if taken != want {
			t.Errorf("shared %v: the ports queued %v packets, not %v", shared, taken, want)
		}
	}
}
