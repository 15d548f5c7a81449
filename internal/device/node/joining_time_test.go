package node_test

import (
	"testing"
	"time"
)

func TestTheStrandsTimeDoesNotFallBelowAJoining(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, joiner := c.devices[0], c.newDevice()
		l := voter.invite("write")
		time.Sleep(time.Hour)
		_, err := joiner.node.Join(c.Context(), l, joiner.name)
		c.must(err)
		voter.stop()
		voter.clockError.Store(int64(-time.Hour))
		voter.start()
		voter.mustExec("SELECT require(unixepoch() >= max(joined_at), 'the time went back') FROM strand_devices")
	})
}
