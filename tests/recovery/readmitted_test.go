package recovery_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestADeviceThatAGivenUpRecoveryAdmittedAgainKeepsItsWritesInOrder(t *testing.T) {
	for _, noCopy := range []bool{false, true} {
		onIslands(t, func(w *islands) {
			d, ctx, laptop := &worstDay{islands: w}, w.Context(), w.open(nil)
			old, phone := must(w.open(nil).Create(ctx, "club", strandline.CreateOptions{})), d.newHandset()
			must(old.Exec(ctx, "CREATE TABLE payments(payer)"))
			member := w.admit(old, phone.Node, "write", strandline.JoinOptions{NoCopy: noCopy}).Member()
			admin := w.admit(old, laptop, "admin", strandline.JoinOptions{})
			w.cutOff(laptop, phone.Node)
			must(old.Exec(ctx, "CREATE TABLE unseen(v)"))
			must(phone.Join(ctx, must(admin.Recover(ctx, "founder")).Address, strandline.JoinOptions{}))
			must(admin.Remove(ctx, member))
			time.Sleep(time.Minute)
			w.admit(admin, phone.Node, "write", strandline.JoinOptions{NoCopy: noCopy})
			w.apart.Clear()
			time.Sleep(2 * time.Minute)
			w.succeeds(admin.Choose(ctx, must(admin.Histories(ctx))[0].Name))
			time.Sleep(10 * time.Minute)
			must(phone.club().Exec(ctx, pay))

			queue := func() string { return must(phone.club().Queue(ctx, testkit.Statements(pay))) }
			without := phone.disk.CrashClone(vfs.CrashCloneCfg{})
			phone.Suspend()
			first := queue()
			with := phone.disk.CrashClone(vfs.CrashCloneCfg{})
			w.cutOff(phone.Node)
			d.reboot(phone, without)
			w.apart.Clear()
			later := must(phone.club().Await(ctx, queue()))
			d.reboot(phone, with)
			if revived := must(phone.club().Await(ctx, first)); later.State != strandline.Committed || revived.State != strandline.Rejected {
				w.Errorf("no copy: %v: the later write is %+v, and the revived one %+v", noCopy, later, revived)
			}
			w.shows(admin, "SELECT DISTINCT payer FROM payments", "[["+member+"]]")
		})
	}
}
