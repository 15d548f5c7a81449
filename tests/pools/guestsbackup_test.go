package pools_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

// backUpGuests lists the guests that were copied, with a question mark for each that has no majority.
func (m *machine) backUpGuests(dir string) (copied string, files []string) {
	var names []string
	for _, s := range must(m.BackUpGuests(m.world.Context(), dir)) {
		if files = append(files, s.File); s.Copied {
			names = append(names, s.Strand+map[bool]string{true: "?"}[s.Stale])
		}
	}
	return strings.Join(names, " "), files
}

func TestAHostsBackupCopiesWhatHasChangedAndBringsConfinedMembersBack(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, admin, ben, host, dir := w.Context(), w.found(3), w.newMachine(nil), w.hosts[0], filepath.Join(w.TempDir(), "new")
		admin.start()
		bens, key := admin.admit(ben, "s0", "select:t,update:t"), must(must(admin.Strand("s0")).NewRecoveryKey(ctx)).Key
		w.is(errOf(admin.BackUpGuests(ctx, dir)), strandline.ErrInvalid)
		admin.stop()
		time.Sleep(3 * time.Minute) // the hosts fold their guests
		copied, files := host.backUpGuests(dir)
		w.same(copied, "s0 s1 s2")

		ben.pay()
		rotten := must(os.ReadFile(files[1]))
		rotten[len(rotten)/2] ^= 1
		w.is(os.WriteFile(files[1], rotten, 0o600), nil)
		copied, _ = host.backUpGuests(dir)
		w.same(copied, "s0 s1")

		// A host that is behind leaves the later file, and one that is alone saves what it has.
		w.hosts[1].stop()
		time.Sleep(10 * time.Second)
		ben.pay()
		w.hosts[2].backUpGuests(dir)
		host.stop()
		w.hosts[2].stop()
		w.hosts[1].start()
		copied, _ = w.hosts[1].backUpGuests(dir)
		w.same(copied, "")
		copied, _ = w.hosts[1].backUpGuests(w.TempDir())
		w.same(copied, "s0? s1? s2?")
		w.hosts[1].stop()

		next, o := w.newMachine(nil), strandline.RecoverFromOptions{ConfirmMembers: true}
		o.RecoveryKey = key
		must(ben.Join(ctx, must(next.RecoverFrom(ctx, "s0", files[0], o)).Address, strandline.JoinOptions{}))
		w.same(fmt.Sprint(must(bens.Query(ctx, strandline.SQL("SELECT n FROM t"))).Rows), "[[3]]")

		// The file from before the recovery stays beside the new one.
		spare := w.newMachine(new(node.HostQuota))
		w.is(must(next.Strand("s0")).AddHost(ctx, spare.HostAddress()), nil)
		time.Sleep(time.Minute)
		spare.backUpGuests(dir)
		w.same(len(must(filepath.Glob(files[0]+"*"))), 2)
	})
}
