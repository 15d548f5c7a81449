package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// The absence outlasts idempotency keys and the leader that gave the verdict.
func TestALostVerdictIsFoundAfterWeeksOffline(t *testing.T) {
	for name, removed := range map[string]bool{"as a member": false, "after being removed": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				admin, phone := c.devices[0], c.devices[3]
				c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					e := new(wire.Envelope)
					return oneWay, wire.Unmarshal(message, e) != nil || e.GetVerdicts() != nil
				})
				sent := phone.queue(increment)
				c.converge(1, admin)
				c.isolate(phone)
				unsent := phone.queue(increment)
				phone.crash()
				c.net.SetFate(healthy)

				for range 6 {
					time.Sleep(7 * 24 * time.Hour)
					leader := c.leader()
					leader.stop()
					leader.start()
					admin.mustExec("UPDATE t SET pad = random()")
				}
				want, count := outbox.Committed, int64(2)
				if removed {
					admin.remove(phone)
					want, count = outbox.Rejected, 1
				}
				phone.start()
				if first, second := phone.settled(sent), phone.settled(unsent); first.State != outbox.Committed || second.State != want {
					c.Errorf("settled as %+v and %+v", first, second)
				}
				admin.wantCount(strand.Fresh, count)
			})
		})
	}
}

func TestNoQuorumUnderAKeySpeaksOnlyForItsOwnAttempt(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		request := strand.Request{Program: phone.program(increment), Key: "k"}
		_, err := phone.strand().Submit(c.Context(), request)
		c.must(err)
		c.isolate(phone)
		time.Sleep(time.Minute)
		if _, err := phone.strand().Submit(c.Context(), request); !errors.Is(err, failure.NoQuorum) || !strings.Contains(err.Error(), "earlier attempt") {
			c.Error("the repeat gave", err)
		}
	})
}
