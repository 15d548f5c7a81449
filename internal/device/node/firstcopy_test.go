package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

// leaveBehind parts a voter from the others, and lets a phone ask only some devices for pages.
func (c *cluster) leaveBehind(laggard, phone *device, isDonor func(ids.Device) bool) {
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if from == phone.id || to == phone.id {
			return oneWay, envelopeOf(message).GetCall().GetPages() != nil && !isDonor(to)
		}
		return oneWay, from == laggard.id || to == laggard.id
	})
}

func TestAFirstCopyFromALaggingVoterTakesNoReaderBack(t *testing.T) {
	anyone, nobody := func(ids.Device) bool { return true }, func(ids.Device) bool { return false }
	join := func(c *cluster, phone *device) {
		_, err := phone.node.Join(c.Context(), c.devices[0].invite("write"), "")
		c.must(err)
	}
	for name, forget := range map[string]func(c *cluster, laggard, phone *device){
		"killed as it joins again": func(c *cluster, laggard, phone *device) {
			join(c, phone)
			c.converge(0, c.devices...)
			c.leaveBehind(laggard, phone, nobody)
			phone.mustExec(increment)
			phone.awaitFresh(1)
			c.devices[0].remove(phone)
			phone.awaitRemoval()
			join(c, phone)
			phone.killProcess()
		},
		"restored from before its copy": func(c *cluster, laggard, phone *device) {
			c.loseRequestsForPages()
			join(c, phone)
			laggard.awaitFresh(0)
			backup := phone.backUp()
			c.leaveBehind(laggard, phone, anyone)
			phone.start()
			phone.mustExec(increment)
			phone.awaitFresh(1)
			phone.stop()
			phone.fs = backup
			phone.copyFolder()
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				laggard, phone := c.devices[2], c.newDevice()
				forget(c, laggard, phone)
				c.leaveBehind(laggard, phone, func(donor ids.Device) bool { return donor == laggard.id })
				phone.start()
				for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(oneWay / 2) {
					if n, err := phone.count(strand.Stale); err == nil && n != 1 {
						c.Fatalf("it has counted 1, and now counts %d", n)
					}
				}
				c.net.SetFate(healthy)
				phone.awaitFresh(1)
				phone.wantCount(strand.Stale, 1)
			})
		})
	}
}
