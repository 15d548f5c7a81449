package node_test

import (
	"sync"
	"testing"
	"time"
)

func TestALoneWritersLargeWriteOnASlowLinkDoesNotHoldUpTheNextPayment(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		writer, payer := c.leader(), c.devices[3]
		time.Sleep(time.Minute)
		c.capLinks(200_000)
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() {
			if _, err := writer.exec(noise(3)); err != nil {
				c.Error("the large write gave", err)
			}
		})
		time.Sleep(time.Second)
		began := time.Now()
		if _, err := payer.exec(increment + " WHERE rowid = 1"); err != nil || time.Since(began) > 2*time.Second {
			c.Errorf("the payment took %v, and gave %v", time.Since(began), err)
		}
	})
}
