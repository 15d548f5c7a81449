package node_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/strand"
)

func TestAHostThatIsShortOfDiskDeletesTheStrandsThatHaveRemovedIt(t *testing.T) {
	for name, short := range map[string]struct {
		free  uint64
		write string
	}{
		"for growth":     {100 * megabyte, grow(6 * megabyte)},
		"for any commit": {40 * megabyte, addsNothing},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				host := c.newHost(node.HostQuota{Bytes: 1 << 30})
				free := host.startWithFree(900 * megabyte)
				gone, staying := c.newFounder(), c.guestsOf(host, 1)[0]
				c.must(gone.node.Enlist(c.Context(), host.node.HostAddress(), gone.hostLink(), 0))
				c.awaitVoters(2, gone)
				gone.remove(host)
				time.Sleep(time.Minute)
				if staying.mustExec(grow(2 * megabyte)); len(host.node.Strands()) != 2 {
					c.Fatal("with room to spare, the host has deleted a strand")
				}
				staying.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
				free.Store(short.free)
				time.Sleep(time.Minute)
				_, _ = staying.exec(short.write) // the disk has no room for it yet
				c.eventually("the deletion", func() bool { return len(host.node.Strands()) == 1 })
			})
		})
	}
}

func TestStatusWarnsWhenOnlyRefillingIsRefused(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member := c.devices[0], c.devices[1]
		warned := func() bool {
			c.must(member.strand().Poll(c.Context()))
			return strings.Contains(strings.Join(member.strand().Status().Warnings, " "), "nearly full")
		}
		free := voter.startWithFree(900 * megabyte)
		c.eventually("a commit", func() bool { _, err := member.exec(grow(8 * megabyte)); return err == nil })
		member.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
		if time.Sleep(time.Minute); warned() {
			c.Fatal("it warns with room to spare")
		}
		free.Store(78 * megabyte)
		time.Sleep(time.Minute)
		_, err := member.exec(grow(2 * megabyte))
		if c.wantCode(err, failure.DiskFull); !warned() {
			c.Fatal("it says only", member.strand().Status().Warnings)
		}
	})
}

func TestVotersThatRestartOnFullDisksAreNoMajorityForAWrite(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		member := c.devices[3]
		member.mustExec(increment)
		leader := c.leader()
		for _, voter := range c.devices[:3] {
			if voter != leader {
				voter.startWithFree(40 * megabyte)
			}
		}
		time.Sleep(time.Minute)
		_, err := member.exec(increment)
		c.wantCode(err, failure.NoQuorum)
		time.Sleep(time.Minute)
		member.wantCount(strand.Fresh, 1) // no entry is left that they would have to take first
	})
}

func TestACopyTakesThePagesWhenItsDiskRefusesAnEntryOfTheLog(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.startWithFree(66 * megabyte)
		phone.stop()
		voter.mustExec("INSERT INTO t SELECT 0, zeroblob(1000000) FROM generate_series(1, 56)")
		voter.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
		voter.mustExec(increment)
		phone.start()
		c.eventually("a fresh read", func() bool { n, err := phone.count(strand.Fresh); return err == nil && n == 1 })
	})
}

// mostInUse returns the most bytes that a device's replica has in use while work runs, and as that ends.
func (d *device) mostInUse(work func()) (most int64) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		work()
	}()
	for ended := false; !ended; most = max(most, d.strand().Status().Bytes) {
		select {
		case <-done:
			ended = true
		case <-time.After(10 * time.Millisecond):
		}
	}
	return most
}

func TestChunksAndResultsTakeNoDiskThatAWriteMayNot(t *testing.T) {
	for name, write := range map[string][]string{
		"chunks":  {"UPDATE t SET pad = randomblob(length(pad))"},
		"results": {increment, "SELECT pad FROM t"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 2, 0, func(c *cluster) {
				admin := c.devices[0]
				disks := []*atomic.Uint64{admin.startWithFree(900 * megabyte), c.devices[1].startWithFree(900 * megabyte)}
				c.eventually("a commit", func() bool { _, err := admin.exec(grow(8 * megabyte)); return err == nil })
				admin.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
				admin.mustExec(grow(3 * megabyte))
				time.Sleep(time.Minute)
				disks[0].Store(75 * megabyte)
				disks[1].Store(75 * megabyte)
				time.Sleep(time.Minute)
				if most := admin.mostInUse(func() { admin.mustExec(write...) }); most > 3*megabyte+megabyte/2 {
					c.Fatal("the strand had", most, "bytes in use")
				}
			})
		})
	}
}

func TestARewriteThatTheVotersCouldNotSaveIsRefused(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		admin := c.devices[0]
		disks := []*atomic.Uint64{admin.startWithFree(900 * megabyte), c.devices[1].startWithFree(900 * megabyte)}
		c.eventually("a commit", func() bool {
			_, err := admin.exec("INSERT INTO t SELECT 0, zeroblob(1000000) FROM generate_series(1, 45)")
			return err == nil
		})
		time.Sleep(time.Minute)
		disks[0].Store(135 * megabyte)
		disks[1].Store(135 * megabyte)
		time.Sleep(time.Minute)
		const rewrite = "UPDATE t SET pad = randomblob(length(pad)) WHERE pad IS NOT NULL"
		_, err := admin.exec(rewrite) // which takes 45 MB three times over, for a while
		c.wantCode(err, failure.DiskFull)
		admin.mustExec(rewrite + " AND rowid < 4")
		admin.mustExec("DELETE FROM t")
	})
}

func TestARemoteReadOnAHungVoterDoesNotDenyTheMajority(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, member := c.devices[0], c.devices[1]
		hung := voter.hangable()
		defer hung.Store(false)
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		hung.Store(true)
		_, err := member.strand().Remote(c.Context(), member.program("SELECT n FROM t"))
		c.wantCode(err, failure.Overloaded)
	})
}
