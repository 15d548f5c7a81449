package recovery_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func (c *club) payUnder(key string) error {
	_, err := c.ben.Batch(c.Context(), testkit.Statements(pay), strandline.Key(key))
	return err
}

func TestADirectWriteThatIsRestoredAfterARecoveryKeepsItsKey(t *testing.T) {
	inClub(t, func(c *club) {
		c.succeeds(errors.Join(c.payUnder("eggs"), c.payUnder("milk")))
		if _, err := c.ben.Batch(c.Context(), testkit.Statements("SELECT require(0, 'no')", pay), strandline.Key("jam")); err == nil {
			c.Fatal("it was not rejected")
		}
		must(c.server.Export(c.Context(), c.export))
		c.succeeds(c.payUnder("tea"))
		address := c.recover()
		must(c.admin.Restore(c.Context(), c.export))
		c.follow(address)
		time.Sleep(time.Minute)
		_, other := c.ben.Batch(c.Context(), testkit.Statements(pay, pay), strandline.Key("eggs"))
		_, withdrawal := c.ben.Withdraw(c.Context(), "eggs")
		for _, err := range []error{c.payUnder("eggs"), other, withdrawal} {
			if !errors.Is(err, strandline.ErrMaybeUndone) {
				c.Error("the key gave", err)
			}
		}
		c.ends(c.queue(strandline.Key("milk")), strandline.MaybeUndone)
		c.shows(c.admin, payments, "[[2]]")
		c.succeeds(errors.Join(c.payUnder("jam"), c.payUnder("tea"))) // of which the file has no rows
		c.shows(c.admin, payments, "[[4]]")
	})
}

func TestAnExportPassesOnWhatARestoreBroughtBack(t *testing.T) {
	inClub(t, func(c *club) {
		spare := c.open(nil)
		second := c.admit(c.server, spare, "admin", strandline.JoinOptions{})
		c.cutOff(spare)
		c.succeeds(c.payUnder("eggs"))
		c.losesVerdicts.Store(true)
		unheard := c.queue()
		time.Sleep(time.Minute)
		must(c.server.Export(c.Context(), c.export))
		c.phone.Suspend()
		spare.Suspend()
		c.recover()
		c.losesVerdicts.Store(false)
		must(c.admin.Restore(c.Context(), c.export))
		must(c.admin.Export(c.Context(), c.export))
		c.succeeds(c.laptop.Close())
		spare.Resume()
		c.cutOff(c.phone)
		time.Sleep(10 * time.Minute)
		address := must(second.Recover(c.Context(), "founder")).Address
		c.shows(second, payments, "[[0]]")
		must(second.Restore(c.Context(), c.export))
		c.apart.Clear()
		c.phone.Resume()
		c.follow(address)
		c.ends(unheard, strandline.MaybeUndone)
		if err := c.payUnder("eggs"); !errors.Is(err, strandline.ErrMaybeUndone) {
			c.Error("the repeat gave", err)
		}
		c.shows(second, payments, "[[2]]")
	})
}

func TestLostCommitsAreNotRestoredWithoutTheirKeys(t *testing.T) {
	inClub(t, func(c *club) {
		withoutKeys := func(s *strandline.Strand, path string) string {
			must(s.Export(c.Context(), path, strandline.Stale()))
			c.succeeds(os.WriteFile(path, []byte(dumpOf(path)+"ALTER TABLE strand_export DROP COLUMN keys;"), 0o600))
			return path
		}
		older := withoutKeys(c.admin, c.export+"0")
		c.succeeds(c.payUnder("eggs"))
		newer := withoutKeys(c.server, c.export)
		c.recover()
		if _, err := c.admin.Restore(c.Context(), newer); !errors.Is(err, strandline.ErrInvalid) {
			c.Error("the restore gave", err)
		}
		c.shows(c.admin, payments, "[[0]]")
		must(c.admin.Restore(c.Context(), older))
	})
}

