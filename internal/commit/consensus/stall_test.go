package consensus

import (
	"testing"
	"time"
)

func TestARoundTripFromAStallDoesNotPutAnElectionOff(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *fleet) {
		f.load(time.Second, 50)
		f.payers.Wait()
		strand := f.strands[0]
		strand.leader().server.dead.Store(true)
		cut := func(all bool) {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.cut = func(_, _ *server) bool { return all }
		}
		stall := func(d time.Duration) {
			for _, s := range f.servers {
				s.stall.Store(int64(d))
			}
		}
		// The followers give their leader up, and then stand by a long round trip, in an election whose messages are lost.
		cut(true)
		strand.pay()
		time.Sleep(2 * time.Second)
		stall(7 * time.Second)
		for _, v := range strand.voters {
			if !v.server.dead.Load() {
				v.group.do(v.group.stand)
			}
		}
		time.Sleep(time.Second)
		stall(0)
		cut(false)
		if wait := f.longestWait(anyStrand); wait > 6*time.Second {
			t.Error("the payment waited", wait)
		}
	})
}
