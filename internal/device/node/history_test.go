package node_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (d *device) abandoned() []string {
	copies, err := filepath.Glob(filepath.Join(d.copies, "abandoned-*.sqlite"))
	d.must(err)
	return copies
}

func (d *device) warnsOf(text string) bool {
	return slices.ContainsFunc(d.strand().Status().Warnings, func(w string) bool { return strings.Contains(w, text) })
}

// image returns the device's disk as a virtual machine's snapshot would have it.
func (d *device) image() *vfs.MemFS {
	d.stop()
	defer d.start()
	return d.fs.CrashClone(vfs.CrashCloneCfg{})
}

// restoreAndRecover follows the manual: the backup goes into a new folder, and the admin runs recover.
func (d *device) restoreAndRecover(backup *vfs.MemFS) strand.Recovery {
	d.Helper()
	d.stop()
	d.fs = backup.CrashClone(vfs.CrashCloneCfg{})
	d.must(d.fs.Remove("/data/seal"))
	d.start()
	recovery, err := d.strand().Recover(d.Context())
	d.must(err)
	return recovery
}

// awaitFresh fails if a fresh read ever gives another count than the one wanted, or none at all.
func (d *device) awaitFresh(want int64) {
	d.Helper()
	d.eventually(d.name+" answers", func() bool {
		n, err := d.count(strand.Fresh)
		if err == nil && n != want {
			d.Fatalf("a fresh read on %s counts %d, want %d", d.name, n, want)
		}
		return err == nil
	})
}

func TestTwoRecoveriesOfOneBackupAreTwoHistories(t *testing.T) {
	for _, clock := range []time.Duration{0, -24 * time.Hour} {
		for _, commits := range []int{1, 3, 9} { // fewer than the first recovery had, as many, and more
			t.Run(fmt.Sprintf("%d commits, with the clock off by %v", commits, clock), func(t *testing.T) {
				run(t, 1, 1, func(c *cluster) {
					server, phone := c.devices[0], c.devices[1]
					backup := server.image()
					phone.stop()
					server.restoreAndRecover(backup)
					for range 3 {
						server.mustExec(increment)
					}
					phone.start()
					phone.follow(server)
					phone.awaitFresh(3)
					before := phone.strand().Status().Position

					phone.stop()
					server.clockError.Store(int64(clock))
					server.restoreAndRecover(backup)
					for range commits {
						server.mustExec("UPDATE t SET n = n + 100")
					}
					phone.start()
					phone.follow(server)
					phone.awaitFresh(int64(100 * commits))
					if after := phone.strand().Status().Position; clock == 0 && after <= before {
						c.Fatalf("the position went from %d to %d", before, after)
					}
					if len(phone.abandoned()) != 1 || !phone.warnsOf(phone.abandoned()[0]) {
						c.Fatal("the phone kept", phone.abandoned(), "and warns", phone.strand().Status().Warnings)
					}
					phone.mustExec(increment)
					c.converge(int64(100*commits+1), server, phone)
				})
			})
		}
	}
}

// Nothing tells a sole voter that its disk was rolled back beneath it, so it gives old indexes to new commits.
func TestAReplicaNoticesThatItsVotersWereRolledBack(t *testing.T) {
	for _, commits := range []int{0, 2, 4, 5, 6, 30} {
		for name, meet := range map[string]func(phone *device, want int64){
			"a fresh read": (*device).awaitFresh,
			"a write": func(phone *device, want int64) {
				phone.eventually("a commit", func() bool { _, err := phone.exec("UPDATE t SET pad = 1"); return err == nil })
				phone.converge(want, phone)
			},
		} {
			t.Run(fmt.Sprintf("by %s after %d commits", name, commits), func(t *testing.T) {
				run(t, 1, 1, func(c *cluster) {
					server, phone := c.devices[0], c.devices[1]
					image := server.image()
					for range 5 {
						server.mustExec(increment)
					}
					phone.awaitFresh(5)
					phone.stop()
					server.stop()
					server.fs = image
					server.start()
					for range commits {
						server.mustExec("UPDATE t SET n = n + 100")
					}
					phone.start()
					meet(phone, int64(100*commits))
					if len(phone.abandoned()) != 1 {
						c.Fatal("the phone kept", phone.abandoned())
					}
					phone.crash()
					phone.start()
					server.mustExec(increment)
					c.converge(int64(100*commits+1), phone)
				})
			})
		}
	}
}

