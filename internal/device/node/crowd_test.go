package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// wakeBehind returns a phone that has slept through one commit, and whose messages from now on take as long as queue says.
func (c *cluster) wakeBehind(queue func(*wire.Envelope) time.Duration) *device {
	phone := c.devices[3]
	phone.wantCount(strand.Fresh, 0)
	phone.node.Suspend()
	c.leader().mustExec(increment)
	time.Sleep(time.Minute)
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if e := new(wire.Envelope); (from == phone.id || to == phone.id) && wire.Unmarshal(message, e) == nil {
			return oneWay + queue(e), false
		}
		return oneWay, false
	})
	phone.node.Resume()
	return phone
}

func TestAFreshReadWaitsForAShortGapThatIsInAQueue(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		c.wakeBehind(func(e *wire.Envelope) time.Duration {
			if e.GetFeed() != nil {
				return 5 * time.Second
			}
			return 0
		}).wantCount(strand.Fresh, 1)
	})
}

func TestSlowVotersAreAskedForTheFeedOnce(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		var subscriptions atomic.Int32
		c.wakeBehind(func(e *wire.Envelope) time.Duration {
			if e.GetFollow().GetRestart() {
				subscriptions.Add(1)
			}
			return 600 * time.Millisecond
		}).wantCount(strand.Fresh, 1)
		if n := subscriptions.Load(); n != 1 {
			c.Errorf("the phone subscribed %d times", n)
		}
	})
}
