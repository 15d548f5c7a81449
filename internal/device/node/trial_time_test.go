package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

// A large write's trial waits for an earlier commit, and a later order commits together with that.
func TestATrialSeesNoRowFromItsFuture(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		leader, clerk := c.leader(), c.devices[3]
		c.devices[0].mustExec(`CREATE TABLE orders(ordered DEFAULT (unixepoch('subsec')), shipped CHECK (shipped >= ordered))`)
		const order = `INSERT INTO orders DEFAULT VALUES`
		for range 5 {
			release := time.Now().Add(6 * oneWay)
			c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
				if to == leader.id && envelopeOf(message).GetPeer() != nil {
					return max(oneWay, time.Until(release)), false
				}
				return oneWay, false
			})
			var writes sync.WaitGroup
			write := func(d *device, sql ...string) {
				writes.Go(func() {
					if _, err := d.exec(sql...); err != nil {
						c.Errorf("%s: %v", sql[0], err)
					}
				})
			}
			write(leader, order)
			write(clerk, `UPDATE orders SET shipped = unixepoch('subsec')`, `UPDATE t SET pad = zeroblob(2e6 + length(ifnull(pad, '')))`)
			time.Sleep(7 * oneWay / 2)
			write(leader, order)
			writes.Wait()
		}
	})
}
