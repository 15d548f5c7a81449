package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
)

func TestAStrandIsDegradedWhileAVoterIsBetweenTwoSeats(t *testing.T) {
	var caught atomic.Bool
	t.Cleanup(func() {
		if !caught.Load() {
			t.Error("no crash came between the two seats")
		}
	})
	for life := 300 * time.Millisecond; life < time.Second; life += 50 * time.Millisecond {
		t.Run(life.String(), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				survivor, emptied := c.devices[0], c.devices[1]
				emptied.empty()
				emptied.start()
				crash := time.After(life)
				survivor.commitsWithin(time.Minute)
				<-crash
				emptied.crash()
				health := func() node.Health {
					time.Sleep(time.Hour)
					h, err := survivor.node.Health(c.Context())
					c.must(err)
					return h
				}
				if h := health(); h.Degraded != 1 || h.Fragile != 1 {
					c.Errorf("with %d voters its health is %+v", len(survivor.strand().Voters()), h)
				}
				if len(survivor.strand().Voters()) == 2 {
					caught.Store(true)
				}
				emptied.start()
				survivor.commitsWithin(time.Minute)
				if h := health(); h.Degraded != 0 {
					c.Errorf("once the voter is back its health is %+v", h)
				}
			})
		})
	}
}
