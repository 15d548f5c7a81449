package node_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestCommitsTakeTwoRoundTripsAndReachEveryone(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		phone := c.devices[3]
		first := phone.mustExec(increment)
		began := time.Now()
		second := phone.mustExec(increment)
		if took := time.Since(began); took != 4*oneWay || second.Position != first.Position+1 {
			c.Fatalf("took %v, at position %d after %d", took, second.Position, first.Position)
		}
		phone.wantCount(strand.Stale, 2)
		for _, d := range c.devices {
			d.wantCount(strand.Fresh, 2)
		}
		if _, err := phone.exec("UPDATE t SET n = -1"); !errors.Is(err, failure.Rejected) {
			c.Fatal("a broken constraint gave", err)
		}
	})
}

func TestIdleStrandIsSilentAndKeepsItsLeader(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		time.Sleep(time.Minute)
		before := c.net.Sent()
		time.Sleep(time.Hour)
		if sent := c.net.Sent() - before; sent != 0 {
			c.Fatal("messages in an idle hour:", sent)
		}
		began := time.Now()
		c.devices[2].mustExec(increment)
		if took := time.Since(began); took > 6*oneWay || c.leader() != leader {
			c.Fatal("waking took", took)
		}
	})
}

func TestFailoverCommitsEachTransactionOnceWithItsResults(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		const writers, each = 8, 30
		var wg sync.WaitGroup
		var seen sync.Map
		for range writers {
			wg.Go(func() {
				for range each {
					began := time.Now()
					receipt, err := c.devices[3].exec(increment + " RETURNING n")
					results, _ := programs.DecodeResults(receipt.Results)
					if err != nil || time.Since(began) > 2*time.Second {
						c.Errorf("after %v: %v", time.Since(began), err)
					} else if _, repeated := seen.LoadOrStore(results[0].Rows[0][0], true); repeated {
						c.Error("two commits saw", results[0].Rows)
					}
				}
			})
		}
		leader := c.leader()
		time.Sleep(550 * time.Millisecond)
		leader.crash()
		wg.Wait()
		leader.start()
		c.converge(writers*each, c.devices...)
	})
}

func TestWithoutAMajorityCommitsAreRefusedAndStaleReadsWork(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.mustExec(increment)
		phone.wantCount(strand.Fresh, 1)
		c.devices[1].killProcess()
		c.devices[2].crash()
		phone.crash()
		phone.start()
		began := time.Now()
		if _, err := phone.exec(increment); !errors.Is(err, failure.NoQuorum) || time.Since(began) > 5*time.Second {
			c.Fatalf("after %v: %v", time.Since(began), err)
		}
		if _, err := phone.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) {
			c.Fatal("a fresh read gave", err)
		}
		phone.wantCount(strand.Stale, 1)
		c.devices[1].start()
		phone.wantCount(strand.Fresh, 1)
	})
}

func (d *device) settled(id string) outbox.Write {
	d.Helper()
	d.must(d.strand().Outbox().Drain(d.Context()))
	w, err := d.strand().Outbox().Get(id)
	d.must(err)
	return w
}

func TestUnknownOutcomesSettleInTheOutbox(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		for reaches, want := range map[bool]outbox.State{true: outbox.Committed, false: outbox.Rejected} {
			phone.mustExec("UPDATE t SET n = 0")
			c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
				return oneWay, to == phone.id || from == phone.id && !reaches
			})
			_, err := phone.exec(increment)
			if !errors.Is(err, failure.UnknownOutcome) {
				c.Fatal("a lost reply gave", err)
			}
			phone.crash()
			c.net.SetFate(healthy)
			phone.start()
			if w := phone.settled(failure.From(err).ID); w.State != want {
				c.Fatalf("settled as %+v, want %s", w, want)
			}
			phone.wantCount(strand.Fresh, map[bool]int64{true: 1}[reaches])
		}
	})
}

func (d *device) queue(sql string) string {
	d.Helper()
	id, err := d.strand().Outbox().Add(d.Context(), d.program(sql), "", time.Time{})
	d.must(err)
	return id
}

