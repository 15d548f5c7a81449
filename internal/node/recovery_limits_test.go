package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/strand"
)

// These tests are expected to fail: each shows an open fault, and passes only for as long as that is there.
// journal/recovery-limits.md says what was tried, and journal/bug-copy-hides-only-voter.md covers the last.

func TestARecoveryKeepsTheCommitsOfAMemberThatItHasNeverHeardOf(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin := c.join("admin")
		admin.stop()
		newcomer := c.join("write")
		newcomer.mustExec(increment)
		newcomer.wantCount(strand.Fresh, 1)
		c.devices[0].crash()
		admin.start()
		admin.mustRecover()
		admin.wantIncrementLost()

		// Meanwhile the newcomer must save what it holds.
		_, err := newcomer.node.Join(c.Context(), admin.invite("write"), newcomer.name)
		if c.must(err); len(newcomer.abandoned()) != 1 {
			c.Fatal("the newcomer has saved", newcomer.abandoned())
		}
	})
}

func TestAMemberFollowsARecoveryThatAThiefDisputes(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		stolen, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		phone.stop()
		stolen.stop()
		admin.mustRecover()
		admin.remove(stolen)
		l := admin.invite("write")
		c.isolate(stolen)
		stolen.start()
		stolen.remove(admin)
		c.net.SetFate(healthy)
		c.eventually("the admin halts", func() bool { return admin.strand().Membership().Halted() })
		admin.follow(admin)
		phone.start()
		if _, err := phone.node.Join(c.Context(), l, phone.name); !errors.Is(err, failure.Forbidden) {
			c.Errorf("the link gave %v: %s", err, faultIsGone)
		}
	})
}

func TestMembersReachAnOnlyVoterBesideARunningCopyOfIt(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		original := w.foundWith(1)[0]
		phone := w.admit(original, w.newNode(), "write")
		time.Sleep(10 * time.Second)
		twin := &device{cluster: w.cluster, name: "twin", fs: original.snapshot()}
		twin.copyFolder()
		w.devices, w.hosts[twin] = append(w.devices, twin), w.newHost()
		w.restartWith(twin)
		time.Sleep(3 * time.Minute)
		original.mustExec(increment)
		if _, err := phone.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) {
			w.Errorf("a fresh read gave %v: %s", err, faultIsGone)
		}

		// Meanwhile stopping the copy must mend it.
		twin.stop()
		phone.commitsWithin(time.Minute)
		phone.wantCount(strand.Fresh, 3)
	})
}
