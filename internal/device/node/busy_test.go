package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAReadWaitsForBusyVoters(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		time.Sleep(time.Minute)
		for _, voter := range c.devices[:3] {
			time.AfterFunc(2*timing.Search, voter.node.ShutDoor())
		}
		c.devices[3].wantCount(strand.Fresh, 0)
	})
}

func TestBusyVotersAreNotTakenForAbsentOnes(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		time.Sleep(time.Minute)
		for _, voter := range c.devices[:3] {
			voter.node.ShutDoor()
		}
		if _, err := phone.exec(increment); !errors.Is(err, failure.Overloaded) {
			c.Errorf("a write to busy voters ended with %v", err)
		}
		if _, err := phone.count(strand.Fresh); !errors.Is(err, failure.Overloaded) {
			c.Errorf("a read from busy voters ended with %v", err)
		}
		c.isolate(phone)
		began := time.Now()
		if _, err := phone.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) || time.Since(began) > timing.Patience {
			c.Errorf("once they were away, a read ended after %v with %v", time.Since(began), err)
		}
	})
}
