package node_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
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
		c.wantCode(err, failure.DiskFull)
		time.Sleep(time.Minute)
		member.wantCount(strand.Fresh, 1) // no entry is left that they would have to take first
	})
}

func TestAWriteSaysWhetherTheVotersAreFullOrAway(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		member, disks := c.devices[3], []*atomic.Uint64{}
		for _, voter := range c.devices[:3] {
			disks = append(disks, voter.startWithFree(900*megabyte))
		}
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		refused := func(code failure.Code, says string) {
			time.Sleep(time.Minute)
			for range 5 { // the leader gives up on the way
				_, err := member.exec(increment)
				if c.wantCode(err, code); !strings.Contains(err.Error(), says) {
					c.Fatal("it says", err)
				}
				time.Sleep(time.Second)
			}
		}
		for _, disk := range disks {
			disk.Store(40 * megabyte)
		}
		refused(failure.DiskFull, "quota")
		c.devices[0].stop()
		c.devices[1].stop()
		refused(failure.NoQuorum, "1 of 3 storage members answered, and the disks or quotas of 1 have no room")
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

func TestARestartedLeaderKeepsAHostThatIsJustOverItsQuota(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin := c.devices[0]
		var hosts []*device
		for _, limit := range []int64{3, 6, 40} {
			hosts = append(hosts, c.newHost(node.HostQuota{Bytes: limit * megabyte}))
			c.must(admin.enlist(hosts[len(hosts)-1], 0))
		}
		c.awaitVoters(4, hosts...)
		c.must(admin.op(roster.Grant(admin.id.String(), caps.MustParse("admin"))))
		c.awaitVoters(3, hosts...)
		c.eventually("the largest host leads", func() bool {
			if _, err := admin.exec(addsNothing); err != nil || hosts[2].strand().Status().Leader == hosts[2].id {
				return err == nil
			}
			leader := c.leader()
			leader.crash()
			_, _ = admin.exec(addsNothing)
			leader.start()
			time.Sleep(10 * time.Second)
			return false
		})
		hosts[0].stop()
		c.eventually("a full strand", func() bool {
			for range 100 {
				if _, err := admin.exec(grow(200_000)); err != nil {
					return errors.Is(err, failure.DiskFull) && admin.strand().Status().Bytes > 5*megabyte
				}
			}
			return false
		})
		for range 3 { // so that the log no longer reaches back to the first host
			c.eventually("a rewrite", func() bool {
				_, err := admin.exec("UPDATE t SET pad = randomblob(length(pad)) WHERE rowid BETWEEN 2 AND 12")
				return err == nil
			})
		}
		time.Sleep(time.Minute)
		hosts[0].start()
		c.eventually("a commit", func() bool { _, err := admin.exec(addsNothing); return err == nil })
		time.Sleep(10 * time.Second)
		calling, stop := context.WithCancel(c.Context())
		defer stop()
		go func(s *strand.Strand) { // the first host keeps calling for a copy, and so is not away
			for task.Sleep(calling, 50*time.Millisecond) {
				go s.Poll(calling) //nolint:errcheck // it only has to be heard
			}
		}(hosts[0].strand())
		for range 20 { // the first election must fall after the new leader has heard from the first host
			hosts[2].crash()
			time.Sleep(time.Second)
			hosts[2].start()
			time.Sleep(time.Second)
			c.eventually("a commit", func() bool { _, err := admin.exec(addsNothing); return err == nil })
		}
		admin.mustExec("DELETE FROM t")
	})
}

func TestAnInvitationFindsTheDiskThatHasBeenFreed(t *testing.T) {
	run(t, 2, 1, func(c *cluster) {
		admin, member := c.devices[0], c.devices[2]
		c.must(admin.op(roster.Grant(member.id.String(), caps.MustParse("write,invite"))))
		disks := []*atomic.Uint64{admin.startWithFree(90 * megabyte), c.devices[1].startWithFree(90 * megabyte)}
		c.eventually("a commit", func() bool { _, err := member.exec(addsNothing); return err == nil })
		c.wantCode(member.tryInvite(), failure.DiskFull)
		busy, stop := context.WithCancel(c.Context())
		defer stop()
		for _, voter := range c.devices[:2] {
			go func() { // the voters hear each other, as through another strand, and so need no ping
				for task.Sleep(busy, 50*time.Millisecond) {
					_ = voter.strand().Poll(busy)
				}
			}()
		}
		disks[0].Store(900 * megabyte)
		disks[1].Store(900 * megabyte)
		c.eventually("an invitation", func() bool { return member.tryInvite() == nil })
	})
}

