// This test simulates thousands of payments, which is slow under the race detector.

//go:build !race

package node_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/strands/strand"
)

// The uplink fails before the devices know their load, and their callers hang up on what the old leader never answers.
func TestBusyDevicesRefuseNothingOnceTheLeadHasLeftAFailedUplink(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		const gap, patience, narrowing = 2500 * time.Microsecond, 700 * time.Millisecond, 20
		_, phones := w.onBroadband()
		leader := w.leader()
		first, program, ip := leader.term(), phones[0].program(increment), w.hosts[leader].String()
		var running sync.WaitGroup
		pay := func(length time.Duration) (missed *atomic.Int64) {
			missed = new(atomic.Int64)
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(time.Duration(rand.ExpFloat64() * float64(gap))) {
				phone := phones[rand.N(4)]
				running.Go(func() {
					ctx, hangUp := context.WithCancel(phone.Context())
					defer time.AfterFunc(patience, hangUp).Stop()
					if _, err := phone.strand().Submit(ctx, strand.Request{Program: program}); err != nil {
						missed.Add(1)
					}
				})
			}
			return missed
		}
		before := w.packets.Traffic(ip).Bytes
		pay(time.Second / 4)
		w.packets.SetLink(ip, packetnet.Link{Delay: serverDelay, Up: 4 * (w.packets.Traffic(ip).Bytes - before) / narrowing, Buffer: 2 * time.Second})
		for began := time.Now(); w.followers(leader)[0].term() == first && time.Since(began) < 10*time.Second; {
			pay(time.Second / 10)
		}
		pay(time.Second)
		missed := pay(4 * time.Second)
		if running.Wait(); missed.Load() > 0 {
			w.Errorf("%d payments were missed, over a second after the lead had moved", missed.Load())
		}
	})
}
