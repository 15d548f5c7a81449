package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
)

func TestAJoinWaitsForSilentVotersButNotForOfflineOnes(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		invitation, phone := c.devices[0].invite("write"), c.newDevice()
		c.devices[1].stop()
		c.devices[2].stop()
		began := time.Now()
		if _, err := phone.node.Join(c.Context(), invitation, "phone"); !errors.Is(err, failure.NoQuorum) || time.Since(began) > 5*time.Second {
			c.Fatalf("with two voters offline: %v after %v", err, time.Since(began))
		}

		c.devices[1].start()
		c.isolate(phone)
		time.AfterFunc(10*time.Second, func() { c.net.SetFate(healthy) })
		_, err := phone.node.Join(c.Context(), invitation, "phone")
		c.must(err)
	})
}
