package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/strands/strand"
)

// overhear returns the messages that are sent during do, and loses those that lose picks.
func (c *cluster) overhear(lose func(*wire.Envelope) bool, do func()) (sent []*wire.Envelope) {
	var mu sync.Mutex
	c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		c.must(wire.Unmarshal(message, e))
		mu.Lock()
		defer mu.Unlock()
		sent = append(sent, e)
		return oneWay, lose != nil && lose(e)
	})
	do()
	c.net.SetFate(healthy)
	mu.Lock()
	defer mu.Unlock()
	return sent
}

func amongVoters(messages []*wire.Envelope) (n int) {
	for _, e := range messages {
		if e.GetPeer() != nil {
			n++
		}
	}
	return n
}

func TestAnOccasionalCommitCostsNoHeartbeats(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		const commits = 20
		phone := c.devices[3]
		time.Sleep(time.Minute)
		phone.mustExec(increment)
		time.Sleep(700 * time.Millisecond)
		sent := c.overhear(nil, func() {
			for range commits {
				phone.mustExec(increment)
				time.Sleep(700 * time.Millisecond)
			}
		})
		// Each follower gets the entry and then the commit, and answers the first.
		if n := amongVoters(sent); n > 6*commits {
			c.Fatalf("the voters exchanged %d messages for %d commits", n, commits)
		}
	})
}

func TestAFollowerThatMissesTheNewsOfACommitCallsNoElection(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader, lost := c.leader(), 0
		time.Sleep(time.Minute)
		leader.mustExec(increment)
		time.Sleep(500 * time.Millisecond)
		sent := c.overhear(func(e *wire.Envelope) bool {
			m := new(raftpb.Message)
			if c.must(proto.Unmarshal(e.GetPeer().GetRaft(), m)); m.GetType() != raftpb.MsgApp || len(m.GetEntries()) > 0 {
				return false
			}
			lost++
			return lost == 1
		}, func() {
			leader.mustExec(increment)
			time.Sleep(time.Minute)
		})
		if lost == 0 {
			c.Fatal("the commit was not announced")
		}
		for _, e := range sent {
			m := new(raftpb.Message)
			if c.must(proto.Unmarshal(e.GetPeer().GetRaft(), m)); m.GetType() == raftpb.MsgPreVote {
				c.Fatal("a follower stood for election")
			}
		}
		for _, d := range c.devices {
			d.wantCount(strand.Stale, 2)
		}
	})
}

func TestAQuietLeaderRetriesALostEntry(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader, lost := c.leader(), 0
		time.Sleep(time.Minute)
		leader.mustExec(increment)
		time.Sleep(500 * time.Millisecond)
		began := time.Now()
		c.overhear(func(e *wire.Envelope) bool {
			if e.GetPeer() != nil {
				lost++
			}
			return e.GetPeer() != nil && lost <= 2
		}, func() { leader.mustExec(increment) })
		if took := time.Since(began); took > 400*time.Millisecond || c.leader() != leader {
			c.Fatal("the commit took", took)
		}
	})
}

func TestAMomentAwakeCostsAnUnusedStrandNothing(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		time.Sleep(time.Minute)
		phone.wantCount(strand.Fresh, 0)
		phone.node.Suspend()
		position := c.devices[0].mustExec(increment).Position
		time.Sleep(5 * time.Second)
		if sent := c.overhear(nil, func() { phone.node.Resume(); time.Sleep(4 * time.Second) }); len(sent) > 0 {
			c.Fatal("waking sent", sent)
		}
		if time.Sleep(17 * time.Second); phone.strand().Status().Position != position {
			c.Fatal("a device that stays awake must catch up unasked")
		}

		phone.node.Suspend()
		position = c.devices[0].mustExec(increment).Position
		time.Sleep(time.Hour)
		phone.node.Resume()
		if time.Sleep(time.Second); phone.strand().Status().Position != position {
			c.Fatal("a device that has slept long must catch up at once")
		}
	})
}

