package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/trust/roster"
)

func TestARemoteReadFindsTheVotersThatTookOver(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder, phone := c.devices[0], c.join("write")
		c.must(phone.strand().DropCopy(c.Context()))
		c.must(phone.node.Reopen(phone.strand()))
		read := func() {
			_, err := phone.strand().Remote(c.Context(), phone.program("SELECT n FROM t"))
			c.must(err)
		}
		read()
		heir := c.join("admin,storage")
		c.eventually("the heir has a copy", func() bool { return heir.op(roster.Unseat(founder.id.String())) == nil })
		c.awaitVoters(1, heir)
		time.Sleep(5 * time.Second)
		read()
	})
}
