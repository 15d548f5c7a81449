package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// These tests bring a backup that the strand has left behind, or that fails while it is used.

func TestABackupOfAHistoryThatWasGivenUpReplacesNothingUnasked(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		t.Run(fmt.Sprint("on a new device: ", isNew), func(t *testing.T) {
			inClubWith(t, false, func(c *club) {
				c.apart.Clear()
				o, survivor, rash := confirming("founder"), c.laptop, c.open(nil)
				recovered := c.admit(c.server, rash, "admin", strandline.JoinOptions{})
				if key := must(c.server.NewRecoveryKey(c.Context())).Key; isNew {
					o.RecoveryKey, survivor = key, c.open(nil)
				}
				c.shows(recovered, payments, "[[0]]")
				c.cutOff(rash)
				must(recovered.Recover(c.Context(), "founder"))
				must(recovered.Backup(c.Context(), c.export))
				c.pays("eggs")
				c.apart.Clear()
				time.Sleep(2 * time.Minute)
				c.succeeds(recovered.Choose(c.Context(), must(recovered.Histories(c.Context()))[0].Name))
				c.pays("milk")
				c.shows(c.admin, payments, "[[2]]")
				c.succeeds(rash.Close())
				c.lose()
				o.Lost = append(o.Lost, rash.Device())
				c.fails(errOf(c.recoverOn(survivor, o)), strandline.ErrInvalid, "given up")
				must(c.admin.Recover(c.Context(), o.Lost...))
				c.shows(c.admin, payments, "[[2]]")
			})
		})
	}
}

func TestARefusedBackupOfALaterHistoryLeavesTheCopyAsItWas(t *testing.T) {
	inClubWith(t, false, func(c *club) {
		c.pays("eggs")
		c.shows(c.ben, payments, "[[1]]")
		c.recover()
		must(c.admin.Backup(c.Context(), c.export))
		c.succeeds(c.laptop.Close())
		c.fails(errOf(c.recoverOn(c.phone, confirming("founder", c.laptop.Device()))), strandline.ErrForbidden, "admin")
		if rows := must(c.ben.Query(c.Context(), strandline.SQL(payments), strandline.Stale())).Rows; fmt.Sprint(rows) != "[[1]]" {
			c.Error("the phone shows", rows)
		}
	})
}

func TestARecoveryStopsForAnOutlineThatWithholdsARemoval(t *testing.T) {
	inClubWith(t, true, func(c *club) {
		c.succeeds(c.laptop.Close())
		thief := c.admit(c.server, c.open(nil), "admin", strandline.JoinOptions{NoCopy: true})
		key := must(c.server.NewRecoveryKey(c.Context())).Key
		c.backUp()
		must(c.server.Remove(c.Context(), thief.Member()))
		must(c.server.NewRecoveryKey(c.Context()))
		c.pays("eggs")
		time.Sleep(time.Hour)
		c.shows(c.ben, payments, "[[1]]")
		c.lose()
		fresh, o := c.open(nil), withKey(key, "founder")
		c.fails(errOf(c.recoverOn(fresh, o)), strandline.ErrForbidden, "go on with --lost "+c.phone.Device())
		o.Lost, o.Remove = append(o.Lost, c.phone.Device()), []string{thief.Member()}
		r := must(c.recoverOn(fresh, o))
		if _, untold, _ := strings.Cut(r.Warning, "whom they know to be removed"); !strings.Contains(untold, c.phone.Device()[:8]) {
			c.Error("it warns:", r.Warning)
		}
	})
}

func TestAnOutlineThatIsOlderThanTheKeyStopsNoRecovery(t *testing.T) {
	inClubWith(t, true, func(c *club) {
		c.succeeds(c.laptop.Close())
		must(c.server.Remove(c.Context(), c.admin.Member()))
		time.Sleep(time.Hour)
		c.shows(c.ben, payments, "[[0]]")
		c.cutOff(c.phone)
		key := must(c.server.NewRecoveryKey(c.Context())).Key
		c.backUp()
		c.lose()
		c.apart.Clear()
		if r := must(c.recoverOn(c.open(nil), withKey(key, "founder"))); strings.Contains(r.Warning, c.phone.Device()[:8]) {
			c.Error("it warns:", r.Warning)
		}
	})
}

func TestAnAdminThatAnOutlineKnowsToBeRemovedRecoversNothing(t *testing.T) {
	inClubWith(t, true, func(c *club) {
		c.backUp()
		must(c.server.Remove(c.Context(), c.admin.Member()))
		time.Sleep(time.Hour)
		must(c.ben.Members(c.Context()))
		c.lose()
		c.fails(errOf(c.recoverOn(c.laptop, confirming("founder"))), strandline.ErrForbidden, "this device has been removed")
	})
}

