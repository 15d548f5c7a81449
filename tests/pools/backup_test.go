package pools_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestABackupFromBeforeAPoolReplacedItsHostsLosesNothing(t *testing.T) {
	for _, isWorking := range []bool{true, false} {
		t.Run(fmt.Sprint("still working: ", isWorking), func(t *testing.T) {
			inPool(t, unnamed(6), func(w *world) {
				ctx, admin, path := w.Context(), w.found(1), filepath.Join(w.TempDir(), "nightly")
				admin.start()
				s := must(admin.Strand("s0"))
				o := strandline.RecoverFromOptions{ConfirmMembers: true}
				o.RecoveryKey = must(s.NewRecoveryKey(ctx)).Key
				must(s.Backup(ctx, path))
				admin.stop()
				for _, m := range w.holders("s0") {
					m.drainAndWait()
				}
				admin.start()
				admin.pay()
				last := must(must(admin.Strand("s0")).Query(ctx, strandline.SQL("SELECT 1"))).Position
				time.Sleep(time.Minute)
				admin.stop()
				fresh := w.newMachine(nil)
				if isWorking {
					w.is(errOf(fresh.RecoverFrom(ctx, "s0", path, o)), strandline.ErrInvalid)
					return
				}
				for _, m := range w.holders("s0")[1:] {
					m.stop()
				}
				time.Sleep(time.Minute)
				if r := must(fresh.RecoverFrom(ctx, "s0", path, o)); r.Adopted < last {
					w.Errorf("the last commit was at %d, and it gave %+v", last, r)
				}
			})
		})
	}
}