// forkSleeper has an admin that has lost its rights, without hearing of it, recover the strand while the voters are out of
// reach. The user of a device that slept through that follows it, and commits a queued write there.
func (c *cluster) forkSleeper(dismiss func(exAdmin *device)) (exAdmin, sleeper *device, queued string) {
	exAdmin, sleeper = c.join("admin"), c.join("write")
	exAdmin.awaitFresh(0)
	sleeper.awaitFresh(0)
	exAdmin.stop()
	sleeper.stop()
	dismiss(exAdmin)
	c.devices[0].mustExec("UPDATE t SET n = 1000")
	c.isolate(exAdmin, sleeper)
	exAdmin.start()
	sleeper.start()
	queued = sleeper.queue(increment)
	exAdmin.mustRecover(c.devices[:3]...)
	sleeper.follow(exAdmin)
	if w := sleeper.settled(queued); w.State != outbox.Committed {
		c.Fatalf("settled as %+v", w)
	}
	sleeper.mustExec("UPDATE t SET n = n + 10")
	sleeper.awaitFresh(11)
	if !sleeper.warnsOf("not confirmed") {
		c.Fatal("the sleeper follows the recovery in silence")
	}
	return exAdmin, sleeper, queued
}

func TestASleeperReturnsFromAnExAdminsRecovery(t *testing.T) {
	for name, meanwhile := range map[string]func(c *cluster, exAdmin, sleeper *device){
		"at once":       func(*cluster, *device, *device) {},
		"after an hour": func(*cluster, *device, *device) { time.Sleep(time.Hour) },
		"after a crash, with the ex-admin gone": func(_ *cluster, exAdmin, sleeper *device) {
			exAdmin.stop()
			sleeper.crash()
			sleeper.start()
		},
		"after a second false recovery": func(c *cluster, exAdmin, sleeper *device) {
			exAdmin.restoreAndRecover(exAdmin.image())
			sleeper.follow(exAdmin)
			sleeper.awaitFresh(11)
		},
		"though the ex-admin removed it": func(c *cluster, exAdmin, sleeper *device) {
			exAdmin.remove(sleeper)
			c.eventually("the sleeper hears", func() bool { _, err := sleeper.exec(increment); return errors.Is(err, failure.Removed) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				admin := c.devices[0]
				exAdmin, sleeper, queued := c.forkSleeper(admin.remove)
				meanwhile(c, exAdmin, sleeper)
				c.net.SetFate(healthy)
				sleeper.haltsAndReturnsTo(admin)
				// The queued write is made good, and the direct one is only in the copy.
				c.converge(1001, sleeper, admin)
				if w := sleeper.settled(queued); w.State != outbox.Committed || w.Position > admin.strand().Status().Position {
					c.Fatalf("settled as %+v", w)
				}
				if len(sleeper.abandoned()) != 1 || !sleeper.warnsOf(sleeper.abandoned()[0]) {
					c.Fatal("the sleeper kept", sleeper.abandoned(), "and warns", sleeper.strand().Status().Warnings)
				}
				c.eventually("a report", func() bool { return sleeper.warnsOf("lists each row") })
				report, err := os.ReadFile(strings.TrimSuffix(sleeper.abandoned()[0], "ite"))
				if err != nil || !strings.Contains(string(report), `INSERT INTO "t"("n", "pad") VALUES (11, NULL);`) {
					c.Fatalf("the report says %s (%v)", report, err)
				}
				c.must(os.Remove(sleeper.abandoned()[0]))
				if sleeper.warnsOf("went on without") || sleeper.warnsOf("not confirmed") {
					c.Fatal("the sleeper still warns:", sleeper.strand().Status().Warnings)
				}
				if exAdmin.node != nil {
					exAdmin.haltsAndReturnsTo(admin)
					c.eventually("the ex-admin hears of its removal", exAdmin.strand().Removed)
				}
				time.Sleep(10 * time.Minute)
				sleeper.mustExec(increment)
				admin.wantCount(strand.Fresh, 1002)
			})
		})
	}
}

