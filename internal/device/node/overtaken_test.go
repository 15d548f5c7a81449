package node_test

import (
	"bytes"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/strands/strand"
)

// overtake writes so much that a sleeper copies pages, and wakes it.
func (d *device) overtake(sleeper *device) {
	for range 20 {
		d.mustExec("UPDATE t SET pad = randomblob(2000000)")
	}
	time.Sleep(time.Minute)
	sleeper.start()
	sleeper.eventually("a read", func() bool { _, err := sleeper.count(strand.Fresh); return err == nil })
}

func TestAReplicaThatARolledBackStrandHasOvertakenSavesItsCommits(t *testing.T) {
	testOvertaken(t, func(*device) {})
}

func TestAFailedReadDoesNotLetACopyOverwriteCommitsThatTheStrandLacks(t *testing.T) {
	var failed atomic.Bool
	testOvertaken(t, func(phone *device) {
		phone.inject(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && !failed.Load() && bytes.Contains(debug.Stack(), []byte("isLackingIn")) {
				failed.Store(true)
				return syscall.ENOMEM
			}
			return nil
		})
	})
	if !failed.Load() {
		t.Error("no read failed")
	}
}

func testOvertaken(t *testing.T, prepare func(phone *device)) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		prepare(phone)
		image := voter.image()
		phone.awaitFresh(0)
		id := phone.queue(increment)
		phone.settled(id)
		phone.wantCount(strand.Fresh, 1)
		phone.stop()
		voter.crash()
		voter.fs = image
		voter.start()
		voter.overtake(phone)
		time.Sleep(time.Minute)
		phone.wantCount(strand.Fresh, 1)
		if w := phone.settled(id); w.State != outbox.Committed || len(phone.abandoned()) != 1 || !phone.warnsOf(phone.copies) {
			c.Errorf("the write is %+v, and it has saved %v", w, phone.abandoned())
		}
	})
}

func TestAnOvertakenReplicaSavesTheCommitsOfAnotherDevice(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		image := voter.image()
		voter.commitsWithin(time.Minute)
		phone.awaitFresh(1)
		phone.stop()
		voter.crash()
		voter.fs = image
		voter.start()
		voter.overtake(phone)
		phone.wantCount(strand.Fresh, 0)
		if len(phone.abandoned()) != 1 {
			c.Error("it has saved", phone.abandoned())
		}
	})
}

func TestAReplicaThatIsOnlyFarBehindAbandonsNothing(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.settled(phone.queue(increment))
		voter.mustExec(increment)
		phone.awaitFresh(2)
		phone.stop()
		voter.crash()
		voter.start()
		voter.overtake(phone)
		phone.wantCount(strand.Fresh, 2)
		if len(phone.abandoned()) > 0 {
			c.Error("it has saved", phone.abandoned())
		}
	})
}

func TestAnOvertakenReplicaSavesTheCommitsOfADeviceThatWroteOn(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		voter, phone, writer := c.devices[0], c.devices[1], c.devices[2]
		image := voter.image()
		writer.commitsWithin(time.Minute)
		phone.awaitFresh(1)
		phone.stop()
		voter.crash()
		voter.fs = image
		voter.start()
		time.Sleep(time.Minute)
		writer.awaitFresh(0)
		writer.overtake(phone)
		phone.wantCount(strand.Fresh, 0)
		if len(phone.abandoned()) != 1 {
			c.Error("it has saved", phone.abandoned())
		}
	})
}

func TestAnOvertakenAdminThatRecoversSavesItsCommits(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		phone.stop()
		image := voter.image()
		voter.commitsWithin(time.Minute)
		admin.awaitFresh(1)
		admin.stop()
		voter.crash()
		voter.fs = image
		voter.start()
		voter.overtake(phone)
		voter.crash()
		admin.start()
		admin.mustRecover(voter)
		admin.wantCount(strand.Fresh, 0)
		if len(admin.abandoned()) != 1 || !admin.warnsOf(admin.copies) {
			c.Error("it has saved", admin.abandoned())
		}
	})
}
