package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// A device asks again, as for a queued write, for a sequence below its session's floor for which no run is kept.
// That may get any answer, but must not disturb the commits of others.
func TestAnOrderedRepeatWithNoRunLeavesOthersAlone(t *testing.T) {
	for _, who := range []string{"control", "reader", "removed"} {
		t.Run(who, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				payer, other, id := c.devices[3], c.join("read"), c.devices[0].strand().ID()
				send := func(m *wire.Submit) {
					m.Incarnation, m.JoinedAt, m.Form = 77, other.strand().Status().Position, uint32(level.Latest.Form(m.Kind()))
					e := wire.Marshal(&wire.Envelope{Strand: id[:], Body: &wire.Envelope_Submit{Submit: m}})
					for _, d := range c.devices[:3] {
						d.node.Receive(other.id, link.Urgent, append([]byte(nil), e...))
					}
				}
				send(&wire.Submit{Floor: 5, Transactions: []*wire.Transaction{{Sequence: 5, Cancel: true}}})
				time.Sleep(time.Second)
				if who == "removed" {
					c.devices[0].remove(other)
					time.Sleep(time.Second)
				}
				end := time.Now().Add(5 * time.Second)
				done := make(chan struct{})
				go func() {
					defer close(done)
					for ; time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
						send(&wire.Submit{Floor: 1, Ordered: who != "control", Transactions: []*wire.Transaction{{Sequence: 1, Program: []byte{1}}}})
					}
				}()
				committed, failed, slowest := 0, map[string]int{}, time.Duration(0)
				for time.Now().Before(end) {
					began := time.Now()
					if _, err := payer.exec(increment); err != nil {
						failed[err.Error()]++
					} else {
						committed++
					}
					slowest = max(slowest, time.Since(began))
				}
				<-done
				c.Logf("%s: %d commits in 5 s, slowest %v, failures %v", who, committed, slowest, failed)
				if len(failed) > 0 || slowest > time.Second {
					c.Fail()
				}
			})
		})
	}
}
