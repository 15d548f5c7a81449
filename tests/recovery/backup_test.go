package recovery_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// These tests have writes outlive the loss of their strand's storage by way of a backup. Each must count once, and be told so.

func confirming(lost ...string) strandline.RecoverFromOptions {
	return strandline.RecoverFromOptions{ConfirmMembers: true, RecoverOptions: strandline.RecoverOptions{Lost: lost}}
}

func (c *club) backUp() { must(c.server.Backup(c.Context(), c.export)) }

// recoverFrom is [club.recover] with the backup.
func (c *club) recoverFrom() string {
	c.succeeds(c.serverNode.Close())
	time.Sleep(10 * time.Minute)
	defer c.apart.Clear()
	return must(c.laptop.RecoverFrom(c.Context(), "club", c.export, confirming("founder"))).Address
}

// turnToBackup is for an admin who has recovered already, and has then found a backup with more.
func (c *club) turnToBackup() string {
	o := confirming("founder")
	o.Overrule = true
	return must(c.laptop.RecoverFrom(c.Context(), "club", c.export, o)).Address
}

func (c *club) repeats(key string, first strandline.Position) {
	c.Helper()
	if again, err := c.ben.Batch(c.Context(), testkit.Statements(pay), strandline.Key(key)); err != nil || again.Position != first {
		c.Fatalf("the repeat of the commit at %d gave %+v, %v", first, again, err)
	}
}

func (c *club) pays(key string) strandline.Position {
	return must(c.ben.Batch(c.Context(), testkit.Statements(pay), strandline.Key(key))).Position
}

func TestABackupPaysNothingTwice(t *testing.T) {
	inClub(t, func(c *club) {
		saved := c.ends(c.queue(strandline.Key("eggs")), strandline.Committed)
		first := must(c.ben.Await(c.Context(), saved)).Position
		c.backUp()
		later := c.ends(c.queue(), strandline.Committed)
		address := c.recoverFrom()
		unsent := c.queue()
		c.follow(address)
		for _, id := range []string{saved, later, unsent} {
			c.ends(id, strandline.Committed)
		}
		c.repeats("eggs", first)
		c.shows(c.admin, payments, "[[3]]")
	})
}

func TestABackedUpWriteWhoseVerdictWasNeverHeardDoesNotRunAgain(t *testing.T) {
	inClub(t, func(c *club) {
		c.losesVerdicts.Store(true)
		unheard := c.queue()
		time.Sleep(time.Minute)
		c.shows(c.server, payments, "[[1]]")
		c.backUp()
		address := c.recoverFrom()
		if c.losesVerdicts.Store(false); must(c.ben.Outbox())[0].State != strandline.Queued {
			c.Fatal("the phone has heard")
		}
		must(c.admin.Export(c.Context(), c.export+"2"))
		must(c.admin.Restore(c.Context(), c.export+"2"))
		c.follow(address)
		c.ends(unheard, strandline.Committed)
		must(c.admin.Restore(c.Context(), c.script(dumpOf(c.export+"2")))) // which may have been edited
		c.shows(c.ben, payments, "[[1]]")
		c.ends(unheard, strandline.MaybeUndone)
	})
}

func TestABackupKeepsTheAdmissionAndTheKeysOfADeviceThatTheRecovererNeverKnew(t *testing.T) {
	for name, invitation := range map[string]strandline.InviteOptions{"a new member": {}, "a known member's": {Device: true}} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(c *club) {
				c.phone = c.open(nil)
				c.ben = must(c.phone.Join(c.Context(), must(c.server.Invite(c.Context(), invitation)).Link, strandline.JoinOptions{}))
				member, queued, first := c.ben.Member(), c.ends(c.queue(strandline.Key("rent")), strandline.Committed), c.pays("eggs")
				c.backUp()
				c.follow(c.recoverFrom())
				c.ends(queued, strandline.Committed)
				c.repeats("eggs", first)
				if position, err := c.ben.Withdraw(c.Context(), "eggs"); position != first || err != nil || c.ben.Member() != member {
					c.Errorf("the withdrawal gave %d, %v, as %s", position, err, c.ben.Member())
				}
				c.shows(c.ben, payments, "[[2]]")
				c.phone.Suspend()
				id := c.queue(strandline.Key("eggs"))
				if rows := must(c.ben.Query(c.Context(), strandline.SQL(payments), strandline.WithQueued())).Rows; fmt.Sprint(rows) != "[[2]]" {
					c.Errorf("with its queued repeat, it counts %v", rows)
				}
				c.phone.Resume()
				c.ends(id, strandline.Committed)
				c.pays("milk")
				must(c.admin.Batch(c.Context(), testkit.Statements(pay), strandline.Key("eggs")))
				c.shows(c.admin, payments, "[[4]]")
			})
		})
	}
}

