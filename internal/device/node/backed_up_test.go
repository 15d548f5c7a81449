package node_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestALeaderWhoseFollowersLinksAreFullKeepsAnsweringInTime(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		_, phones := w.onBroadband()
		for _, d := range w.followers(w.leader()) {
			w.packets.SetLink(w.hosts[d].String(), packetnet.Link{Delay: serverDelay, Down: 80_000, Buffer: 200 * time.Millisecond})
		}
		var paying sync.WaitGroup
		var good, late atomic.Int64
		program := phones[0].program("UPDATE t SET pad = randomblob(1500)")
		for i := range 2000 {
			paying.Go(func() {
				ctx, cancel := context.WithTimeout(w.Context(), 5*time.Second)
				defer cancel()
				began := time.Now()
				if _, err := phones[i%len(phones)].strand().Submit(ctx, strand.Request{Program: program}); err == nil && time.Since(began) < 1500*time.Millisecond {
					good.Add(1)
				} else if err == nil {
					late.Add(1)
				}
			})
			time.Sleep(3 * time.Millisecond)
		}
		paying.Wait()
		if good.Load() < 600 || late.Load() > 350 {
			w.Errorf("%d committed in time, and %d late", good.Load(), late.Load())
		}
	})
}
