package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
)

// cutFromLeader leaves a device and the leader no relay in common. The other voters keep both.
func (w *world) cutFromLeader() (admin, leader *device, voters []*device) {
	voters = w.foundWith(3)
	w.list(voters[0], w.relays[1], nil)
	admin = w.admit(voters[0], w.newNode(), "admin")
	time.Sleep(time.Minute)
	leader = w.leader()
	w.block(w.hosts[leader], w.relays[1].host, true)
	w.block(w.hosts[admin], w.relays[0].host, true)
	time.Sleep(2 * time.Minute)
	return admin, leader, voters
}

func TestARecoveryIsRefusedBesideAMajorityWhoseLeaderIsOutOfReach(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		admin, leader, voters := w.cutFromLeader()
		leader.commitsWithin(time.Minute)
		admin.isRefusedARecovery(failure.Invalid, w.followers(leader)[0])
		leader.wantCount(strand.Fresh, 2)
		admin.mustRecover(voters...)
	})
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/member-cut-from-leader.md.
func TestAMemberThatReachesEveryVoterButTheLeaderCommits(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		member, leader, _ := w.cutFromLeader()
		leader.mustExec(increment)
		for range 20 {
			if _, err := member.exec(increment); !errors.Is(err, failure.NoQuorum) {
				w.Fatalf("the write gave %v: %s", err, faultIsGone)
			}
		}
	})
}

func TestAMemberThatCannotReachTheLeaderIsToldSo(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		member, leader, _ := w.cutFromLeader()
		for range 10 {
			_, err := member.exec(increment)
			if want := "can't reach their leader, " + leader.id.Short(); err == nil || !strings.Contains(err.Error(), want) {
				w.Fatalf("the write gave %v, want %q", err, want)
			}
		}
	})
}
