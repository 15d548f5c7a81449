package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

func TestALiveQueryOnAnUnverifiedCopyAnswersAsAStaleReadDoes(t *testing.T) {
	for name, want := range map[string]error{"rebooted": nil, "copied": strandline.ErrCatchingUp} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 3, nil, func(c *cluster, r *relays) {
				time.Sleep(10 * time.Second) // in which they file marks
				for _, d := range c.devices {
					d.stop()
				}
				for i := range r.addresses {
					r.restart(i, false)
				}
				laptop := c.devices[1]
				if laptop.slateFor = nil; want != nil {
					laptop.copyFolder()
				}
				laptop.start()
				time.Sleep(5 * time.Second)
				s, query := node.Wrap(laptop.node).(*strandline.Node).Strands()[0], strandline.SQL("SELECT n FROM t")
				ctx, cancel := context.WithTimeout(c.Context(), 30*time.Second)
				defer cancel()
				if _, err := s.Query(ctx, query, strandline.Stale()); !errors.Is(err, want) || laptop.strand().HasCopy() {
					c.Fatal("the copy is verified, or a stale read gave", err)
				}
				for _, err := range s.Watch(ctx, query) {
					if !errors.Is(err, want) || want == nil && s.WaitReady(ctx, nil) != nil {
						c.Error("the copy isn't ready, or the live query gave", err)
					}
					return
				}
				c.Error("the live query gave nothing, where a stale read gave", want)
			})
		})
	}
}