func TestTheFeedGoesAtThePaceOfItsUse(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, leader := c.devices[3], c.leader()
		// fed returns the feed's messages during 10 s of 20 commits a second, which the phone sees whole.
		fed := func(everySecond func()) (n int) {
			for _, e := range c.overhear(nil, func() {
				for i := range 200 {
					if i%20 == 0 {
						everySecond()
					}
					leader.mustExec(increment)
					time.Sleep(10 * time.Millisecond)
				}
			}) {
				if e.GetFeed() != nil {
					n++
				}
			}
			// At this rate editions are 3 s apart. The last commit may just miss one, and the next is due within a slot of being made.
			time.Sleep(3600 * time.Millisecond)
			if got, want := phone.strand().Status().Position, leader.strand().Status().Position; got != want {
				c.Fatalf("the phone is at %d of %d", got, want)
			}
			return n
		}
		time.Sleep(time.Minute)
		fed(func() {})
		idle := fed(func() {})
		writing := fed(func() { phone.mustExec(increment) })
		reading := fed(func() { _, _ = phone.count(strand.Stale) })
		if idle > 20 || writing < 15 || writing > 22 || reading < 185 {
			c.Fatalf("idle it got %d messages, writing %d, and reading %d", idle, writing, reading)
		}
		if afterwards := fed(func() {}); afterwards > 40 {
			c.Fatalf("a few seconds after its last read it got %d messages", afterwards)
		}
		for range 2 { // the slower pace costs a fresh read nothing
			fed(func() {})
			leader.mustExec(increment)
			leader.mustExec(increment)
			began := time.Now()
			if _, err := phone.count(strand.Fresh); err != nil || time.Since(began) > 2*oneWay+oneWay/2 {
				c.Fatal("a fresh read took", time.Since(began), err)
			}
		}
	})
}

func TestAPhoneThatSleepsRightAfterPayingHasItsPayment(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		for range 10 {
			time.Sleep(time.Minute)
			c.devices[0].mustExec(increment)
			position := phone.mustExec(increment).Position
			if time.Sleep(5 * oneWay); phone.strand().Status().Position != position {
				c.Fatal("the phone lacks its own commit")
			}
		}
	})
}

func TestAPhoneThatWakesForItsIdleCheckStaysSubscribed(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.node.Suspend()
		time.Sleep(time.Hour)
		phone.node.Resume()
		var position uint64
		for range 400 {
			position = c.devices[0].mustExec("UPDATE t SET pad = randomblob(150)").Position
		}
		if time.Sleep(3 * time.Second); phone.strand().Status().Position != position {
			c.Fatal("the feed stopped at", phone.strand().Status().Position)
		}
	})
}

func TestAPhoneThatWakesOnlyToPayIsFedWhenItReads(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.wantCount(strand.Fresh, 0)
		for i, then := range []func(){
			func() {},
			func() { time.Sleep(21 * time.Second); c.isolate(phone) },
		} {
			phone.node.Suspend()
			c.devices[0].mustExec(increment)
			time.Sleep(time.Minute)
			phone.node.Resume()
			sent := c.overhear(nil, func() { phone.mustExec(increment); phone.mustExec(increment); time.Sleep(3 * time.Second) })
			if slices.ContainsFunc(sent, func(e *wire.Envelope) bool { return e.GetFeed() != nil || e.GetFollow() != nil }) {
				c.Fatal("the phone subscribed")
			}
			then()
			phone.wantCount(strand.Stale, int64(3*i+3))
		}
	})
}

// After an hour the phone is also due its check.
func TestAWokenPhoneHearsOfARejectionAsSoonAsOfACommit(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		pay := func(slept time.Duration, sql string) (took time.Duration, err error) {
			phone.node.Suspend()
			time.Sleep(slept)
			c.devices[0].mustExec(increment)
			phone.node.Resume()
			began := time.Now()
			time.AfterFunc(5*oneWay/2, func() { _, _ = c.devices[0].exec(increment) }) // too late for a feed's first message
			receipt, err := phone.exec(sql)
			phone.strand().Transactions().PlaceFailure(c.Context(), receipt, err)
			return time.Since(began), err
		}
		for _, slept := range []time.Duration{time.Minute, time.Hour} {
			committed, err := pay(slept, increment)
			c.must(err)
			if rejected, err := pay(slept, "UPDATE t SET n = -1"); err == nil || rejected > committed+oneWay/2 {
				c.Errorf("after %v, a commit took %v, and %v took %v", slept, committed, err, rejected)
			}
		}
	})
}

