package node_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
)

// To everyone else, a voter that its relays have given up is as one that has been destroyed.
func TestAVoterThatARecoveryCannotReachIsNamedAndSavesItsCommits(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, survivor := c.join("admin"), c.devices[2]
		admin.awaitFresh(0)
		c.isolate(admin)
		survivor.mustExec(increment)
		survivor.wantCount(strand.Fresh, 1)
		c.devices[0].crash()
		c.devices[1].crash()
		c.net.Unplug(survivor.id)
		c.net.SetFate(healthy)
		recovery, err := admin.strand().Recover(c.Context())
		if c.must(err); !slices.Contains(recovery.Unheard, survivor.id) {
			c.Fatal("the recovery names only", recovery.Unheard)
		}
		admin.wantCount(strand.Fresh, 0)
		survivor.stop()
		survivor.start()
		survivor.savesItsIncrementToFollow(admin)
	})
}

// savesItsIncrementToFollow demands that the device keeps its commit until its user follows, and then reports it.
func (d *device) savesItsIncrementToFollow(recovered *device) {
	d.Helper()
	time.Sleep(10 * time.Minute)
	d.wantCount(strand.Stale, 1)
	_, err := d.node.Join(d.Context(), recovered.invite("write"), d.name)
	d.must(err)
	d.eventually("a report", func() bool { return d.warnsOf("lists each row") })
	report, err := os.ReadFile(strings.TrimSuffix(d.abandoned()[0], "ite"))
	if err != nil || !strings.Contains(string(report), "VALUES (1, NULL)") {
		d.Fatalf("the report says %s (%v)", report, err)
	}
}

// This strand has no relay at which the voter could have listed the member.
func TestAMemberThatARecoveryHasNeverHeardOfSavesItsCommits(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin := c.join("admin")
		admin.stop()
		newcomer := c.join("write")
		newcomer.mustExec(increment)
		newcomer.wantCount(strand.Fresh, 1)
		c.devices[0].crash()
		admin.start()
		admin.mustRecover()
		admin.wantCount(strand.Fresh, 0)
		newcomer.savesItsIncrementToFollow(admin)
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
		phone.awaitFresh(0) // so its own replica shows the admin removed too
		if _, err := phone.node.Join(c.Context(), l, phone.name); !errors.Is(err, failure.Forbidden) || !strings.Contains(err.Error(), "--overrule") {
			c.Fatal("the link alone gave", err)
		}
		l.Overrule = true
		_, err := phone.node.Join(c.Context(), l, phone.name)
		c.must(err)
		time.Sleep(10 * time.Minute)
		phone.mustExec(increment)
		admin.wantCount(strand.Fresh, 1)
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
		phone.wantCount(strand.Fresh, 2)
		for range 3 { // the phone calls while the copy has the place
			w.restartWith(twin)
			time.Sleep(time.Second)
			w.restartWith(phone)
			phone.commitsWithin(time.Minute)
			time.Sleep(time.Minute)
			phone.commitsWithin(time.Second)
			time.Sleep(5 * time.Minute)
		}
		twin.stop()
		phone.commitsWithin(time.Second)
		phone.wantCount(strand.Fresh, 9)
	})
}
