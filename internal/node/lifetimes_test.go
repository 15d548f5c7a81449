package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
)

// The links last a day.
func TestALinkExpiresUnderANewLeaderThoughEveryClockHasGoneBack(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voters := c.devices[:3]
		late := voters[0].invite("write")
		time.Sleep(2 * time.Hour)
		prompt := voters[0].invite("write")
		for _, v := range voters {
			v.clockError.Store(int64(-48 * time.Hour))
		}
		leader := c.leader()
		time.Sleep(23 * time.Hour)
		leader.crash()
		phone := c.newDevice()
		phone.isRefused(late, failure.InviteExpired)
		_, err := phone.node.Join(c.Context(), prompt, phone.name)
		c.must(err)
	})
}
