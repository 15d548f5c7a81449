package node_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

const largeWrite, largeWriteBytes = "UPDATE t SET n = n + 1, pad = randomblob(1000000)", 1_000_000

// It changes few enough pages to run in its place, but its entry would take 19 s to cross a relay of 1 Mbit/s.
func TestAWriteOfJustUnderAMebibyteIsStaged(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		var free time.Time
		var longest atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			free = time.Now().Add(max(time.Until(free), 0) + time.Duration(len(message))*8*time.Microsecond)
			longest.Store(max(longest.Load(), int64(time.Until(free))))
			return oneWay + time.Until(free), false
		})
		leader.mustExec(largeWrite)
		if queue := time.Duration(longest.Load()); queue > time.Second {
			t.Errorf("the link had a queue of %v", queue)
		}
	})
}

func TestALargeEntryCrossesASlowLinkToAReturningVoterOnce(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		away := c.followers(leader)[0]
		away.stop()
		time.Sleep(time.Minute)
		leader.mustExec(largeWrite) // which is staged, and shows that the next need not be
		leader.mustExec(largeWrite)
		var copies atomic.Int32
		returning := away.id // which start writes again
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if to != returning || len(message) < largeWriteBytes {
				return oneWay, false
			}
			copies.Add(1)
			return 9 * time.Second, false
		})
		away.start()
		for range 20 {
			leader.mustExec(increment)
			time.Sleep(time.Second)
		}
		if c.converge(22, away); copies.Load() != 1 {
			c.Errorf("it was sent %d times", copies.Load())
		}
	})
}

func TestAWriteWaitsWhileItsEntryCrossesToTheVoters(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		leader := c.leader()
		time.Sleep(time.Minute) // so that it writes alone, and in one entry
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if len(message) < largeWriteBytes {
				return oneWay, false
			}
			return 20 * time.Second, false
		})
		var writes sync.WaitGroup
		for d, sql := range map[*device]string{leader: largeWrite, c.devices[3]: "INSERT INTO t VALUES (0, NULL)"} {
			writes.Go(func() {
				if d != leader {
					time.Sleep(time.Second)
				}
				if _, err := d.exec(sql); err != nil {
					c.Error(d.name, err)
				}
			})
		}
		writes.Wait()
	})
}

func TestAPhoneLeavesASourceThatLagsEverFurther(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		var feeding sync.Map // by phone
		var slow atomic.Pointer[ids.Device]
		var began time.Time
		c.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			if wire.Unmarshal(message, e) == nil && len(e.GetFeed().GetEntries()) > 0 {
				feeding.Store(to, from)
			}
			if id := slow.Load(); id != nil && to == *id && lane == link.Steady {
				return oneWay + time.Since(began), false // it gets entries at half the rate
			}
			return oneWay, false
		})
		phone := c.phoneFedByAFollower(leader, &feeding)
		source, _ := feeding.Load(phone.id)
		began = time.Now()
		slow.Store(new(source.(ids.Device)))
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() {
			for range 300 {
				_, _ = leader.exec(increment)
				time.Sleep(20 * time.Millisecond)
			}
		})
		for range 10 {
			time.Sleep(time.Second)
			asked := time.Now()
			if _, err := phone.count(strand.Fresh); err != nil || time.Since(asked) > 3*time.Second {
				c.Errorf("a read took %v: %v", time.Since(asked), err)
			}
		}
	})
}

// phoneFedByAFollower adds phones, each of which picks its source by its random key, until one hasn't picked the leader.
func (c *cluster) phoneFedByAFollower(leader *device, feeding *sync.Map) *device {
	for {
		phone := c.join("write")
		leader.mustExec(increment)
		time.Sleep(5 * time.Second)
		if source, fed := feeding.Load(phone.id); fed && source != leader.id {
			return phone
		}
	}
}