func TestADirectWriteInDoubtIsNotCalledRejectedBesideItsRecoveredRows(t *testing.T) {
	for _, settledFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("settled first: ", settledFirst), func(t *testing.T) {
			inClub(t, func(c *club) {
				c.losesVerdicts.Store(true)
				_, err := c.ben.Exec(c.Context(), pay)
				doubt, _ := errors.AsType[*strandline.Error](err)
				c.shows(c.server, payments, "[[1]]")
				c.backUp()
				address := c.recover()
				if c.losesVerdicts.Store(false); settledFirst {
					c.follow(address)
					c.ends(doubt.ID, strandline.Rejected)
				}
				c.cutOff(c.laptop)
				address = c.turnToBackup()
				c.apart.Clear()
				c.follow(address)
				c.shows(c.ben, payments, "[[1]]")
				c.ends(doubt.ID, strandline.Committed)
			})
		})
	}
}

func TestAKeyThatIsWithdrawnBeforeItsRowsAreRecoveredIsNotCalledRejected(t *testing.T) {
	inClub(t, func(c *club) {
		first := c.pays("eggs")
		c.backUp()
		c.follow(c.recover())
		time.Sleep(time.Minute)
		if _, err := c.ben.Withdraw(c.Context(), "eggs"); !errors.Is(err, strandline.ErrRejected) {
			c.Error("the first withdrawal gave", err)
		}
		c.follow(c.turnToBackup())
		time.Sleep(time.Minute)
		if position, err := c.ben.Withdraw(c.Context(), "eggs"); position != first || err != nil {
			c.Error("the second gave", position, err)
		}
	})
}

func TestAWriteThatARecoveryRejectsHasCommittedOnceItsBackupIsAdopted(t *testing.T) {
	for _, unheard := range []bool{false, true} {
		t.Run(fmt.Sprint("unheard: ", unheard), func(t *testing.T) {
			inClub(t, func(c *club) {
				c.losesVerdicts.Store(unheard)
				id := c.queue()
				time.Sleep(time.Minute)
				c.backUp()
				address := c.recover()
				c.losesVerdicts.Store(false)
				must(c.admin.Exec(c.Context(), "CREATE TRIGGER closed BEFORE INSERT ON payments BEGIN SELECT RAISE(ABORT, 'closed'); END"))
				c.follow(address)
				c.ends(id, strandline.Rejected)
				c.follow(c.turnToBackup())
				c.shows(c.ben, payments, "[[1]]")
				c.ends(id, strandline.Committed)
			})
		})
	}
}

func TestAWriteThatARecoveryRanAgainCountsOnceWhenItsBackupIsAdopted(t *testing.T) {
	inClub(t, func(c *club) {
		saved := c.ends(c.queue(), strandline.Committed)
		c.backUp()
		c.follow(c.recover())
		c.ends(saved, strandline.Committed)
		since := c.ends(c.queue(), strandline.Committed)
		if _, err := c.laptop.RecoverFrom(c.Context(), "club", c.export, confirming("founder")); !errors.Is(err, strandline.ErrInvalid) {
			c.Fatal("giving up commits unasked gave", err)
		}
		must(c.admin.Exec(c.Context(), "CREATE TABLE still_working(x)"))
		c.follow(c.turnToBackup())
		c.ends(saved, strandline.Committed)
		c.ends(since, strandline.Committed)
		c.shows(c.ben, payments, "[[2]]")
		c.warns(c.admin, "abandoned-")
	})
}

func TestABackupIsAdoptedUnaskedAfterARecoveryThatCommittedNothing(t *testing.T) {
	inClub(t, func(c *club) {
		c.pays("eggs")
		c.backUp()
		c.recover()
		c.cutOff(c.laptop)
		must(c.laptop.RecoverFrom(c.Context(), "club", c.export, confirming("founder")))
		c.shows(c.admin, payments, "[[1]]")
		if _, err := c.laptop.RecoverFrom(c.Context(), "club", c.export, confirming("founder")); !errors.Is(err, strandline.ErrInvalid) {
			c.Error("a repeat gave", err)
		}
		must(c.admin.Exec(c.Context(), pay))
	})
}

