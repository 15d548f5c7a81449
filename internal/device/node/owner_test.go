package node_test

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/strands/strand"
)

// Each round waits until the strand could be folded, and then does several things to it at one instant.
func TestAStrandKeepsItsCommitsWhateverMeetsItsFolding(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		id, random := c.devices[0].strand().ID(), rand.New(rand.NewPCG(1, 1))
		var confirmed, doubtful, folded atomic.Int64
		var stopped sync.Map
		acts := []func(*device){
			func(d *device) { d.node.Panicked(id) },
			func(d *device) { _, _ = d.node.Health(d.Context()) },
			func(d *device) { d.node.Unopened(); d.node.MayKeepChangelog() },
			func(d *device) { stopped.Store(d, true); _ = d.node.Close() },
			func(d *device) {
				if s, err := d.node.Strand("s"); err == nil {
					_ = d.node.Reopen(s)
				}
			},
			func(d *device) {
				s, err := d.node.Strand("s")
				if err != nil {
					return
				}
				if _, err := s.Submit(d.Context(), strand.Request{Program: d.program(increment)}); err == nil {
					confirmed.Add(1)
				} else {
					doubtful.Add(1)
				}
			},
		}
		for range 20 {
			for _, d := range c.devices {
				d.strand().Settle()
			}
			time.Sleep(time.Minute)
			var all sync.WaitGroup
			for _, d := range c.devices {
				all.Go(func() { folded.Add(int64(d.node.FoldNow())) })
				for range 3 {
					act, yields := acts[random.IntN(len(acts))], random.IntN(30)
					all.Go(func() {
						for range yields {
							runtime.Gosched()
						}
						act(d)
					})
				}
			}
			all.Wait()
			time.Sleep(5 * time.Second)
			for _, d := range c.devices {
				if _, was := stopped.LoadAndDelete(d); was {
					d.stop()
					d.start()
				}
			}
		}
		var n int64
		c.eventually("a fresh read", func() bool { var err error; n, err = c.devices[0].count(strand.Fresh); return err == nil })
		if n < confirmed.Load() || n > confirmed.Load()+doubtful.Load() || folded.Load() == 0 {
			c.Errorf("it counts %d, of %d confirmed and %d in doubt, after %d foldings", n, confirmed.Load(), doubtful.Load(), folded.Load())
		}
		c.converge(n, c.devices...)
	})
}
