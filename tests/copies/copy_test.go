package copies_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// pageBytes is the size of a peer's page files.
func pageBytes(p *testkit.Peer) (size int64) {
	must(0, filepath.WalkDir(p.Config.Dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && strings.Contains(path, p.ID()) {
			size += must(d.Info()).Size()
		}
		return nil
	}))
	return size
}

func payTen(n *testkit.Network, p *testkit.Peer) {
	n.Helper()
	n.Is(errOf(p.Update(n.Ctx, func(tx *strandline.Tx) error {
		var balance int
		if err := tx.QueryRow(testkit.FirstBalance).Scan(&balance); err != nil {
			return err
		}
		return errOf(tx.Exec("UPDATE accounts SET balance = ? WHERE id = 1", balance-10))
	})), nil)
}

func TestADeviceWithNoCopyDoesAllThatNeedsNone(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.JoinWithoutCopy("ada", "write,invite")
	for _, want := range []string{"[[70]]", "[[40]]"} {
		payTen(n, ada)
		tx := must(ada.DB().BeginTx(n.Ctx, nil))
		if rows := must(must(tx.Exec("UPDATE accounts SET balance = balance - 10 WHERE id = 1")).RowsAffected()); rows != 1 {
			t.Errorf("%d rows were changed", rows)
		}
		n.Is(tx.Commit(), nil)
		must(ada.Await(n.Ctx, must(ada.Queue(n.Ctx, testkit.Statements("UPDATE accounts SET balance = balance - 10 WHERE id = 1")))))
		if r := n.Shows(ada, testkit.FirstBalance, want); !r.Remote || r.Stale {
			t.Errorf("the read was stamped %+v", r.Stamp)
		}
		n.Is(ada.Node.SyncOnce(n.Ctx), nil)
		ada.Restart()
	}
	if d := must(ada.Describe(n.Ctx, testkit.FirstBalance)); d.Columns[0].Name != "balance" {
		t.Errorf("the description is %+v", d)
	}
	must(n.Open(strandline.Config{}).Node.Join(n.Ctx, must(ada.Invite(n.Ctx, strandline.InviteOptions{Name: "ben"})).Link, strandline.JoinOptions{}))
	if members := must(ada.Members(n.Ctx)); len(members) != 3 {
		t.Errorf("the members are %+v", members)
	}
	if s := must(ada.Status(n.Ctx)); !s.NoCopy || s.State != strandline.Ready || !strings.Contains(s.Can, "invite") || pageBytes(ada) > 64<<10 {
		t.Errorf("the status is %+v, with %d bytes of pages", s, pageBytes(ada))
	}
	n.Is(errOf(ada.Query(n.Ctx, strandline.SQL(testkit.FirstBalance), strandline.Stale())), strandline.ErrInvalid)
	n.Is(errOf(ada.Export(n.Ctx, filepath.Join(t.TempDir(), "x.db"))), strandline.ErrInvalid)
	for _, err := range ada.Watch(n.Ctx, strandline.SQL(testkit.FirstBalance), strandline.WithQueued()) {
		n.Is(err, strandline.ErrInvalid)
	}

	must(n.Root.Remove(n.Ctx, "ada"))
	n.Is(errOf(ada.Query(n.Ctx, strandline.SQL(testkit.FirstBalance))), strandline.ErrRemoved)
	n.Is(ada.Node.Forget("market"), nil)
}

func TestACopyCanBeDroppedAndFetchedAgain(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "INSERT INTO notes(body) VALUES (randomblob(2e6))"))
	ada := n.Join("ada", "write")
	handle := must(ada.Node.Strand("market"))
	for _, want := range []string{"[[90]]", "[[80]]"} {
		if pageBytes(ada) < 2e6 {
			t.Fatalf("the copy takes %d bytes", pageBytes(ada))
		}
		n.Is(ada.DropCopy(n.Ctx), nil)
		if pageBytes(ada) > 64<<10 {
			t.Fatalf("%d bytes are left", pageBytes(ada))
		}
		payTen(n, &testkit.Peer{Strand: handle})
		n.Is(ada.FetchCopy(), nil)
		n.Is(ada.WaitReady(n.Ctx, nil), nil)
		n.Shows(ada, testkit.FirstBalance, want, strandline.Stale())
	}
}

func TestANeededCopyIsNotDropped(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Is(n.Root.DropCopy(n.Ctx), strandline.ErrInvalid)
	link := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: "storage"})).Link
	n.Is(errOf(n.Open(strandline.Config{}).Node.Join(n.Ctx, link, strandline.JoinOptions{NoCopy: true})), strandline.ErrInvalid)

	ada := n.Join("ada", "write")
	n.Root.Node.Close()
	n.Is(ada.DropCopy(n.Ctx), strandline.ErrNoQuorum)
	n.Shows(ada, testkit.FirstBalance, "[[100]]", strandline.Stale())
}