func TestTheRecoverersQueuedWritesCommitOnTopOfTheBackup(t *testing.T) {
	inClub(t, func(c *club) {
		c.ends(c.queue(), strandline.Committed)
		c.backUp()
		id := must(c.admin.Queue(c.Context(), testkit.Statements(pay)))
		c.recoverFrom()
		if w := must(c.admin.Await(c.Context(), id)); w.State != strandline.Committed {
			c.Errorf("the write is %+v", w)
		}
		c.shows(c.admin, payments, "[[2]]")
	})
}

func TestNoExportOfALostPastIsRestoredAndNoLaterWriteIsHeldBack(t *testing.T) {
	for _, oneBatch := range []bool{false, true} {
		t.Run(fmt.Sprint("in one batch: ", oneBatch), func(t *testing.T) {
			inClub(t, func(c *club) {
				must(c.server.KeepHistory(c.Context(), 24*time.Hour))
				c.phone.Suspend()
				exported := c.queue()
				if !oneBatch {
					c.phone.Resume()
					c.ends(exported, strandline.Committed)
				}
				later := c.queue()
				c.phone.Resume()
				c.ends(later, strandline.Committed)
				c.succeeds(c.server.ExportAt(c.Context(), c.export, must(c.ben.Await(c.Context(), exported)).Position))
				address := c.recover()
				c.refusesToRestore(c.admin, c.export, waiver)
				c.follow(address)
				c.ends(exported, strandline.Committed)
				c.ends(later, strandline.Committed)
				c.shows(c.admin, payments, "[[2]]")
			})
		})
	}
}

func TestADirectWriteInABackupKeepsItsKey(t *testing.T) {
	inClub(t, func(c *club) {
		eggs := c.pays("eggs")
		c.pays("milk")
		jam := func() error {
			return errOf(c.ben.Batch(c.Context(), testkit.Statements("SELECT require(count(*) > 2, 'no') FROM payments", pay), strandline.Key("jam")))
		}
		if jam() == nil {
			c.Fatal("it was not rejected")
		}
		c.backUp()
		c.pays("tea")
		c.follow(c.recoverFrom())
		time.Sleep(time.Minute)
		c.repeats("eggs", eggs)
		if _, err := c.ben.Batch(c.Context(), testkit.Statements(pay, pay), strandline.Key("eggs")); !errors.Is(err, strandline.ErrInvalid) {
			c.Error("another write under the key gave", err)
		}
		if position, err := c.ben.Withdraw(c.Context(), "eggs"); position != eggs || err != nil {
			c.Error("its withdrawal gave", position, err)
		}
		c.ends(c.queue(strandline.Key("milk")), strandline.Committed)
		c.shows(c.admin, payments, "[[2]]")
		c.pays("tea") // of which the file has no rows
		if err := jam(); !errors.Is(err, strandline.ErrRejected) {
			c.Error("the rejected key gave", err)
		}
		c.shows(c.admin, payments, "[[3]]")
	})
}

func TestTwoRecoveriesFromBackupsPayNothingTwice(t *testing.T) {
	for _, name := range []string{"a second backup", "the same backup", "a second backup, followed in between", "the same backup, followed in between"} {
		t.Run(name, func(t *testing.T) {
			inClub(t, func(c *club) {
				spare := c.open(nil)
				second := c.admit(c.server, spare, "admin", strandline.JoinOptions{})
				c.cutOff(spare)
				first := c.pays("eggs")
				c.losesVerdicts.Store(true)
				unheard := c.queue()
				time.Sleep(time.Minute)
				c.backUp()
				lost := c.queue()
				time.Sleep(time.Minute)
				c.phone.Suspend()
				spare.Suspend()
				address := c.recoverFrom()
				if c.losesVerdicts.Store(false); len(name) > 20 {
					c.phone.Resume()
					c.follow(address)
					c.ends(lost, strandline.Committed)
					c.phone.Suspend()
				}
				if name[0] == 'a' {
					must(c.admin.Backup(c.Context(), c.export))
				}
				c.succeeds(c.laptop.Close())
				spare.Resume()
				c.cutOff(c.phone)
				time.Sleep(10 * time.Minute)
				address = must(spare.RecoverFrom(c.Context(), "club", c.export, confirming("founder", c.laptop.Device()))).Address
				c.apart.Clear()
				c.phone.Resume()
				c.follow(address)
				c.ends(unheard, strandline.Committed)
				c.ends(lost, strandline.Committed)
				c.repeats("eggs", first)
				c.shows(second, payments, "[[3]]")
			})
		})
	}
}