func TestQueuedWritesOfARestoredBackupAreNotRepeated(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		c.isolate(phone)
		paid, declined := phone.queue(increment), phone.queue("UPDATE t SET n = n - 5")
		backup := phone.fs.CrashClone(vfs.CrashCloneCfg{})
		c.net.SetFate(healthy)
		phone.settled(declined)
		phone.settled(phone.queue("UPDATE t SET n = n + 10"))
		phone.crash()
		phone.fs = backup
		phone.start()
		later := phone.queue(increment)
		if a, b, l := phone.settled(paid), phone.settled(declined), phone.settled(later); a.State != outbox.Committed ||
			!errors.Is(b.Reason, failure.Rejected) || l.State != outbox.Committed {
			c.Fatalf("settled as %+v, %+v and %+v", a, b, l)
		}
		phone.wantCount(strand.Fresh, 12)
	})
}

func TestVoterWithAnOldOrEmptyDiskRejoins(t *testing.T) {
	damage := map[string]func(d *device, backup *vfs.MemFS){
		"restored":              func(d *device, backup *vfs.MemFS) { d.fs = backup; d.must(backup.Remove("/data/seal")) },
		"rolled back unnoticed": func(d *device, backup *vfs.MemFS) { d.fs = backup },
		"empty": func(d *device, backup *vfs.MemFS) {
			d.fs = vfs.NewCrashableMem()
			d.must(d.fs.MkdirAll("/data", 0o700))
			d.must(vfs.CopyAcrossFS(backup, "/data/device.key", d.fs, "/data/device.key"))
		},
	}
	for name, harm := range damage {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				leader, victim, lagging := c.devices[0], c.devices[1], c.devices[2]
				backup := victim.fs.CrashClone(vfs.CrashCloneCfg{})
				for range 50 { // long enough for the followers to witness each other
					leader.mustExec("UPDATE t SET pad = 1")
					time.Sleep(100 * time.Millisecond)
				}
				c.isolate(lagging)
				leader.mustExec(increment)
				victim.crash()
				harm(victim, backup)
				c.isolate(leader)
				victim.start()
				if n, err := lagging.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) {
					c.Fatalf("a majority that lacks a commit answered %d, %v", n, err)
				}
				c.net.SetFate(healthy)
				lagging.wantCount(strand.Fresh, 1)
				c.awaitVoters(3, victim)
				leader.crash()
				victim.mustExec(increment)
				c.converge(2, victim, lagging)
			})
		})
	}
}

func TestReplicasThatTheLogHasLeftBehindCopyPages(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		c.devices[2].crash()
		c.devices[3].crash()
		for range 4 {
			c.devices[0].mustExec("UPDATE t SET n = n + 1, pad = randomblob(1000000)")
			time.Sleep(time.Minute) // the voters rest, and trim their logs
		}
		c.devices[2].start()
		c.devices[3].start()
		c.converge(4, c.devices...)
		c.devices[0].crash()
		c.devices[3].mustExec(increment)
	})
}

func TestRemovedLeaderGetsNothingMore(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.join("admin")
		leader := c.leader()
		admin.remove(leader)
		admin.mustExec(increment)
		if _, err := leader.exec(increment); !errors.Is(err, failure.Removed) {
			c.Fatal("a removed device's commit gave", err)
		}
		time.Sleep(time.Minute)
		leader.wantCount(strand.Stale, 0)
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestSleeperFindsAStrandWhoseVotersWereAllReplaced(t *testing.T) {
	run(t, 2, 1, func(c *cluster) {
		sleeper := c.devices[2]
		sleeper.stop()
		admin, other := c.join("admin,storage"), c.join("write,storage")
		c.awaitVoters(4, admin, other)
		for _, old := range c.devices[:2] {
			admin.remove(old)
			old.stop()
		}
		time.Sleep(90 * 24 * time.Hour)
		sleeper.start()
		sleeper.mustExec(increment)
		sleeper.wantCount(strand.Fresh, 1)
	})
}

func TestRecoverAdoptsTheBestReplicaAndBringsOthersAlong(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		if _, err := admin.strand().Recover(c.Context()); !errors.Is(err, failure.Invalid) {
			c.Fatal("recovering a healthy strand gave", err)
		}
		c.isolate(admin)
		last := phone.mustExec(increment)
		phone.wantCount(strand.Fresh, 1)
		c.devices[1].crash()
		c.devices[2].crash()
		c.net.SetFate(healthy)
		recovery, err := admin.strand().Recover(c.Context())
		if err != nil || recovery.Adopted != last.Position || recovery.Position <= last.Position {
			c.Fatalf("recovered as %+v, %v; the last commit was at %d", recovery, err, last.Position)
		}
		if recovery.Unvouched == "" {
			c.Fatal("the recovery doesn't say that it took the word of a member without storage")
		}
		phone.follow(admin)
		phone.mustExec(increment)
		c.converge(2, admin, phone)
	})
}
