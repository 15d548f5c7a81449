package consensus

import (
	"fmt"
	"testing"
	"time"
)

// slowDown sets how long each sync of an idle voter takes.
func (v *fleetVoter) slowDown(d time.Duration) {
	v.server.syncTime.Store(max(v.server.syncTime.Load(), int64(d)))
	v.group.do(func() { v.group.Log.(*memoryLog).syncTime = d })
}

var slowSyncs = []time.Duration{time.Second, 2 * time.Second, 3500 * time.Millisecond}

func TestAVoterWithASlowDiskHelpsToElect(t *testing.T) {
	for _, sync := range slowSyncs {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			runFleet(t, 64, func(t *testing.T, f *fleet) { // the strands differ in who stands first
				victim := f.servers[0]
				victim.dead.Store(true)
				for _, s := range f.strands {
					if s.voters[0].server == victim {
						s.voters[1].slowDown(sync)
						s.pay()
					}
				}
				if wait := f.longestWait(anyStrand); wait > 8*sync {
					t.Error("a payment waited", wait)
				}
			})
		})
	}
}

func TestVotersWhoseDisksAreAllSlowSettleOnALeader(t *testing.T) {
	for _, sync := range slowSyncs {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			runFleet(t, 27, func(t *testing.T, f *fleet) {
				for i, s := range f.strands {
					for _, v := range s.voters { // a write may have to wait for another's sync first
						v.slowDown(sync * time.Duration(2+i%3) / 4)
						i /= 3
					}
				}
				payAll := func(times int) time.Duration {
					clear(f.waits)
					for range times {
						for _, s := range f.strands {
							s.pay()
						}
						f.payers.Wait()
					}
					return f.longestWait(anyStrand)
				}
				if wait := payAll(2); wait > 8*sync {
					t.Fatal("one of the first payments waited", wait)
				}
				f.takeSent()
				if wait, sent := payAll(5), f.takeSent(); wait > 2*sync || sent["vote"] > 0 {
					t.Error("a later payment waited", wait, "and they took", sent)
				}
			})
		})
	}
}

func TestALeaderWhoseDiskIsKnownToBeSlowStillMakesWayForAQuickOne(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *fleet) {
		s := f.strands[0]
		slow := s.voters[0]
		for _, sync := range []time.Duration{time.Second, 3 * time.Second} {
			slow.slowDown(sync)
			s.pay()
			time.Sleep(time.Minute)
		}
		if s.leader() == slow {
			t.Error("it still leads")
		}
	})
}