func TestACopyThatOnlyAnOutlineKnowsOfIsNotPassedOver(t *testing.T) {
	for _, can := range []string{"storage", "admin"} {
		t.Run(can, func(t *testing.T) {
			inClubWith(t, true, func(c *club) {
				c.succeeds(c.laptop.Close())
				o, fresh, holder := withKey(must(c.server.NewRecoveryKey(c.Context())).Key, "founder"), c.open(nil), c.open(nil)
				c.backUp()
				newer := c.admit(c.server, holder, can, strandline.JoinOptions{})
				c.pays("eggs")
				time.Sleep(time.Hour)
				c.shows(newer, payments, "[[1]]")
				c.shows(c.ben, payments, "[[1]]")
				c.lose()
				if can == "admin" { // a voter proves itself by its council
					c.fails(errOf(c.recoverOn(fresh, o)), strandline.ErrInvalid, "--trust "+holder.Device())
					o.Trust = []string{holder.Device()}
				}
				must(c.recoverOn(fresh, o))
				c.shows(must(fresh.Strand("club")), payments, "[[1]]")
			})
		})
	}
}

func TestADamagedCopyWithLaterCommitsIsNotGivenUpUnasked(t *testing.T) {
	inClubWith(t, true, func(c *club) {
		c.apart.Clear()
		c.backUp()
		c.pays("eggs")
		c.shows(c.admin, payments, "[[1]]")
		c.lose()
		must(node.Unwrap(c.laptop).Strand("club")).Repair()
		o := confirming("founder")
		c.fails(errOf(c.recoverOn(c.laptop, o)), strandline.ErrInvalid, "--overrule")
		o.Overrule = true
		must(c.recoverOn(c.laptop, o))
		c.shows(c.admin, payments, "[[0]]")
		c.warns(c.admin, "abandoned-")
	})
}

func TestABackupThatChangesAfterItsCheckIsNotAdopted(t *testing.T) {
	inClubWith(t, true, func(c *club) {
		must(c.server.Exec(c.Context(), "INSERT INTO payments VALUES ('the first payer')"))
		c.backUp()
		good := must(os.ReadFile(c.export))
		c.lose()
		time.AfterFunc(time.Second, func() {
			c.succeeds(os.WriteFile(c.export, bytes.ReplaceAll(good, []byte("first payer"), []byte("wrong payer")), 0o600))
		})
		c.fails(errOf(c.recoverOn(c.laptop, confirming("founder"))), strandline.ErrInvalid, "changed")
		c.succeeds(os.WriteFile(c.export, good, 0o600))
		must(c.recoverOn(c.laptop, confirming("founder")))
		c.shows(c.admin, "SELECT payer FROM payments", "[[the first payer]]")
	})
}

// crashes returns a disk, and a function that lists what a power cut would have left before each of its syncs during do.
func crashes() (_ vfs.FS, during func(do func()) []*vfs.MemFS) {
	var mu sync.Mutex
	var left []*vfs.MemFS
	var armed atomic.Bool
	disk := vfs.NewCrashableMem()
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if armed.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				mu.Lock()
				defer mu.Unlock()
				left = append(left, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		})), func(do func()) []*vfs.MemFS {
			armed.Store(true)
			do()
			armed.Store(false)
			mu.Lock()
			defer mu.Unlock()
			return append(left, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
}

func TestARecoveryFromABackupCanBeRepeatedAfterAPowerCutAtAnyMoment(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		for cut, count := 0, 1; cut < count; cut++ {
			t.Run(fmt.Sprint("on a new device: ", isNew, ", at sync ", cut), func(t *testing.T) {
				onIslands(t, func(w *islands) {
					disk, during := crashes()
					c := &club{islands: w, serverNode: w.open(nil), phone: w.open(nil), laptop: w.openOn(disk, nil), export: filepath.Join(w.TempDir(), "nightly")}
					c.server = must(c.serverNode.Create(w.Context(), "club", strandline.CreateOptions{}))
					must(c.server.Exec(w.Context(), "CREATE TABLE payments(payer)"))
					c.ben = w.admit(c.server, c.phone, "write", strandline.JoinOptions{NoCopy: true})
					o, want := confirming("founder"), "[[1]]"
					if isNew {
						o.RecoveryKey = must(c.server.NewRecoveryKey(w.Context())).Key
					} else {
						c.admin, o.Overrule, want = w.admit(c.server, c.laptop, "admin", strandline.JoinOptions{}), true, "[[2]]"
						w.cutOff(c.laptop)
					}
					first := c.pays("eggs")
					c.backUp()
					if isNew {
						c.lose()
					} else {
						c.recover()
						must(c.admin.Await(w.Context(), must(c.admin.Queue(w.Context(), testkit.Statements(pay)))))
						must(c.admin.Remove(w.Context(), "founder"))
					}
					w.cutOff(c.phone)
					left := during(func() { must(c.recoverOn(c.laptop, o)) })
					w.succeeds(c.laptop.Close())
					if cut == 0 {
						count = len(left)
					}
					c.laptop = w.openOn(left[min(cut, len(left)-1)], nil)
					time.Sleep(time.Minute)
					if _, err := c.recoverOn(c.laptop, o); err != nil {
						w.fails(err, strandline.ErrInvalid, "needs no recovery")
					}
					c.admin = must(c.laptop.Strand("club"))
					w.apart.Clear()
					c.follow(must(c.admin.Address()))
					time.Sleep(time.Minute)
					c.repeats("eggs", first)
					w.shows(c.admin, payments, want)
					w.shows(c.admin, "SELECT id FROM strand_devices WHERE removed_at NOT NULL", "[["+c.serverNode.Device()+"]]")
				})
			})
		}
	}
}

