package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

func TestQueuedWritesThatTakeSeveralSpellsOnlineCommit(t *testing.T) {
	const bytesPerSecond, spell = 100_000, 2 * time.Second
	for name, c := range map[string]struct {
		writes, bytes int
		gap           time.Duration
		restart       bool
	}{
		"one large write":          {1, 900_000, time.Second / 2, false},
		"with restarts in between": {1, 900_000, time.Hour, true},
		"several in one message":   {8, 60_000, time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(cl *cluster) {
				phone := cl.devices[1]
				phone.node.Suspend()
				for range c.writes {
					sql := fmt.Sprintf("UPDATE t SET n = n + 1, pad = length('%s')", strings.Repeat("x", c.bytes))
					_, err := phone.strand().Outbox().Add(cl.Context(), phone.program(sql), "", time.Time{})
					cl.must(err)
				}
				for range 7 {
					// What has not crossed the phone's link by the end of the spell is lost.
					free, end := time.Now(), time.Now().Add(spell)
					cl.net.SetFate(func(from, _ ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
						if from != phone.id || lane != link.Steady {
							return oneWay, false
						}
						free = time.Now().Add(max(time.Until(free), 0) + time.Duration(len(message))*time.Second/bytesPerSecond)
						return time.Until(free) + oneWay, free.After(end)
					})
					if phone.node.Resume(); c.restart {
						phone.stop()
						phone.start()
						phone.strand()
					}
					time.Sleep(spell)
					phone.node.Suspend()
					time.Sleep(c.gap)
				}
				cl.converge(int64(c.writes), cl.devices[0])
			})
		})
	}
}
