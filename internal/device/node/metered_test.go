package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAMeteredCopyHasOneAllowanceHoweverOftenItStarts(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		for range 12 {
			c.devices[0].mustExec("INSERT INTO t VALUES (0, randomblob(1000000))")
		}
		phone := c.newDevice()
		phone.node.NetworkChanged(true)
		_, err := phone.node.Join(c.Context(), c.devices[0].invite("write"), "phone")
		c.must(err)
		for _, end := range []func(){phone.crash, phone.stop, phone.crash} {
			if time.Sleep(time.Minute); phone.strand().Status().Ready {
				c.Fatal("the whole strand came over the metered network")
			}
			end()
			phone.start()
			phone.node.NetworkChanged(true)
		}
		phone.node.NetworkChanged(false)
		c.must(phone.strand().WaitReady(c.Context()))
		phone.wantCount(strand.Fresh, 0)
		if spent := phone.strand().Membership().GetMeteredBytes(); spent != 0 {
			c.Fatal("the next copy starts with", spent, "bytes spent")
		}
	})
}
