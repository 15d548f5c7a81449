package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

// nap suspends a device for a minute.
func (d *device) nap() {
	d.node.Suspend()
	time.Sleep(time.Minute)
	d.node.Resume()
}

// payOnWaking returns how long a phone that has slept takes to pay.
func (d *device) payOnWaking() time.Duration {
	d.nap()
	began := time.Now()
	d.mustExec(increment)
	return time.Since(began)
}

func TestAPaymentWaitsForNoLaptopThatWasOnceTheQuickestFollower(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, followers := c.devices[3], c.followers(c.leader())
		laptop, server := followers[0], followers[1]
		laptop.nap()
		c.net.SetFate(func(from, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay + map[ids.Device]time.Duration{server.id: time.Millisecond}[from], false
		})
		phone.payOnWaking()
		usual := phone.payOnWaking()
		laptop.node.Suspend()
		if took := phone.payOnWaking(); took > usual+oneWay {
			c.Errorf("it took %v, and %v while the laptop was open", took, usual)
		}
	})
}

func TestALaptopInUseGivesUpTheLeadBeforeItShutsAgain(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, laptop := c.devices[3], c.leader()
		laptop.nap()
		for range 100 {
			phone.mustExec(increment)
		}
		usual := phone.payOnWaking()
		laptop.node.Suspend()
		if took := phone.payOnWaking(); took > usual+oneWay {
			c.Errorf("it took %v, and %v while the laptop was open", took, usual)
		}
	})
}
