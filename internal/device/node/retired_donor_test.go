package node_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
)

// The newcomer is not used meanwhile, so nothing but its copy can make it hear of the new voter.
func TestAFirstCopyLeavesASlowDonorThatHasGivenUpItsStorage(t *testing.T) {
	for _, can := range []string{"write", "write,storage"} {
		t.Run(can, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone, server, newcomer := c.devices[0], c.devices[1], c.newDevice()
				phone.mustExec("UPDATE t SET n = 1, pad = randomblob(2000000)")
				server.awaitFresh(1)
				const bytesASecond = 16_000 // so the whole copy would take two minutes
				var mu sync.Mutex
				var free time.Time
				c.net.SetFate(func(from, _ ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
					if from != phone.id || lane != link.Bulk {
						return oneWay, false
					}
					mu.Lock()
					defer mu.Unlock()
					free = task.Later(free, time.Now()).Add(time.Duration(len(message)) * time.Second / bytesASecond)
					return time.Until(free) + oneWay, false
				})
				s, err := newcomer.node.Join(c.Context(), phone.invite(can), newcomer.name)
				c.must(err)
				time.Sleep(20 * time.Second)
				phone.grant(server, "write,storage")
				c.awaitVoters(2, phone, server)
				phone.grant(phone, "admin")
				c.awaitVoters(1, server)

				ctx, cancel := context.WithTimeout(c.Context(), 20*time.Second)
				defer cancel()
				c.must(s.WaitReady(ctx))
			})
		})
	}
}
