package node_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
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
		e := envelopeOf(message)
		if len(e.GetFeed().GetEntries()) > 0 {
			feeding.Store(to, from)
		}
		if e.GetFollow() != nil && to == leader.id { // or a watcher would go there
			return oneWay, true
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

// watchIdly returns a phone that has had a live query for some minutes, in which nothing has happened.
func (c *cluster) watchIdly() (phone *device, stop func()) {
	phone = c.devices[3]
	stop = phone.strand().Watch().Close
	phone.wantCount(strand.Stale, 0)
	time.Sleep(2 * time.Minute)
	return phone, stop
}

func TestAnIdleLiveQueryAsksTwiceAMinute(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		_, stop := c.watchIdly()
		defer stop()
		// Each minute has two checks, and one round of probes among the voters.
		if sent := c.overhear(nil, func() { time.Sleep(10 * time.Minute) }); len(sent) > 10*(2*2+4)+4 {
			c.Error("ten minutes took", len(sent), "messages")
		}
	})
}

func TestAnIdleLiveQuerySoonShowsACommitWhateverHasFailed(t *testing.T) {
	faults := map[string]func(c *cluster, leader, phone *device){
		"nothing":             func(*cluster, *device, *device) {},
		"the leader dies":     func(_ *cluster, leader, _ *device) { leader.crash() },
		"the leader restarts": func(_ *cluster, leader, _ *device) { leader.crash(); leader.start() },
		"the leader is cut off from the other voters": func(c *cluster, leader, phone *device) {
			c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
				return oneWay, (from == leader.id && to != phone.id) || (to == leader.id && from != phone.id)
			})
		},
		"the entry is lost": func(c *cluster, _, phone *device) {
			until := time.Now().Add(time.Second)
			c.net.SetFate(func(_, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
				return oneWay, to == phone.id && time.Now().Before(until)
			})
		},
	}
	for name, strike := range faults {
		for _, rest := range []time.Duration{0, 15 * time.Second} { // so that one is far from the phone's next check
			t.Run(name, func(t *testing.T) {
				run(t, 3, 1, func(c *cluster) {
					phone, stop := c.watchIdly()
					defer stop()
					time.Sleep(rest)
					leader := c.leader()
					payer := c.followers(leader)[0]
					strike(c, leader, phone)
					position := payer.mustExec(increment).Position
					if time.Sleep(2500 * time.Millisecond); phone.strand().Status().Position != position {
						c.Error("the phone's replica is frozen")
					}
				})
			})
		}
	}
}

func TestAnIdleLiveQueryOutlastsItsLeadersDisk(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		hung := map[ids.Device]*atomic.Bool{}
		for _, d := range c.devices[:3] {
			hung[d.id] = d.hangable()
		}
		phone, stop := c.watchIdly()
		defer stop()
		leader := c.leader()
		hung[leader.id].Store(true)
		defer hung[leader.id].Store(false)
		for range 10 {
			phone.awaitPosition(c.followers(leader)[0].mustExec(increment).Position, 2500*time.Millisecond)
			time.Sleep(3 * time.Second)
		}
	})
}

func TestAnIdleLiveQueryHearsOfANewLeaderOnceItsOwnLinkIsBack(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, 20 * time.Second, time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				phone, stop := c.watchIdly()
				defer stop()
				leader, back := c.leader(), time.Now().Add(outage)
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					if from == phone.id || to == phone.id {
						return oneWay, time.Now().Before(back)
					}
					return oneWay, from == leader.id || to == leader.id
				})
				position := c.followers(leader)[0].mustExec(increment).Position
				time.Sleep(time.Until(back))
				phone.awaitPosition(position, 5*time.Second)
			})
		})
	}
}

func TestVotersRecordOnlyTheWatchersThatRelyOnThem(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		want := func(when string, wait time.Duration, watchers int) {
			time.Sleep(wait)
			for _, voter := range c.devices[:3] {
				if got := len(voter.strand().Membership().GetWatchers()); got != watchers {
					c.Errorf("%s, %s has %d watchers on its disk, want %d", when, voter.name, got, watchers)
				}
			}
		}
		phone := c.devices[3]
		watcher := phone.strand().Watch()
		want("after a glance", 5*time.Second, 0)
		want("after a long watch", time.Minute, 1)
		phone.node.Suspend()
		want("once the phone sleeps", 5*time.Second, 0)
		phone.node.Resume()
		want("an hour after it woke", time.Hour, 1)
		watcher.Close()
		want("after the watch", time.Minute, 0)
	})
}