func TestABackupFromAForgottenTenureIsOlderThanTheCopy(t *testing.T) {
	onIslands(t, func(w *islands) {
		const tenures = 1030
		disk, path := vfs.NewMem(), filepath.Join(w.TempDir(), "nightly")
		n := w.openOn(disk, nil)
		s := must(n.Create(w.Context(), "club", strandline.CreateOptions{}))
		must(s.Exec(w.Context(), "CREATE TABLE payments(payer)"))
		must(s.Backup(w.Context(), path))
		for range tenures {
			w.succeeds(n.Close())
			n = w.openOn(disk, nil)
			s = must(n.Strand("club"))
			must(s.Exec(w.Context(), pay))
		}
		o := confirming()
		o.Overrule = true
		w.fails(errOf(n.RecoverFrom(w.Context(), "club", path, o)), strandline.ErrInvalid, "needs no recovery")
		w.shows(s, payments, fmt.Sprintf("[[%d]]", tenures))
	})
}

func TestAWriteWhoseKeyTheBackupHasForgottenDoesNotRunAgain(t *testing.T) {
	for _, overrules := range []bool{false, true} {
		t.Run(fmt.Sprint("queued after a recovery without it: ", overrules), func(t *testing.T) {
			inClub(t, func(c *club) {
				must(c.server.SetKeyLifetime(c.Context(), time.Hour))
				c.pays("rent")
				if c.phone.Suspend(); !overrules {
					c.queue(strandline.Key("rent"))
				}
				time.Sleep(3 * time.Hour)
				must(c.server.ForgetKeys(c.Context()))
				time.Sleep(time.Hour)
				c.backUp()
				recovery := c.recoverFrom
				if overrules {
					address := c.recover()
					c.phone.Resume()
					c.follow(address)
					c.ends(c.queue(strandline.Key("rent")), strandline.Committed)
					recovery = c.turnToBackup
				}
				address := recovery()
				c.phone.Resume()
				c.follow(address)
				c.ends(must(c.ben.Outbox())[0].ID, strandline.Spent)
				c.shows(c.admin, payments, "[[1]]")
			})
		})
	}
}

func TestARecoveryFromABackupWaitsUnderHalfAMinuteForSleepingMembers(t *testing.T) {
	inClub(t, func(c *club) {
		key := must(c.server.NewRecoveryKey(c.Context())).Key
		c.backUp()
		c.succeeds(errors.Join(c.phone.Close(), c.laptop.Close()))
		c.lose()
		began := time.Now()
		must(c.recoverOn(c.open(nil), withKey(key, "founder")))
		if took := time.Since(began); took >= 30*time.Second {
			c.Error("it took", took)
		}
	})
}

func TestAKeyThatThisDeviceHasUsedDoesNotStopALaterBackup(t *testing.T) {
	inClubWith(t, true, func(c *club) {
		c.succeeds(c.laptop.Close())
		o, fresh := withKey(must(c.server.NewRecoveryKey(c.Context())).Key, "founder"), c.open(nil)
		c.backUp()
		c.pays("eggs")
		must(c.server.Backup(c.Context(), c.export+"later"))
		c.lose()
		must(c.recoverOn(fresh, o))
		c.follow(must(fresh.RecoverFrom(c.Context(), "club", c.export+"later", o)).Address)
		c.pays("eggs")
		c.shows(must(fresh.Strand("club")), payments, "[[1]]")
	})
}

func TestABackupOnANewDeviceFindsAMemberThatJoinedSince(t *testing.T) {
	inClubWith(t, false, func(c *club) {
		key := must(c.server.NewRecoveryKey(c.Context())).Key
		c.backUp()
		c.succeeds(c.laptop.Close())
		c.succeeds(c.phone.Close())
		must(c.server.Remove(c.Context(), c.admit(c.server, c.open(nil), "write", strandline.JoinOptions{}).Member()))
		newcomer := c.open(nil)
		joined := c.admit(c.server, newcomer, "write", strandline.JoinOptions{})
		must(joined.Exec(c.Context(), pay))
		c.shows(joined, payments, "[[1]]")
		c.lose()
		fresh, o := c.open(nil), withKey(key, "founder")
		c.fails(errOf(c.recoverOn(fresh, o)), strandline.ErrInvalid, "--trust "+newcomer.Device())
		o.Trust = []string{newcomer.Device()}
		must(c.recoverOn(fresh, o))
		c.shows(must(fresh.Strand("club")), payments, "[[1]]")
	})
}
