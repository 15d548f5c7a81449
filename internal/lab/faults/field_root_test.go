//go:build namespaces

package faults

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
)

// These scenarios mount file systems, and so need root, or wait too long for the quick tests.

// A crash skipped entries, or lost what was acknowledged but not synced:
// github.com/etcd-io/etcd/blob/main/Documentation/postmortems/v3.5-data-inconsistency.md,
// jepsen.io/blog/2025-12-08-nats-2.12.1.
func TestPowerCuts(t *testing.T) {
	s := newStage(t, false)
	s.loadAll()
	for range 5 {
		leader, _ := s.leaderAndFollowers()
		for _, m := range []*machine{leader, s.devices[1]} {
			s.wait(200*time.Millisecond, time.Second)
			s.must(s.takeDown(s.ctx, m, kill, s.volume(m).losePower))
		}
		s.commit(s.devices[0])
		s.wait(200*time.Millisecond, time.Second)
		s.must(s.blackout())
	}
}

// After a full disk a node wouldn't start, even with space freed: github.com/canonical/dqlite/issues/309.
func TestFullDiskRefusesAndResumes(t *testing.T) {
	s := newStage(t, false)
	s.loadAll()
	leader, _ := s.leaderAndFollowers()
	for _, m := range []*machine{leader, s.devices[1]} {
		end := s.suffer("full", m.node, check.DiskFull)
		s.must(s.volume(m).fill(0))
		s.bloat(40) // so that it meets the limit while it appends, checkpoints and catches up
		s.must(s.volume(m).fill(0))
		s.crash(m)
		s.await(s.ctx, check.Answered, m.name+" to refuse a queued write", func(context.Context) error {
			if op := s.newUser(m.node).queue(); op.Code != failure.DiskFull {
				return failure.New(failure.Invalid, "it answered %q", op.Code)
			}
			return nil
		})
		s.must(failureOf(s.read(m.node, check.Stale)))
		s.must(s.volume(m).unfill())
		s.awaitWhole(s.ctx, m)
		end()
	}
	s.sameBloat(s.devices[0], leader, s.devices[1])
}

// A leader with a hung disk kept its followers content while nothing committed: github.com/hashicorp/raft/issues/503.
func TestLeaderWithHungDiskIsReplaced(t *testing.T) {
	s := newStage(t, false)
	s.loadAll()
	leader, _ := s.leaderAndFollowers()
	defer s.suffer("hung", leader.node, check.Stalled)()
	s.must(s.volume(leader).freeze())
	s.within(5*time.Second, "committing without the leader's disk", func() { s.commit(s.devices[0]) })
	s.within(5*time.Second, "a stale read beside a hung disk", func() { s.must(failureOf(s.read(leader.node, check.Stale))) })
	s.must(s.volume(leader).thaw())
}

// Nothing on the voter's disk shows that it has gone back. The only voter that it meets has seen it further along,
// but lacks the last commits, so electing either would lose them.
func TestWitnessStopsRolledBackVoter(t *testing.T) {
	s := newStage(t, false)
	_, followers := s.leaderAndFollowers()
	victim := followers[0]
	s.must(s.takeDown(s.ctx, victim, kill, s.volume(victim).saveBlocks))
	s.awaitWhole(s.ctx, victim)
	s.loadAll()
	time.Sleep(5 * time.Second) // followers greet one another after two busy seconds
	for _, n := range s.nodes() {
		n.stopLoad()
	}
	s.loseLastCopy(victim, s.volume(victim).restoreBlocks)
}

// A feed that takes longer to arrive than its follower waits must not be asked for again and again, until the link
// carries nothing but repeats.
func TestBacklogCrossesASlowLinkOnce(t *testing.T) {
	const megabytes = 3
	s := newStage(t, false)
	phone := s.devices[1]
	host := s.bed.Host(phone.process)
	s.must(s.holdStill(phone, func() {
		s.must(host.SetLink(netlab.Link{Delay: 40 * time.Millisecond, Down: 2 * netlab.Mbit}))
		s.bloat(megabytes)
	}))
	before := host.Traffic().ReceivedBytes
	s.awaitWhole(s.ctx, phone)
	if received := host.Traffic().ReceivedBytes - before; received > 2*megabytes<<20 {
		t.Errorf("a backlog of %d MB took %d MB to deliver", megabytes, received>>20)
	}
	s.must(host.SetLink(netlab.Link{}))
}

// A stale read beside a slow disk shows the state before the change that woke the live query.
func TestLiveQueryCatchesUpAfterAHungDisk(t *testing.T) {
	s := newStage(t, false)
	watcher := s.devices[1]
	s.commit(watcher)
	ctx, cancel := context.WithCancel(s.ctx)
	var following sync.WaitGroup
	following.Go(func() { s.followLive(ctx, watcher.node) })
	defer following.Wait()
	defer cancel()
	time.Sleep(pollInterval)
	end := s.suffer("hung", watcher.node, check.Stalled)
	s.must(s.volume(watcher).freeze())
	s.commit(s.devices[0])
	time.Sleep(2 * time.Second)
	s.must(s.volume(watcher).thaw())
	end()
	s.awaitWhole(s.ctx, watcher)
	time.Sleep(check.LiveLimit + time.Second)
}

// The other recoveries name the lost voters. Unnamed, they must be waited for until their relays say that they are gone.
func TestRecoveryWaitsOutVotersThatNobodyNames(t *testing.T) {
	s := newStage(t, true)
	admin := s.admin()
	var last check.Op
	s.without([]*machine{admin}, func() {
		last = s.commit(s.devices[1])
		s.must(failureOf(s.read(s.devices[1].node, check.Fresh)))
		s.stayDead(s.voters...)
	})
	recovery, err := s.recoverOn(s.ctx, admin.node, "", nil)
	s.must(err)
	if recovery.Adopted < last.Position {
		t.Errorf("with %d committed, the recovery is %+v", last.Position, recovery)
	}
	for _, m := range s.voters {
		s.must(s.takeDown(s.ctx, m, kill, func() error { return nil }))
	}
	if !s.follow(s.session, admin, append(s.voters, s.devices[1])...) {
		t.Fatal("not all have followed")
	}
	s.commit(s.devices[1])
}
