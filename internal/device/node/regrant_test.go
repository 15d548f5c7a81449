package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// regrant takes a voter's storage away, and after a gap grants it again, without waiting for the first to commit.
// It reports whether the voters changed meanwhile.
func (c *cluster) regrant(voter *device, gap time.Duration) (left bool) {
	admin := c.devices[0]
	councils := len(admin.strand().Councils())
	var taking sync.WaitGroup
	taking.Go(func() { admin.grant(voter, "write") })
	time.Sleep(gap)
	admin.grant(voter, "write,storage")
	taking.Wait()
	time.Sleep(10 * time.Second)
	return len(admin.strand().Councils()) > councils
}

func TestAVoterThatIsGrantedStorageAgainAtOnceCountsAsAnyOther(t *testing.T) {
	for gap := oneWay; gap <= 8*oneWay; gap += oneWay / 2 {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				leader, other, returned := c.devices[0], c.devices[1], c.devices[2]
				leader.mustExec(increment)
				seat := returned.strand().Membership().GetSeat()
				left := c.regrant(returned, gap)
				if c.awaitVoters(3, c.devices...); left && returned.strand().Membership().GetSeat() == seat {
					c.Error("a seat that had left the group has returned")
				}
				c.isolate(returned)
				leader.mustExec(increment)
				leader.killProcess()
				c.isolate()
				other.commitsWithin(time.Minute)
			})
		})
	}
}
