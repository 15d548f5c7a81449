package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/commit/outbox"
)

func TestWritesSentAgainFromABackupLearnTheirPositions(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		c.isolate(phone)
		var queued []string
		for i := range 600 { // which takes several messages
			queued = append(queued, phone.queue(map[bool]string{true: "UPDATE t SET n = -1", false: increment}[i%7 == 0]))
		}
		backup := phone.fs.CrashClone(vfs.CrashCloneCfg{})
		c.net.SetFate(healthy)
		first := map[string]outbox.Write{}
		c.devices[1].payDuring(func() {
			for _, id := range queued {
				first[id] = phone.settled(id)
			}
		})
		phone.settled(phone.queue(increment))
		phone.crash()
		phone.fs = backup
		phone.start()
		for _, id := range queued {
			if again := phone.settled(id); again.State != first[id].State || again.Position != first[id].Position {
				c.Fatalf("%s was %s at %d, and is now %s at %d", id, first[id].State, first[id].Position, again.State, again.Position)
			}
		}
	})
}
