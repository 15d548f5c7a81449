package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestADeviceThatHasJustStartedFetchesOnlyAnOutlineThatHasChanged(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		phone := c.join("write")
		c.must(phone.strand().DropCopy(c.Context()))
		c.must(phone.node.Reopen(phone.strand()))
		c.must(phone.strand().RenewOutline(c.Context()))
		var calls atomic.Int32
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if e := new(wire.Envelope); wire.Unmarshal(message, e) == nil && e.GetCall().GetOutline() != nil {
				calls.Add(1)
			}
			return oneWay, false
		})
		startAndPay := func() int32 {
			phone.stop()
			calls.Store(0)
			phone.start()
			phone.mustExec(increment)
			time.Sleep(time.Minute)
			return calls.Load()
		}
		if n := startAndPay(); n != 0 {
			c.Errorf("an outline that was current was fetched %d times", n)
		}
		c.join("admin")
		if startAndPay() == 0 {
			c.Errorf("an outline that lacked an admin was not fetched")
		}
	})
}
