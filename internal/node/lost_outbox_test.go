package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/strand"
)

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
// A write that is queued offline is on one disk, so nothing knows of it once an older backup has replaced that.
func TestAQueuedWriteThatARestoredDiskLacksGetsAVerdict(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.stop()
		backup := phone.fs.CrashClone(vfs.CrashCloneCfg{})
		c.isolate(phone)
		phone.start()
		lost := phone.queue(increment)
		phone.stop()
		phone.fs = backup
		phone.copyFolder()
		c.net.SetFate(healthy)
		phone.start()
		phone.settled(phone.queue("UPDATE t SET n = n + 10"))
		if w, err := phone.strand().Outbox().Get(lost); err == nil {
			c.Errorf("the write is %s, so the fault is gone: have this test demand a verdict, and take the fault out of the manual", w.State)
		}
		// Meanwhile it must not commit unseen, and the user must be warned.
		phone.wantCount(strand.Fresh, 10)
		c.eventually("the warning", func() bool { return phone.warnsOf("restored, copied or emptied") })
	})
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
// The leader keeps the order of each run's writes, and knows of no order between the runs of one device.
func TestAQueuedWriteThatABackupBringsBackDoesNotCommitAfterLaterOnes(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.stop()
		without := phone.fs.CrashClone(vfs.CrashCloneCfg{})
		c.isolate(phone)
		phone.start()
		first := phone.queue("UPDATE t SET n = 1")
		phone.stop()
		with := phone.fs.CrashClone(vfs.CrashCloneCfg{})
		phone.fs = without
		phone.copyFolder()
		c.net.SetFate(healthy)
		phone.start()
		phone.settled(phone.queue("UPDATE t SET n = 2"))
		phone.restore(with)
		phone.settled(first)
		if n, err := c.devices[0].count(strand.Fresh); err != nil || n != 1 {
			c.Errorf("the count is %d (%v), so the fault is gone: have this test demand 2, and take the fault out of the manual", n, err)
		}
	})
}