func TestADeviceWithNoCopyFollowsTheStrandThroughARecovery(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		admin := b.Voters[0].Strands()[0]
		must(admin.Grant(b.Context(), device.Member(), "admin"))
		must(0, device.DropCopy(b.Context()))
		must(device.Exec(b.Context(), "UPDATE flag SET n = 1"))
		must(admin.Query(b.Context(), strandline.SQL("SELECT 1")))
		must(0, errors.Join(b.Voters[1].Close(), b.Voters[2].Close()))
		if _, err := device.Recover(b.Context()); !errors.Is(err, strandline.ErrInvalid) {
			b.Errorf("a recovery with no copy gave %v", err)
		}
		must(b.Devices[0].Join(b.Context(), must(admin.Recover(b.Context())).Address, strandline.JoinOptions{}))
		time.Sleep(time.Minute)
		must(device.Update(b.Context(), func(tx *strandline.Tx) error { return errOf(tx.Exec("UPDATE flag SET n = ?", testkit.FlagIn(tx)+1)) }))
		must(admin.View(b.Context(), func(tx *strandline.Tx) error {
			if n := testkit.FlagIn(tx); n != 2 {
				b.Errorf("the flag is %d", n)
			}
			return nil
		}))
	})
}

func TestAFetchedCopyCanBeReadAsSoonAsItIsWhole(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		must(0, errors.Join(device.DropCopy(b.Context()), device.FetchCopy()))
		for must(device.Status(b.Context())).Position == 0 {
			time.Sleep(time.Millisecond)
		}
		b.Silenced.Store(new(must(device.Status(b.Context())).Device))
		defer b.Silenced.Store(nil)
		if _, err := device.Query(b.Context(), strandline.SQL("SELECT n FROM flag"), strandline.Stale()); err != nil {
			b.Error(err)
		}
	})
}

func TestADeviceWithNoCopyLearnsOfNewRelaysAndVoters(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, heir := n.JoinWithoutCopy("ada", "write"), n.Join("heir", "admin,storage")
	n.AwaitVoters(heir, 2)
	must(heir.AddRelay(n.Ctx, n.StartRelay().Address()))
	must(heir.Remove(n.Ctx, "root"))
	n.Root.Node.Close()
	ada.Restart()
	n.Eventually("ada finds the new voter", func() bool { return errOf(ada.Query(n.Ctx, strandline.SQL(testkit.FirstBalance))) == nil })
	n.Eventually("ada knows both relays", func() bool { return len(must(ada.Status(n.Ctx)).Relays) == 2 })
}

// A storage device forgets a transaction when its device opens too many others.
func evictSessions(n *testkit.Network, p *testkit.Peer) {
	for range 20 {
		tx := must(p.Begin(n.Ctx))
		defer tx.Discard()
		must(tx.Query("SELECT 1"))
	}
}

func TestAReadThatLosesItsSnapshotGetsNoConflict(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.JoinWithoutCopy("ada", "write")
	const debit = "UPDATE accounts SET balance = balance - 1 WHERE id = 1"
	lose := func() {
		must(n.Root.Exec(n.Ctx, debit))
		evictSessions(n, ada)
	}
	for name, opts := range map[string][]strandline.Option{
		"default": nil, "deferred": {strandline.Deferred()}, "read-only": {strandline.ReadOnly()}, "remote": {strandline.Remote()},
	} {
		t.Log(name)
		tx := must(ada.DB(opts...).BeginTx(n.Ctx, nil))
		n.Is(tx.QueryRow(testkit.FirstBalance).Scan(new(int)), nil)
		lose()
		n.Is(tx.QueryRow(testkit.FirstBalance).Scan(new(int)), strandline.ErrSnapshotExpired)
		n.Is(tx.Commit(), strandline.ErrSnapshotExpired)
	}

	writer := must(ada.Begin(n.Ctx))
	must(writer.Query(testkit.FirstBalance))
	lose()
	n.Is(errOf(writer.Exec(debit)), strandline.ErrConflict)
	writer.Discard()

	attempts := 0
	must(ada.View(n.Ctx, func(tx *strandline.Tx) error {
		must(tx.Query(testkit.FirstBalance))
		if attempts++; attempts == 1 {
			lose()
		}
		return errOf(tx.Query(testkit.FirstBalance))
	}))
	if attempts != 2 {
		t.Errorf("View made %d attempts, want 2", attempts)
	}
}

func TestQueriesSentWithACommitReadTheTransactionsSnapshot(t *testing.T) {
	n := testkit.NewNetwork(t)
	tx := must(n.JoinWithoutCopy("ada", "write").Begin(n.Ctx))
	before := must(tx.Query(testkit.FirstBalance)).Rows[0][0]
	must(n.Root.Exec(n.Ctx, "UPDATE accounts SET balance = balance - 1 WHERE id = 1"))
	if reply, err := tx.CommitWith(n.Ctx, testkit.Statements(testkit.FirstBalance)); err != nil || reply.Results[0].Rows[0][0] != before {
		t.Errorf("the commit of a read gave %+v, %v; want %v again", reply, err, before)
	}
}

// A voter's answer to such a read could be newer than the copy.
func TestAReadThatAFetchOvertakesIsAnsweredByTheCopy(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		must(0, device.DropCopy(b.Context()))
		time.AfterFunc(time.Millisecond, func() { must(0, device.FetchCopy()) })
		first := must(device.Query(b.Context(), strandline.SQL("SELECT n FROM flag")))
		if first.Remote {
			b.Fatal("a voter answered")
		}
		if next := must(device.Query(b.Context(), strandline.SQL("SELECT n FROM flag"), strandline.Stale())); next.Position < first.Position {
			b.Errorf("position %d followed %d", next.Position, first.Position)
		}
	})
}