func (d *device) tryInvite() error {
	public, _, err := ed25519.GenerateKey(nil)
	d.must(err)
	return d.op(roster.Invite(roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse("read"), Lifetime: time.Hour}))
}

func TestAWriteCommitsThoughTheIdleLeadersDiskHasFilled(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		member, disks := c.devices[3], map[*device]*atomic.Uint64{}
		for _, voter := range c.devices[:3] {
			disks[voter] = voter.startWithFree(900 * megabyte)
		}
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		for _, idle := range []time.Duration{time.Second, 30 * time.Second, time.Hour} {
			free := disks[c.leader()]
			free.Store(40 * megabyte)
			time.Sleep(idle)
			member.mustExec(increment)
			free.Store(900 * megabyte)
			time.Sleep(time.Minute)
			member.mustExec(increment)
			time.Sleep(time.Second)
		}
	})
}

func TestAVoterThatIsBehindWaitsItsTurnAtAShortDisk(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, late := c.devices[0], c.devices[2]
		admin.mustExec(grow(9 * megabyte)) // so that the log is kept
		time.Sleep(time.Minute)
		late.startWithFree(90 * megabyte)
		late.stop()
		for range 12 {
			c.eventually("a commit", func() bool { _, err := admin.exec("INSERT INTO t VALUES (0, randomblob(500000))"); return err == nil })
		}
		late.start()
		other, err := late.node.Disk().Pages(ids.Strand{1})
		c.must(err)
		isCurrent := func() bool { return late.strand().Status().Position >= admin.strand().Status().Position }
		for range 60 {
			other.Borrow(0, 20*megabyte)
			admin.mustExec(increment)
			if time.Sleep(time.Second); isCurrent() {
				c.Fatal("it took the room that was lent to another strand")
			}
		}
		c.eventually("its turn, with no further write", isCurrent)
	})
}

func TestAHostThatWasTooFullToDeleteItsCopyDoesSoLater(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		host := c.thirdVoterAsHost()
		var full atomic.Bool
		free := new(atomic.Uint64)
		free.Store(900 * megabyte)
		host.stop()
		host.adapt = func(config *node.Config) { // the logs have room in their own files
			config.FS = measuredDisk{errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "probe") {
					return syscall.ENOSPC
				}
				return nil
			})), free}
		}
		host.start()
		c.devices[0].commitsWithin(time.Minute)
		time.Sleep(time.Minute)
		free.Store(0)
		full.Store(true)
		time.Sleep(time.Minute)
		c.devices[0].remove(host)
		c.eventually("it knows", func() bool { _ = host.strand().Poll(c.Context()); return host.strand().Spare() })
		if time.Sleep(10 * time.Minute); len(host.node.Unopened()) != 0 || host.node.Disk().PageFileBytes(c.devices[0].strand().ID()) == 0 {
			c.Fatal("the disk was not too full to delete the strand")
		}
		free.Store(900 * megabyte)
		full.Store(false)
		if time.Sleep(10 * time.Minute); host.node.Disk().PageFileBytes(c.devices[0].strand().ID()) != 0 {
			c.Error("it has kept its copy")
		}
	})
}

func TestAFollowerThatIsBehindWaitsItsTurnAtAShortDisk(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.startWithFree(90 * megabyte)
		phone.awaitFresh(0)
		phone.stop()
		for range 28 {
			voter.mustExec("INSERT INTO t VALUES (0, randomblob(250000))")
		}
		var large atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if len(message) > 200_000 { // the entries arrive one by one
				return oneWay + time.Duration(large.Add(1))*time.Millisecond, false
			}
			return oneWay, false
		})
		phone.start()
		other, err := phone.node.Disk().Pages(ids.Strand{1})
		c.must(err)
		other.Borrow(0, 90*megabyte)
		began := time.Now()
		c.eventually("the replica has it all", func() bool {
			_, _ = phone.count(strand.Fresh) // which a voter may answer in its place
			return phone.strand().Status().Bytes >= voter.strand().Status().Bytes
		})
		if took := time.Since(began); took < 10*time.Second {
			c.Error("it took the room that was lent to another strand, within", took)
		}
	})
}
