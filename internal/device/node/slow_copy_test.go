package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
)

func TestACopyUsesHalfOfAVerySlowLink(t *testing.T) {
	for _, c := range []struct {
		kbit, bytes int
		buffer      time.Duration
		loss        float64
	}{
		{10, 300_000, 4 * time.Second, 0}, // small enough to come with the offer
		{10, 700_000, 24 * time.Second, 0},
		{16, 700_000, time.Second, 0.02},
		{32, 700_000, 7500 * time.Millisecond, 0},
		{32, 700_000, 50 * time.Millisecond, 0.02},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				admin, phone := w.found(w.newNode(w.relays[0])), w.newNode()
				admin.mustExec(fmt.Sprintf("UPDATE t SET pad = randomblob(%d)", c.bytes))
				rate := c.kbit * 125
				w.packets.SetLink(w.hosts[phone].String(), packetnet.Link{Delay: 100 * time.Millisecond, Up: rate, Down: rate, Buffer: c.buffer, Loss: c.loss})
				s, err := phone.node.Join(w.Context(), w.link(admin, "write"), phone.name)
				w.must(err)
				least, began := time.Duration(c.bytes/rate)*time.Second, time.Now()
				ctx, cancel := context.WithTimeout(w.Context(), 2*least)
				defer cancel()
				if err := s.WaitReady(ctx); err != nil {
					t.Fatalf("after %v: %+v", 2*least, s.Status().CatchUp)
				}
				t.Logf("it had %.2f of the link", least.Seconds()/time.Since(began).Seconds())
			})
		})
	}
}
