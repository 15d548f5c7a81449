package recovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const pay, payments = "INSERT INTO payments VALUES (strand_member())", "SELECT count(*) FROM payments"

// club is stored by its server alone. Its admin is cut off, and so has a copy from before all that follows.
type club struct {
	*islands
	serverNode, phone, laptop *strandline.Node
	server, admin, ben        *strandline.Strand
	export                    string
}

func inClub(t *testing.T, test func(*club)) {
	t.Helper()
	for _, noCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("no copy: ", noCopy), func(t *testing.T) {
			onIslands(t, func(w *islands) {
				c, laptop := &club{islands: w, serverNode: w.open(nil), phone: w.open(nil), export: filepath.Join(w.TempDir(), "nightly.db")}, w.open(nil)
				c.server = must(c.serverNode.Create(w.Context(), "club", strandline.CreateOptions{}))
				must(c.server.Exec(w.Context(), "CREATE TABLE payments(payer)"))
				c.ben = w.admit(c.server, c.phone, "write", strandline.JoinOptions{NoCopy: noCopy})
				c.admin = w.admit(c.server, laptop, "admin", strandline.JoinOptions{})
				c.laptop = laptop
				w.cutOff(laptop)
				test(c)
			})
		})
	}
}

func (c *club) queue(opts ...strandline.Option) string {
	return must(c.ben.Queue(c.Context(), testkit.Statements(pay), opts...))
}

func (c *club) ends(id string, want strandline.WriteState) string {
	c.Helper()
	time.Sleep(time.Minute)
	if w := must(c.ben.Await(c.Context(), id)); w.State != want {
		c.Fatalf("the write is %+v, want %s", w, want)
	}
	return id
}

// recover loses the server, and returns the new address.
func (c *club) recover() string {
	c.succeeds(c.serverNode.Close())
	time.Sleep(10 * time.Minute)
	defer c.apart.Clear()
	return must(c.admin.Recover(c.Context(), "founder")).Address
}

func (c *club) follow(address string) {
	must(c.phone.Join(c.Context(), address, strandline.JoinOptions{NoWait: true}))
}

