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

func TestALiveQueryLeavesAVoterThatHasFallenBehind(t *testing.T) {
	for _, fault := range []string{"hung disk", "cut off from the leader"} {
		for _, busy := range []bool{false, true} {
			t.Run(fault+map[bool]string{true: ", busy"}[busy], func(t *testing.T) {
				run(t, 3, 0, func(c *cluster) { c.outrunASource(fault == "hung disk", busy) })
			})
		}
	}
}

// outrunASource keeps commits from the voter that feeds a watching phone. Only the replica's index is looked at,
// since a read might mend the feed.
func (c *cluster) outrunASource(hang, busy bool) {
	hung := map[ids.Device]*atomic.Bool{}
	for _, d := range c.devices {
		hung[d.id] = d.hangable()
	}
	leader := c.leader()
	var feeding sync.Map
	var cut atomic.Pointer[ids.Device]
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if e := new(wire.Envelope); wire.Unmarshal(message, e) == nil && len(e.GetFeed().GetEntries()) > 0 {
			feeding.Store(to, from)
		}
		d := cut.Load()
		return oneWay, d != nil && (from == leader.id && to == *d || from == *d && to == leader.id)
	})
	phone := c.phoneFedByAFollower(leader, &feeding)
	defer phone.strand().Watch().Close()
	time.Sleep(time.Minute)
	leader.mustExec(increment)
	time.Sleep(time.Second)
	fedBy, _ := feeding.Load(phone.id)
	source := fedBy.(ids.Device)
	if source == leader.id {
		c.Fatal("the leader feeds the phone")
	}
	if hang {
		hung[source].Store(true)
		defer hung[source].Store(false)
	} else {
		cut.Store(&source)
	}
	position := leader.mustExec(increment).Position
	for began := time.Now(); phone.strand().Status().Position < position; time.Sleep(300 * time.Millisecond) {
		if time.Since(began) > 25*time.Second {
			c.Fatal("the phone's replica is frozen")
		}
		if busy {
			leader.mustExec(increment)
		}
	}
}

func TestAVoterThatIsCutOffFromItsLeaderAloneKeepsItsLiveQueriesGoing(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		cut, third := c.followers(leader)[0], c.followers(leader)[1]
		defer cut.strand().Watch().Close()
		cut.wantCount(strand.Stale, 0)
		seat := cut.strand().Membership().GetSeat()
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay, from == leader.id && to == cut.id || from == cut.id && to == leader.id
		})
		for _, pause := range []time.Duration{0, time.Second, time.Minute} {
			time.Sleep(pause)
			position := leader.mustExec(increment).Position
			for began := time.Now(); cut.strand().Status().Position < position; time.Sleep(300 * time.Millisecond) {
				if time.Since(began) > 25*time.Second {
					c.Fatal("the voter's replica is frozen")
				}
			}
		}
		leader.crash()
		third.awaitCount(3)
		if third.mustExec(increment); cut.strand().Membership().GetSeat() != seat {
			c.Error("it lost its seat")
		}
	})
}