func TestAStaleReadIsNotBehindARejectionWithoutSayingSo(t *testing.T) {
	for name, c := range map[string]struct{ wakes, isCutOff bool }{"woken": {true, false}, "woken and cut off": {true, true}, "busy": {}} {
		t.Run(name, func(t *testing.T) {
			wakes, isCutOff := c.wakes, c.isCutOff
			run(t, 3, 1, func(c *cluster) {
				phone := c.devices[3]
				phone.node.Suspend()
				time.Sleep(time.Minute)
				c.devices[0].mustExec(increment)
				if phone.node.Resume(); !wakes {
					phone.wantCount(strand.Fresh, 1)
					phone.strand().Transactions().PlaceFailure(c.Context(), phone.mustExec(increment), nil)
				}
				c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					if e := new(wire.Envelope); to == phone.id && wire.Unmarshal(message, e) == nil && e.GetFeed() != nil {
						return 5 * oneWay, isCutOff
					}
					return oneWay, false
				})
				rejectedAt := c.devices[0].mustExec(increment).Position
				receipt, err := phone.exec("UPDATE t SET n = -1")
				if receipt = phone.strand().Transactions().PlaceFailure(c.Context(), receipt, err); err == nil || wakes && receipt.FailedAt != rejectedAt {
					c.Fatalf("after a commit at %d, the write gave %+v, %v", rejectedAt, receipt, err)
				}
				reading, err := phone.strand().Read(c.Context(), strand.Stale)
				c.must(err)
				defer reading.Release()
				if isBehind := reading.Env.Position < rejectedAt; isBehind != isCutOff || reading.LacksOwnWrites != isCutOff {
					c.Errorf("after a rejection at %d, a stale read has %+v", rejectedAt, reading.Stamp())
				}
			})
		})
	}
}

func TestIdleDevicesCheckTheirFeedsAtDifferentMoments(t *testing.T) {
	const phones = 5
	run(t, 1, phones, func(c *cluster) {
		time.Sleep(2 * feed.IdleCheck)
		checks, moments := 0, 0
		for range feed.IdleCheck / time.Second {
			sent := c.overhear(nil, func() { time.Sleep(time.Second) })
			if n := len(slices.DeleteFunc(sent, func(e *wire.Envelope) bool { return e.GetFollow() == nil })); n > 0 {
				checks, moments = checks+n, moments+1
			}
		}
		if checks != phones || moments < 3 {
			c.Fatalf("%d devices made %d checks, in %d different seconds", phones, checks, moments)
		}
	})
}

func TestAnOnlineMemberOfABusyStrandPaysWithoutAProbe(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, leader := c.devices[3], c.leader()
		time.Sleep(time.Minute)
		phone.mustExec(increment)
		for spell := range 8 {
			for range 60 + 3*spell {
				leader.mustExec(increment)
			}
			began := time.Now()
			if phone.mustExec(increment); time.Since(began) > 5*oneWay {
				c.Fatal("the payment took", time.Since(began))
			}
		}
	})
}

func TestAPhoneThatWakesOnlyToPayLeavesItsCopyUnfinishedUntilItReads(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.node.Suspend()
		for range 20 {
			c.devices[0].mustExec("INSERT INTO t VALUES (0, randomblob(500000))")
		}
		time.Sleep(time.Minute)
		phone.node.Resume()
		_, _ = phone.count(strand.Stale)
		if time.Sleep(6 * oneWay); phone.strand().Status().CatchUp == nil {
			c.Fatal("no copy is under way")
		}
		phone.node.Suspend()
		time.Sleep(time.Minute)
		phone.node.Resume()
		sent := c.overhear(nil, func() { phone.mustExec(increment); time.Sleep(3 * time.Second) })
		if slices.ContainsFunc(sent, func(e *wire.Envelope) bool { return e.GetCall().GetPages() != nil }) {
			c.Fatal("the phone went on with its copy")
		}
		began := time.Now()
		if phone.wantCount(strand.Fresh, 1); time.Since(began) > 1500*time.Millisecond {
			c.Fatal("the read waited", time.Since(began))
		}
	})
}

func TestAPhoneThatOnlyWritesIsSeldomSentEntries(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, leader := c.devices[3], c.leader()
		pay := func(length time.Duration, afterEach func()) (fed int) {
			for _, e := range c.overhear(nil, func() {
				for began := time.Now(); time.Since(began) < length; afterEach() {
					phone.mustExec(increment)
				}
			}) {
				fed += min(len(e.GetFeed().GetEntries()), 1)
			}
			return fed
		}
		time.Sleep(time.Minute)
		pay(10*time.Second, func() {})
		if fed := pay(15*time.Second, func() {}); fed < 3 || fed > 4 {
			c.Fatalf("it was sent entries %d times in 15 s", fed)
		}
		if time.Sleep(6 * time.Second); phone.strand().Status().Position != leader.strand().Status().Position {
			c.Fatal("the phone did not catch up afterwards")
		}
		_, _ = phone.count(strand.Stale)
		pay(10*time.Second, func() {})
		if fed := pay(6*time.Second, func() {}); fed < 9 || fed > 11 {
			c.Fatalf("soon after a read it was sent entries %d times in 6 s", fed)
		}
	})
}