func TestARestoredWriteOfAnEarlierRunDoesNotRunAgainFromABackup(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, file := w.Context(), filepath.Join(w.TempDir(), "nightly.db")
		server, laptop, disk := w.open(nil), w.open(nil), vfs.NewCrashableMem()
		old := must(server.Create(ctx, "club", strandline.CreateOptions{}))
		must(old.Exec(ctx, "CREATE TABLE payments(payer)"))
		phone := w.openOn(disk, nil)
		ben, admin := w.admit(old, phone, "write", strandline.JoinOptions{}), w.admit(old, laptop, "admin", strandline.JoinOptions{})
		w.cutOff(phone)
		must(ben.Queue(ctx, testkit.Statements(pay)))
		w.succeeds(phone.Close())
		backup := disk.CrashClone(vfs.CrashCloneCfg{})
		w.apart.Clear()
		w.cutOff(laptop)
		phone = w.openOn(disk, nil)
		ben = must(phone.Strand("club"))
		must(ben.Await(ctx, must(ben.Queue(ctx, testkit.Statements(pay)))))
		must(old.Export(ctx, file))
		w.succeeds(errors.Join(phone.Close(), server.Close()))

		address := must(admin.Recover(ctx, "founder")).Address
		must(admin.Restore(ctx, file))
		w.apart.Clear()
		must(w.openOn(backup, nil).Join(ctx, address, strandline.JoinOptions{NoWait: true}))
		time.Sleep(10 * time.Minute)
		w.shows(admin, payments, "[[2]]")
	})
}

func TestALostWriteThatALaterOnePassedOverIsNotCalledRejectedBesideItsRows(t *testing.T) {
	for _, restoresFirst := range []bool{true, false} {
		onIslands(t, func(w *islands) {
			ctx, file := w.Context(), filepath.Join(w.TempDir(), "nightly.db")
			server, laptop, disk := w.open(nil), w.open(nil), vfs.NewCrashableMem()
			old := must(server.Create(ctx, "club", strandline.CreateOptions{}))
			must(old.Exec(ctx, "CREATE TABLE payments(payer)"))
			phone := w.openOn(disk, nil)
			ben, admin := w.admit(old, phone, "write", strandline.JoinOptions{}), w.admit(old, laptop, "admin", strandline.JoinOptions{})
			w.cutOff(laptop)
			backup := disk.CrashClone(vfs.CrashCloneCfg{})
			first, second := must(ben.Queue(ctx, testkit.Statements(pay))), must(ben.Queue(ctx, testkit.Statements(pay)))
			must(ben.Await(ctx, second))
			must(old.Export(ctx, file))
			w.succeeds(errors.Join(phone.Close(), server.Close()))

			address := must(admin.Recover(ctx, "founder")).Address
			if restoresFirst {
				must(admin.Restore(ctx, file))
			}
			w.apart.Clear()
			ben = must(w.openOn(backup, nil).Join(ctx, address, strandline.JoinOptions{}))
			if later := must(ben.Await(ctx, second)); !restoresFirst {
				must(admin.Restore(ctx, file))
			} else if later.State != strandline.MaybeUndone {
				w.Errorf("the later write is %+v", later)
			}
			if write := must(ben.Await(ctx, first)); write.State != strandline.MaybeUndone {
				w.Errorf("the write is %+v", write)
			}
		})
	}
}

func TestARestoreKeepsTheKeysOfAMemberWhoJoinsAgainByTheSameLink(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, file := w.Context(), filepath.Join(w.TempDir(), "nightly.db")
		server, laptop, phone := w.open(nil), w.open(nil), w.open(nil)
		old := must(server.Create(ctx, "club", strandline.CreateOptions{}))
		must(old.Exec(ctx, "CREATE TABLE payments(payer)"))
		admin := w.admit(old, laptop, "admin", strandline.JoinOptions{})
		second := w.open(nil) // a lone voter's link would end with it
		w.admit(old, second, "storage", strandline.JoinOptions{})
		time.Sleep(time.Minute)
		link := must(admin.Invite(ctx, strandline.InviteOptions{})).Link
		w.cutOff(laptop)
		must(must(phone.Join(ctx, link, strandline.JoinOptions{})).Batch(ctx, testkit.Statements(pay), strandline.Key("rent")))
		must(old.Export(ctx, file))
		w.succeeds(errors.Join(phone.Close(), server.Close(), second.Close()))

		must(admin.Recover(ctx, "founder", second.Device()))
		must(admin.Restore(ctx, file))
		w.apart.Clear()
		ben := must(w.open(nil).Join(ctx, link, strandline.JoinOptions{}))
		if _, err := ben.Batch(ctx, testkit.Statements(pay), strandline.Key("rent")); !errors.Is(err, strandline.ErrMaybeUndone) {
			w.Error("the repeat gave", err)
		}
	})
}