func TestADemotedAdminReturnsFromItsOwnRecovery(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.devices[0]
		exAdmin, sleeper, _ := c.forkSleeper(func(d *device) { c.must(admin.op(roster.Grant(d.id.String(), caps.MustParse("write")))) })
		c.net.SetFate(healthy)
		sleeper.haltsAndReturnsTo(admin)
		exAdmin.haltsAndReturnsTo(admin)
		c.converge(1001, exAdmin, sleeper, admin)
		c.must(admin.op(roster.Grant(exAdmin.id.String(), caps.MustParse("storage"))))
		c.awaitVoters(4, exAdmin)
		exAdmin.mustExec(increment)
		c.converge(1002, exAdmin, sleeper, admin)
	})
}

func TestOldVotersThatReturnDoNotUndoATrueRecovery(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone, admin := c.devices[3], c.join("admin")
		c.isolate(admin, phone)
		admin.mustRecover(c.devices[:3]...)
		admin.mustExec(increment)
		phone.follow(admin)
		phone.awaitFresh(1)
		c.devices[0].mustExec("UPDATE t SET n = 1000")
		c.net.SetFate(healthy)
		for range 10 * 60 {
			phone.wantCount(strand.Fresh, 1)
			time.Sleep(time.Second)
		}
		c.devices[0].isFrozen(1000)
		admin.choose(recoveredSide)
		c.converge(1, c.devices...)
		if len(phone.abandoned()) != 0 || len(c.devices[0].abandoned()) != 1 {
			c.Fatal("the phone kept", phone.abandoned(), "and an old voter", c.devices[0].abandoned())
		}
	})
}

func TestTwoAdminsThatRecoverAtOnceEndOnOneHistory(t *testing.T) {
	for side, name := range []string{"the earlier", "the later"} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				first, second := c.join("admin"), c.join("admin")
				first.awaitFresh(0)
				c.devices[0].crash()
				c.isolate(first)
				for i, d := range []*device{first, second} {
					_, err := d.strand().Recover(c.Context())
					c.must(err)
					d.mustExec(fmt.Sprint("UPDATE t SET n = ", i+1))
				}
				c.net.SetFate(healthy)
				first.isFrozen(1)
				c.eventually("a warning", func() bool { return second.warnsOf("is frozen") })
				second.choose(side)
				c.converge(int64(side+1), first, second)
				first.mustExec(increment)
				second.wantCount(strand.Fresh, int64(side+2))
			})
		})
	}
}

// The notice of an old, true recovery is delivered only once an hour by now.
func TestAnOldNoticeDoesNotHoldUpANewOne(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, exAdmin, sleeper := c.join("admin"), c.join("admin"), c.join("write")
		c.devices[0].crash()
		_, err := admin.strand().Recover(c.Context())
		c.must(err)
		admin.mustExec(increment)
		exAdmin.follow(admin)
		sleeper.follow(admin)
		c.converge(1, exAdmin, sleeper)
		sleeper.clockError.Store(int64(31 * 24 * time.Hour))
		time.Sleep(time.Minute)

		c.isolate(exAdmin, sleeper)
		admin.remove(exAdmin)
		_, err = exAdmin.strand().Recover(c.Context(), admin.id)
		c.must(err)
		exAdmin.mustExec("UPDATE t SET n = 100")
		sleeper.follow(exAdmin)
		sleeper.awaitFresh(100)
		c.net.SetFate(healthy)
		sleeper.haltsAndReturnsTo(admin)
		c.converge(1, sleeper)
	})
}

func TestAnAdminRecoversFromARecoveryThatDiedBeforeItWasCopied(t *testing.T) {
	for _, ahead := range []int64{0, 1} {
		t.Run(fmt.Sprint("it holds ", ahead, " more"), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				first, second := c.join("admin"), c.join("admin")
				first.awaitFresh(0)
				c.isolate(first)
				for range ahead {
					second.mustExec(increment)
				}
				second.awaitFresh(ahead)
				c.devices[0].crash()
				_, err := first.strand().Recover(c.Context())
				c.must(err)
				c.overhear(func(e *wire.Envelope) bool { return e.GetCall().GetPages() != nil }, func() {
					second.follow(first)
					c.eventually("the second believes it", func() bool { return second.warnsOf("not confirmed") })
					time.Sleep(time.Minute)
					first.crash()
				})
				_, err = second.strand().Recover(c.Context())
				c.must(err)
				second.mustExec(increment)
				second.wantCount(strand.Fresh, ahead+1)
				second.crash()
				second.start()
				second.awaitFresh(ahead + 1)
			})
		})
	}
}
