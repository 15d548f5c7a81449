package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/strand"
)

func TestARecoveryWaitsForAVoterThatIsAboutToReturnToItsRelays(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, survivor := c.join("admin"), c.devices[2]
		admin.awaitFresh(0)
		admin.stop()
		survivor.mustExec(increment)
		survivor.wantCount(strand.Fresh, 1)
		for _, d := range c.devices[:3] {
			d.crash()
		}
		admin.start()
		returned := make(chan struct{})
		time.AfterFunc(19*time.Second, func() { survivor.start(); close(returned) })
		admin.mustRecover()
		<-returned
		admin.wantCount(strand.Fresh, 1)
	})
}
