package node_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

// Each strand is paid seldom, so no line forms at any sequencer and no window fills. One device stands for all the phones.
func TestACrowdThatPaysOnceIntoEachStrandIsTurnedAwayAtItsProbes(t *testing.T) {
	const strands, capacity, times, pulse = 320, 50, 4, 10 * time.Second
	run(t, 1, 1, func(c *cluster) {
		server, phone := c.devices[0], c.devices[1]
		for i := range strands {
			c.shareEverywhere(fmt.Sprint("s", i), "write")
		}
		server.slowTo(capacity)
		time.Sleep(time.Minute)
		var submits atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if envelopeOf(message).GetSubmit() != nil {
				submits.Add(1)
			}
			return oneWay, false
		})
		var running sync.WaitGroup
		program, next := phone.program("SELECT 1"), 0
		offer := func(perSecond int, length time.Duration) *tally {
			offered := new(tally)
			for ; offered.offered < perSecond*int(length.Seconds()); offered.offered, next = offered.offered+1, next+1 {
				s, err := phone.node.Strand(fmt.Sprint("s", next%strands))
				c.must(err)
				running.Go(func() {
					began, err := time.Now(), error(nil)
					for try := 0; try < 3 && (try == 0 || err != nil); try++ {
						ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
						_, err = s.Submit(ctx, strand.Request{Program: program})
						cancel()
					}
					offered.note(err, time.Since(began))
				})
				time.Sleep(time.Second / time.Duration(perSecond))
			}
			return offered
		}
		calm := offer(capacity/2, 13*time.Second)
		offer(times*capacity, 4*time.Second)
		submits.Store(0)
		flood := offer(times*capacity, pulse)
		sent := submits.Load()
		offer(capacity/2, 3*time.Second)
		after := offer(capacity/2, 3*time.Second)
		running.Wait()
		t.Logf("of %d payments, %d were sent, %d good and %d refused promptly", flood.offered, sent, flood.good, flood.shed)
		possible := capacity * int(pulse.Seconds())
		if flood.good < possible*9/10 || flood.shed < (flood.offered-flood.good)*95/100 || int(sent) > possible*11/10 {
			t.Fail()
		}
		if calm.good != calm.offered || after.good != after.offered {
			t.Errorf("%d of %d were good before, and %d of %d after", calm.good, calm.offered, after.good, after.offered)
		}
	})
}