func TestAnUndoneWriteDoesNotRunAgainAfterARecovery(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.server.Export(c.Context(), c.export))
		undone := c.ends(c.queue(), strandline.Committed)
		must(c.server.Restore(c.Context(), c.export))
		c.shows(c.ben, payments, "[[0]]")
		c.ends(undone, strandline.Undone)
		anew := c.ends(c.queue(), strandline.Committed)
		c.follow(c.recover())
		c.ends(undone, strandline.Rejected)
		c.ends(anew, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestAWriteWhoseUndoingWasUndoneRunsAgainAfterARecovery(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.server.Export(c.Context(), c.export))
		id := c.ends(c.queue(), strandline.Committed)
		must(c.server.Export(c.Context(), c.export+"2"))
		for count, file := range []string{c.export, c.export + "2"} {
			must(c.server.Restore(c.Context(), file))
			c.shows(c.ben, payments, fmt.Sprintf("[[%d]]", count))
			time.Sleep(time.Minute)
		}
		c.follow(c.recover())
		c.ends(id, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestAnExportThatIsRestoredAfterARecoveryPaysNothingTwice(t *testing.T) {
	for _, kind := range []string{"export", "dump"} {
		t.Run(kind, func(t *testing.T) {
			inClub(t, func(c *club) {
				exported := c.ends(c.queue(strandline.Key("eggs")), strandline.Committed)
				must(c.server.Export(c.Context(), c.export))
				if kind == "dump" { // as of an earlier release's export
					const edits = "ALTER TABLE strand_export DROP COLUMN queues; ALTER TABLE strand_export DROP COLUMN keys; UPDATE strand_export SET tenure = NULL;"
					c.succeeds(os.WriteFile(c.export, []byte(dumpOf(c.export)+edits), 0o600))
				}
				later := c.ends(c.queue(), strandline.Committed)
				address := c.recover()
				unsent := c.queue()
				must(c.admin.Restore(c.Context(), c.export))
				c.follow(address)
				c.ends(exported, strandline.MaybeUndone)
				c.ends(later, strandline.Committed)
				c.ends(unsent, strandline.Committed)
				if _, err := c.ben.Batch(c.Context(), testkit.Statements(pay), strandline.Key("eggs")); !errors.Is(err, strandline.ErrMaybeUndone) {
					c.Error("a repeat gave", err)
				}
				c.shows(c.admin, payments, "[[3]]")
			})
		})
	}
}

func TestARestoredWriteWhoseVerdictWasNeverHeardDoesNotRunAgain(t *testing.T) {
	inClub(t, func(c *club) {
		c.losesVerdicts.Store(true)
		unheard := c.queue()
		time.Sleep(time.Minute)
		c.shows(c.server, payments, "[[1]]")
		must(c.server.Export(c.Context(), c.export))
		address := c.recover()
		if c.losesVerdicts.Store(false); must(c.ben.Outbox())[0].State != strandline.Queued {
			c.Fatal("the phone has heard")
		}
		must(c.admin.Restore(c.Context(), c.export))
		must(c.admin.Export(c.Context(), c.export))
		c.succeeds(os.WriteFile(c.export, []byte(dumpOf(c.export)), 0o600))
		must(c.admin.Restore(c.Context(), c.export)) // which has the rows, but doesn't list the write
		c.follow(address)
		c.ends(unheard, strandline.MaybeUndone)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestARestoreFromBeforeAWriteDoesNotHoldItBack(t *testing.T) {
	inClub(t, func(c *club) {
		c.phone.Suspend() // so that it queues without having heard of the restore
		c.succeeds(os.WriteFile(c.export, []byte("CREATE TABLE payments(payer);"), 0o600))
		must(c.server.Restore(c.Context(), c.export))
		c.apart.Range(func(laptop, _ any) bool {
			c.apart.Delete(laptop)
			time.Sleep(time.Minute)
			c.shows(c.admin, payments, "[[0]]")
			c.apart.Store(laptop, true)
			return false
		})
		id := c.queue()
		c.phone.Resume()
		c.ends(id, strandline.Committed)
		c.follow(c.recover())
		c.ends(id, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestAQueuedWriteNeverRunsAsTheDevicesEarlierMember(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.ben.Leave(c.Context()))
		c.succeeds(c.phone.Forget("club"))
		c.ben = c.admit(c.server, c.phone, "write", strandline.JoinOptions{})
		id := c.ends(c.queue(), strandline.Committed)
		c.follow(c.recover())
		c.ends(id, strandline.Rejected)
		c.shows(c.admin, payments, "[[0]]")
		c.shows(c.ben, payments, "[[0]]")
		c.ends(c.queue(), strandline.Committed)
	})
}

func TestARestoredWriteOfAMemberWhoseAdmissionWasLostIsNotCalledRejected(t *testing.T) {
	inClub(t, func(c *club) {
		c.phone = c.open(nil)
		c.ben = c.admit(c.server, c.phone, "write", strandline.JoinOptions{})
		id := c.ends(c.queue(strandline.Key("eggs")), strandline.Committed)
		must(c.server.Export(c.Context(), c.export))
		c.recover()
		must(c.admin.Restore(c.Context(), c.export))
		c.ben = c.admit(c.admin, c.phone, "write", strandline.JoinOptions{})
		c.ends(id, strandline.MaybeUndone)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestARestoredKeyHoldsForADeviceThatCameBackAsANewMember(t *testing.T) {
	inClub(t, func(c *club) {
		payment := testkit.Statements(pay)
		c.phone = c.open(nil)
		c.ben = c.admit(c.server, c.phone, "write", strandline.JoinOptions{})
		must(c.ben.Batch(c.Context(), payment, strandline.Key("eggs")))
		must(c.server.Export(c.Context(), c.export))
		c.recover()
		must(c.admin.Restore(c.Context(), c.export))
		c.ben = c.admit(c.admin, c.phone, "write", strandline.JoinOptions{})
		_, repeated := c.ben.Batch(c.Context(), payment, strandline.Key("eggs"))
		c.ends(c.queue(strandline.Key("eggs")), strandline.MaybeUndone)
		_, withdrawn := c.ben.Withdraw(c.Context(), "eggs")
		if !errors.Is(repeated, strandline.ErrMaybeUndone) || !errors.Is(withdrawn, strandline.ErrMaybeUndone) {
			c.Errorf("the repeat gave %v, and the withdrawal %v", repeated, withdrawn)
		}
		c.shows(c.admin, payments, "[[1]]")
		must(c.ben.Batch(c.Context(), payment, strandline.Key("milk")))
		must(c.admin.Batch(c.Context(), payment, strandline.Key("eggs")))
		c.shows(c.admin, payments, "[[3]]")
	})
}

func TestARestoredKeyHoldsForAKnownMembersDeviceThatCameBackAsANewMember(t *testing.T) {
	inClub(t, func(c *club) {
		payment := testkit.Statements(pay)
		c.phone = c.open(nil)
		link := must(c.server.Invite(c.Context(), strandline.InviteOptions{Device: true})).Link
		must(must(c.phone.Join(c.Context(), link, strandline.JoinOptions{})).Batch(c.Context(), payment, strandline.Key("eggs")))
		must(c.server.Export(c.Context(), c.export))
		c.recover()
		must(c.admin.Restore(c.Context(), c.export))
		c.ben = c.admit(c.admin, c.phone, "write", strandline.JoinOptions{})
		c.shows(c.ben, payments, "[[1]]")
		c.phone.Suspend()
		id := c.queue(strandline.Key("eggs"))
		if rows := must(c.ben.Query(c.Context(), strandline.SQL(payments), strandline.WithQueued())).Rows; fmt.Sprint(rows) != "[[1]]" {
			c.Errorf("with its queued repeat, it counts %v", rows)
		}
		c.phone.Resume()
		c.ends(id, strandline.MaybeUndone)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestADirectWriteInDoubtIsNotCalledRejectedBesideItsRestoredRows(t *testing.T) {
	for _, settledFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("settled first: ", settledFirst), func(t *testing.T) {
			inClub(t, func(c *club) {
				c.losesVerdicts.Store(true)
				_, err := c.ben.Exec(c.Context(), pay)
				doubt, _ := errors.AsType[*strandline.Error](err)
				c.shows(c.server, payments, "[[1]]")
				must(c.server.Export(c.Context(), c.export))
				address := c.recover()
				if c.losesVerdicts.Store(false); settledFirst {
					c.follow(address)
					c.ends(doubt.ID, strandline.Rejected)
				}
				must(c.admin.Restore(c.Context(), c.export))
				c.follow(address)
				c.shows(c.ben, payments, "[[1]]")
				c.ends(doubt.ID, strandline.MaybeUndone)
			})
		})
	}
}

func TestAKeyThatIsWithdrawnBeforeItsRowsAreRestoredIsNotCalledRejected(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.ben.Batch(c.Context(), testkit.Statements(pay), strandline.Key("eggs")))
		must(c.server.Export(c.Context(), c.export))
		c.follow(c.recover())
		time.Sleep(time.Minute)
		for _, want := range []error{strandline.ErrRejected, strandline.ErrMaybeUndone} {
			if _, err := c.ben.Withdraw(c.Context(), "eggs"); !errors.Is(err, want) {
				c.Errorf("the withdrawal gave %v, want %v", err, want)
			}
			must(c.admin.Restore(c.Context(), c.export))
		}
	})
}

func TestALostCommitIsSentAgainOnlyWhileARepeatSinceTheRecoveryWouldBeKnown(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("late: ", late), func(t *testing.T) {
			inClub(t, func(c *club) {
				c.apart.Clear()
				must(c.server.SetKeyLifetime(c.Context(), time.Hour))
				c.shows(c.admin, payments, "[[0]]")
				c.cutOff(c.laptop)
				id := c.ends(c.queue(strandline.Key("rent")), strandline.Committed)
				c.phone.Suspend()
				time.Sleep(2 * time.Hour)
				address, want := c.recover(), strandline.Committed
				if late {
					time.Sleep(2 * time.Hour)
					want = strandline.Rejected
				}
				c.phone.Resume()
				c.follow(address)
				c.ends(id, want)
			})
		})
	}
}

func TestAResentWriteIsCalledRejectedOnlyIfNoRestoreMayHoldIt(t *testing.T) {
	for _, restoresFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("the restore comes first: ", restoresFirst), func(t *testing.T) {
			inClub(t, func(c *club) {
				const closed = "CREATE TRIGGER closed BEFORE INSERT ON payments BEGIN SELECT RAISE(ABORT, 'closed'); END"
				must(c.server.Exec(c.Context(), "CREATE TABLE lost(since)"))
				must(c.server.Export(c.Context(), c.export+"before"))
				id := c.ends(c.queue(), strandline.Committed)
				must(c.server.Export(c.Context(), c.export))
				address := c.recover()
				if restoresFirst {
					must(c.admin.Restore(c.Context(), c.export+"before"))
				}
				must(c.admin.Exec(c.Context(), closed))
				c.follow(address)
				c.ends(id, strandline.Rejected)
				must(c.admin.Restore(c.Context(), c.export))
				c.shows(c.ben, payments, "[[1]]")
				c.ends(id, strandline.MaybeUndone)
			})
		})
	}
}

func TestAnUnheardWriteThatARecoveryRejectsIsInDoubtOnceItsFileIsRestored(t *testing.T) {
	inClub(t, func(c *club) {
		c.losesVerdicts.Store(true)
		id := c.queue()
		time.Sleep(time.Minute)
		must(c.server.Export(c.Context(), c.export))
		address := c.recover()
		c.losesVerdicts.Store(false)
		must(c.admin.Exec(c.Context(), "CREATE TRIGGER closed BEFORE INSERT ON payments BEGIN SELECT RAISE(ABORT, 'closed'); END"))
		c.follow(address)
		c.ends(id, strandline.Rejected)
		must(c.admin.Restore(c.Context(), c.export))
		c.shows(c.ben, payments, "[[1]]")
		c.ends(id, strandline.MaybeUndone)
	})
}

func TestAnEditedExportOfTheRecoveryHoldsBackNoLostWrite(t *testing.T) {
	inClub(t, func(c *club) {
		id := c.ends(c.queue(), strandline.Committed)
		address := c.recover()
		must(c.admin.Export(c.Context(), c.export))
		c.succeeds(os.WriteFile(c.export, []byte(dumpOf(c.export)), 0o600))
		must(c.admin.Restore(c.Context(), c.export))
		c.follow(address)
		c.ends(id, strandline.Committed)
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestAWriteIsInDoubtIfItsUndoingBringsBackAFileThatHeldIt(t *testing.T) {
	inClub(t, func(c *club) {
		id := c.ends(c.queue(), strandline.Committed)
		must(c.server.Export(c.Context(), c.export))
		address := c.recover()
		must(c.admin.Export(c.Context(), c.export+"without"))
		must(c.admin.Restore(c.Context(), c.export))
		must(c.admin.Export(c.Context(), c.export+"with"))
		must(c.admin.Restore(c.Context(), c.export+"without"))
		c.follow(address)
		c.ends(id, strandline.Committed)
		must(c.admin.Restore(c.Context(), c.export+"with"))
		c.shows(c.ben, payments, "[[1]]")
		c.ends(id, strandline.MaybeUndone)
	})
}

func TestTheRecoverersQueuedWritesWaitForTheRestoreOfANewerExport(t *testing.T) {
	for next, want := range map[string]string{"restore": "[[2]]", "write": "[[2]]", "storage": "[[1]]", "wait": "[[1]]"} {
		inClub(t, func(c *club) {
			c.ends(c.queue(), strandline.Committed)
			must(c.server.Export(c.Context(), c.export))
			id := must(c.admin.Queue(c.Context(), testkit.Statements(pay)))
			c.recover()
			time.Sleep(time.Hour)
			switch next {
			case "restore":
				c.admit(c.admin, c.open(nil), "admin", strandline.JoinOptions{})
				must(c.admin.Remove(c.Context(), "founder"))
				must(c.admin.NameDevice(c.Context(), "", "laptop")) // the first name makes a table
				time.Sleep(time.Minute)
				must(c.admin.Restore(c.Context(), c.export))
			case "write":
				must(c.admin.Exec(c.Context(), pay))
			case "storage":
				c.admit(c.admin, c.open(nil), "storage", strandline.JoinOptions{})
			default:
				must(c.admin.Await(c.Context(), id))
			}
			time.Sleep(time.Minute)
			c.shows(c.admin, payments, want)
			if w := must(c.admin.Await(c.Context(), id)); w.State != strandline.Committed {
				c.Errorf("after a %s, the write is %+v", next, w)
			}
		})
	}
}

func TestAnExportOfThePastHoldsBackNoLaterWrite(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.server.KeepHistory(c.Context(), 24*time.Hour))
		exported := c.ends(c.queue(), strandline.Committed)
		later := c.ends(c.queue(), strandline.Committed)
		c.succeeds(c.server.ExportAt(c.Context(), c.export, must(c.ben.Await(c.Context(), exported)).Position))
		address := c.recover()
		must(c.admin.Restore(c.Context(), c.export))
		c.follow(address)
		c.ends(exported, strandline.MaybeUndone)
		c.ends(later, strandline.Committed)
		c.shows(c.admin, payments, "[[2]]")
	})
}

func TestARepeatedRecoverySaysWhereTheFirstWentOnFrom(t *testing.T) {
	inClub(t, func(c *club) {
		first := must(c.admin.Recover(c.Context(), "founder"))
		if _, err := c.admin.Recover(c.Context()); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("from position %d,", first.Adopted)) {
			c.Error("the repeat gave", err)
		}
	})
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/export-of-the-past-strands-later-queued-writes.md.
func TestAnExportOfTheMiddleOfABatchHoldsBackNoLaterWrite(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.server.KeepHistory(c.Context(), 24*time.Hour))
		c.phone.Suspend()
		exported, later := c.queue(), c.queue()
		c.phone.Resume()
		c.ends(later, strandline.Committed)
		c.succeeds(c.server.ExportAt(c.Context(), c.export, must(c.ben.Await(c.Context(), exported)).Position))
		address := c.recover()
		must(c.admin.Restore(c.Context(), c.export))
		c.follow(address)
		c.ends(exported, strandline.MaybeUndone)
		if must(c.ben.Await(c.Context(), later)).State != strandline.MaybeUndone {
			c.Error(testkit.FaultIsGone)
		}
	})
}
