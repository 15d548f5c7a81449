package privacy_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestKeptViewsLoseWhatARestoreTakesBack(t *testing.T) {
	n, eve := newKeeper(t)
	file := filepath.Join(t.TempDir(), "export")
	must(n.Root.Export(n.Ctx, file))
	send(n, eve, eve, "undone message")
	n.Shows(eve, inbox, "[[first message] [undone message]]")
	must(n.Root.Restore(n.Ctx, file))
	n.Eventually("the message has gone", func() bool { return shows(n, eve, inbox, "[[first message]]") })
	if holds(eve, "undone message") {
		t.Error("its files still have it")
	}
}

func TestKeptViewsLoseTheRowsAndGrantsThatARecoveryLacks(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		ctx, laptop, phone := w.Context(), w.Open(), w.Open()
		admin, eve := w.Admit(laptop, "admin"), w.Admit(phone, "select:t,insert:t")
		must(w.Strand.Batch(ctx, testkit.Statements("CREATE TABLE u(x)", "INSERT INTO t VALUES ('first')")))
		must(admin.Query(ctx, strandline.SQL("SELECT 1")))
		laptop.Suspend()
		time.Sleep(time.Minute)
		must(w.Strand.Grant(ctx, eve.Member(), "select:t,insert:t,select:u"))
		must(0, eve.KeepViews(ctx, "t", "u"))
		for range 20 { // so that its own commits' indexes are beyond the recovered log
			must(eve.Exec(ctx, "INSERT INTO t VALUES ('lost')"))
		}
		must(0, w.Founder.Close())
		laptop.Resume()
		eve = must(phone.Join(ctx, must(admin.Recover(ctx, w.Founder.Device())).Address, strandline.JoinOptions{}))
		expect := func(want string) {
			time.Sleep(5 * time.Second)
			if r := must(eve.Query(ctx, strandline.SQL("SELECT x FROM t"), stale)); fmt.Sprint(r.Rows) != want || r.LacksOwnWrites || fmt.Sprint(eve.Kept()) != "[t]" {
				t.Errorf("it keeps %v, and shows %v with %+v, want %s", eve.Kept(), r.Rows, r.Stamp, want)
			}
		}
		time.Sleep(time.Minute)                                 // in which a device is promised to reach a majority
		must(eve.Query(ctx, strandline.SQL("SELECT 1"), stale)) // which has it find out whether it lacks its own commits
		expect("[[first]]")
		must(admin.Exec(ctx, "INSERT INTO t VALUES ('new')"))
		expect("[[first] [new]]")
	})
}

func TestAStaleReadSaysWhatHasEndedTheKeptViews(t *testing.T) {
	for name, end := range map[string]func(*testkit.Network) error{
		"a removal":  func(n *testkit.Network) error { return errOf(n.Root.Remove(n.Ctx, "eve")) },
		"a deletion": func(n *testkit.Network) error { return n.Root.Delete(n.Ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			n, eve := newKeeper(t)
			n.Is(end(n), nil)
			n.Eventually("its files have gone", func() bool {
				return !holds(eve, "first message") && must(eve.Status(n.Ctx)).State == strandline.Removed
			})
			if _, err := eve.Query(n.Ctx, strandline.SQL(inbox), stale); !errors.Is(err, strandline.ErrRemoved) {
				t.Error("a stale read gave", err)
			}
		})
	}
}