// copiedPhone is a club whose phone's disk can be put back.
func copiedPhone(t *testing.T, noCopy bool, test func(c *club, disk *vfs.MemFS)) {
	t.Helper()
	onIslands(t, func(w *islands) {
		disk := vfs.NewCrashableMem()
		c := &club{islands: w, serverNode: w.open(nil), laptop: w.open(nil), phone: w.openOn(disk, nil), export: filepath.Join(w.TempDir(), "nightly")}
		c.server = must(c.serverNode.Create(w.Context(), "club", strandline.CreateOptions{}))
		must(c.server.Exec(w.Context(), "CREATE TABLE payments(payer)"))
		c.ben, c.admin = w.admit(c.server, c.phone, "write", strandline.JoinOptions{NoCopy: noCopy}), w.admit(c.server, c.laptop, "admin", strandline.JoinOptions{})
		test(c, disk)
	})
}

func (c *club) startPhone(disk vfs.FS) {
	c.phone = c.openOn(disk, nil)
	c.ben = must(c.phone.Strand("club"))
}

func TestABackedUpWriteOfAnEarlierRunDoesNotRunAgainFromARestoredPhone(t *testing.T) {
	copiedPhone(t, false, func(c *club, disk *vfs.MemFS) {
		c.cutOff(c.phone)
		c.queue()
		c.succeeds(c.phone.Close())
		copied := disk.CrashClone(vfs.CrashCloneCfg{})
		c.apart.Clear()
		c.cutOff(c.laptop)
		c.startPhone(disk)
		c.ends(c.queue(), strandline.Committed)
		c.backUp()
		c.succeeds(c.phone.Close())
		address := c.recoverFrom()
		c.startPhone(copied)
		c.follow(address)
		time.Sleep(10 * time.Minute)
		c.shows(c.admin, payments, "[[2]]")
	})
}

func TestALostWriteThatALaterOnePassedOverIsNotCalledRejectedBesideItsRows(t *testing.T) {
	for _, backupFirst := range []bool{true, false} {
		copiedPhone(t, false, func(c *club, disk *vfs.MemFS) {
			c.cutOff(c.laptop)
			copied := disk.CrashClone(vfs.CrashCloneCfg{})
			first, second := c.queue(), c.queue()
			c.ends(second, strandline.Committed)
			c.backUp()
			c.succeeds(c.phone.Close())
			recovery := c.recover
			if backupFirst {
				recovery = c.recoverFrom
			}
			address := recovery()
			c.startPhone(copied)
			c.follow(address)
			if must(c.ben.Await(c.Context(), second)); !backupFirst {
				c.follow(c.turnToBackup())
			}
			c.ends(second, strandline.Committed)
			c.ends(first, strandline.Committed)
			c.shows(c.admin, payments, "[[2]]")
		})
	}
}

func TestADismissedWriteIsNotCalledRejectedBesideItsRecoveredRows(t *testing.T) {
	copiedPhone(t, true, func(c *club, disk *vfs.MemFS) {
		c.cutOff(c.laptop)
		id := c.dismissed()
		c.backUp()
		address := c.recoverFrom()
		c.succeeds(c.phone.Close())
		c.startPhone(disk)
		c.follow(address)
		c.shows(c.ben, payments, "[[1]]")
		c.relists()
		c.ends(id, strandline.Committed)
	})
}

func TestAMembersKeysOutlastItsUsedLinkInABackup(t *testing.T) {
	inClub(t, func(c *club) {
		second := c.open(nil) // a lone voter's link would end with it
		c.admit(c.server, second, "storage", strandline.JoinOptions{})
		time.Sleep(time.Minute)
		link := must(c.server.Invite(c.Context(), strandline.InviteOptions{})).Link
		c.phone = c.open(nil)
		c.ben = must(c.phone.Join(c.Context(), link, strandline.JoinOptions{}))
		first := c.pays("rent")
		c.backUp()
		c.succeeds(second.Close())
		c.lose()
		address := must(c.recoverOn(c.laptop, confirming("founder", second.Device()))).Address
		if _, err := c.open(nil).Join(c.Context(), link, strandline.JoinOptions{}); !errors.Is(err, strandline.ErrInviteUsed) && !errors.Is(err, strandline.ErrInviteInvalid) {
			c.Error("the used link gave", err)
		}
		c.follow(address)
		c.repeats("rent", first)
	})
}
