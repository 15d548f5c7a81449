package strandline_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func (n *network) joinWithoutCopy(name, can string) *peer {
	p := n.open(strandline.Config{})
	invitation := must(n.root.Invite(n.ctx, strandline.InviteOptions{Can: can}))
	p.Strand = must(p.node.Join(n.ctx, invitation.Link, strandline.JoinOptions{As: name, NoCopy: true}))
	return p
}

// pageBytes is the size of a peer's page files.
func (p *peer) pageBytes() (size int64) {
	must(0, filepath.WalkDir(p.config.Dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() && strings.Contains(path, p.ID()) {
			size += must(d.Info()).Size()
		}
		return nil
	}))
	return size
}

func (n *network) payTen(p *peer) {
	n.Helper()
	n.is(errOf(p.Update(n.ctx, func(tx *strandline.Tx) error {
		var balance int
		if err := tx.QueryRow(firstBalance).Scan(&balance); err != nil {
			return err
		}
		return errOf(tx.Exec("UPDATE accounts SET balance = ? WHERE id = 1", balance-10))
	})), nil)
}

func TestADeviceWithNoCopyDoesAllThatNeedsNone(t *testing.T) {
	n := newNetwork(t)
	ada := n.joinWithoutCopy("ada", "write,invite")
	for _, want := range []string{"[[70]]", "[[40]]"} {
		n.payTen(ada)
		tx := must(ada.DB().BeginTx(n.ctx, nil))
		if rows := must(must(tx.Exec("UPDATE accounts SET balance = balance - 10 WHERE id = 1")).RowsAffected()); rows != 1 {
			t.Errorf("%d rows were changed", rows)
		}
		n.is(tx.Commit(), nil)
		must(ada.Await(n.ctx, must(ada.Queue(n.ctx, statements("UPDATE accounts SET balance = balance - 10 WHERE id = 1")))))
		if r := n.shows(ada, firstBalance, want); !r.Remote || r.Stale {
			t.Errorf("the read was stamped %+v", r.Stamp)
		}
		n.is(ada.node.SyncOnce(n.ctx), nil)
		ada.restart()
	}
	if d := must(ada.Describe(n.ctx, firstBalance)); d.Columns[0].Name != "balance" {
		t.Errorf("the description is %+v", d)
	}
	must(n.open(strandline.Config{}).node.Join(n.ctx, must(ada.Invite(n.ctx, strandline.InviteOptions{Name: "ben"})).Link, strandline.JoinOptions{}))
	if members := must(ada.Members(n.ctx)); len(members) != 3 {
		t.Errorf("the members are %+v", members)
	}
	if s := must(ada.Status(n.ctx)); !s.NoCopy || s.State != strandline.Ready || !strings.Contains(s.Can, "invite") || ada.pageBytes() > 64<<10 {
		t.Errorf("the status is %+v, with %d bytes of pages", s, ada.pageBytes())
	}
	n.is(errOf(ada.Query(n.ctx, strandline.SQL(firstBalance), strandline.Stale())), strandline.ErrInvalid)
	n.is(errOf(ada.Export(n.ctx, filepath.Join(t.TempDir(), "x.db"))), strandline.ErrInvalid)
	for _, err := range ada.Watch(n.ctx, strandline.SQL(firstBalance)) {
		n.is(err, strandline.ErrInvalid)
	}

	must(n.root.Remove(n.ctx, "ada"))
	n.is(errOf(ada.Query(n.ctx, strandline.SQL(firstBalance))), strandline.ErrRemoved)
	n.is(ada.node.Forget("market"), nil)
}

func TestACopyCanBeDroppedAndFetchedAgain(t *testing.T) {
	n := newNetwork(t)
	must(n.root.Exec(n.ctx, "INSERT INTO notes(body) VALUES (randomblob(2e6))"))
	ada := n.join("ada", "write")
	handle := must(ada.node.Strand("market"))
	for _, want := range []string{"[[90]]", "[[80]]"} {
		if ada.pageBytes() < 2e6 {
			t.Fatalf("the copy takes %d bytes", ada.pageBytes())
		}
		n.is(ada.DropCopy(n.ctx), nil)
		if ada.pageBytes() > 64<<10 {
			t.Fatalf("%d bytes are left", ada.pageBytes())
		}
		n.payTen(&peer{Strand: handle})
		n.is(ada.FetchCopy(), nil)
		n.is(ada.WaitReady(n.ctx, nil), nil)
		n.shows(ada, firstBalance, want, strandline.Stale())
	}
}

func TestANeededCopyIsNotDropped(t *testing.T) {
	n := newNetwork(t)
	n.is(n.root.DropCopy(n.ctx), strandline.ErrInvalid)
	link := must(n.root.Invite(n.ctx, strandline.InviteOptions{Can: "storage"})).Link
	n.is(errOf(n.open(strandline.Config{}).node.Join(n.ctx, link, strandline.JoinOptions{NoCopy: true})), strandline.ErrInvalid)

	ada := n.join("ada", "write")
	n.root.node.Close()
	n.is(ada.DropCopy(n.ctx), strandline.ErrNoQuorum)
	n.shows(ada, firstBalance, "[[100]]", strandline.Stale())
}

func TestADeviceWithNoCopyFollowsTheStrandThroughARecovery(t *testing.T) {
	onePayer(t, func(b *busyStrand, device, _ *strandline.Strand) {
		admin := b.voters[0].Strands()[0]
		must(admin.Grant(b.Context(), device.Member(), "admin"))
		must(0, device.DropCopy(b.Context()))
		must(device.Exec(b.Context(), "UPDATE flag SET n = 1"))
		must(admin.Query(b.Context(), strandline.SQL("SELECT 1")))
		must(0, errors.Join(b.voters[1].Close(), b.voters[2].Close()))
		if _, err := device.Recover(b.Context()); !errors.Is(err, strandline.ErrInvalid) {
			b.Errorf("a recovery with no copy gave %v", err)
		}
		must(b.devices[0].Join(b.Context(), must(admin.Recover(b.Context())).Address, strandline.JoinOptions{}))
		time.Sleep(time.Minute)
		must(device.Update(b.Context(), func(tx *strandline.Tx) error { return errOf(tx.Exec("UPDATE flag SET n = ?", flagIn(tx)+1)) }))
		must(admin.View(b.Context(), func(tx *strandline.Tx) error {
			if n := flagIn(tx); n != 2 {
				b.Errorf("the flag is %d", n)
			}
			return nil
		}))
	})
}

func TestAFetchedCopyCanBeReadAsSoonAsItIsWhole(t *testing.T) {
	onePayer(t, func(b *busyStrand, device, _ *strandline.Strand) {
		must(0, errors.Join(device.DropCopy(b.Context()), device.FetchCopy()))
		for must(device.Status(b.Context())).Position == 0 {
			time.Sleep(time.Millisecond)
		}
		b.silenced.Store(new(must(device.Status(b.Context())).Device))
		defer b.silenced.Store(nil)
		if _, err := device.Query(b.Context(), strandline.SQL("SELECT n FROM flag"), strandline.Stale()); err != nil {
			b.Error(err)
		}
	})
}

func TestADeviceWithNoCopyLearnsOfNewRelaysAndVoters(t *testing.T) {
	n := newNetwork(t)
	ada, heir := n.joinWithoutCopy("ada", "write"), n.join("heir", "admin,storage")
	n.awaitVoters(heir, 2)
	must(heir.AddRelay(n.ctx, n.startRelay().Address()))
	must(heir.Remove(n.ctx, "root"))
	n.root.node.Close()
	ada.restart()
	n.eventually("ada finds the new voter", func() bool { return errOf(ada.Query(n.ctx, strandline.SQL(firstBalance))) == nil })
	n.eventually("ada knows both relays", func() bool { return len(must(ada.Status(n.ctx)).Relays) == 2 })
}

// A storage device forgets a transaction when its device opens too many others.
func (n *network) evictSessions(p *peer) {
	for range 20 {
		tx := must(p.Begin(n.ctx))
		defer tx.Discard()
		must(tx.Query("SELECT 1"))
	}
}

func TestAReadThatLosesItsSnapshotGetsNoConflict(t *testing.T) {
	n := newNetwork(t)
	ada := n.joinWithoutCopy("ada", "write")
	const debit = "UPDATE accounts SET balance = balance - 1 WHERE id = 1"
	lose := func() {
		must(n.root.Exec(n.ctx, debit))
		n.evictSessions(ada)
	}
	for name, opts := range map[string][]strandline.Option{
		"default": nil, "deferred": {strandline.Deferred()}, "read-only": {strandline.ReadOnly()}, "remote": {strandline.Remote()},
	} {
		t.Log(name)
		tx := must(ada.DB(opts...).BeginTx(n.ctx, nil))
		n.is(tx.QueryRow(firstBalance).Scan(new(int)), nil)
		lose()
		n.is(tx.QueryRow(firstBalance).Scan(new(int)), strandline.ErrSnapshotExpired)
		n.is(tx.Commit(), strandline.ErrSnapshotExpired)
	}

	writer := must(ada.Begin(n.ctx))
	must(writer.Query(firstBalance))
	lose()
	n.is(errOf(writer.Exec(debit)), strandline.ErrConflict)
	writer.Discard()

	attempts := 0
	must(ada.View(n.ctx, func(tx *strandline.Tx) error {
		must(tx.Query(firstBalance))
		if attempts++; attempts == 1 {
			lose()
		}
		return errOf(tx.Query(firstBalance))
	}))
	if attempts != 2 {
		t.Errorf("View made %d attempts, want 2", attempts)
	}
}

func TestQueriesSentWithACommitReadTheTransactionsSnapshot(t *testing.T) {
	n := newNetwork(t)
	tx := must(n.joinWithoutCopy("ada", "write").Begin(n.ctx))
	before := must(tx.Query(firstBalance)).Rows[0][0]
	must(n.root.Exec(n.ctx, "UPDATE accounts SET balance = balance - 1 WHERE id = 1"))
	if reply, err := tx.CommitWith(n.ctx, statements(firstBalance)); err != nil || reply.Results[0].Rows[0][0] != before {
		t.Errorf("the commit of a read gave %+v, %v; want %v again", reply, err, before)
	}
}

// A voter's answer to such a read could be newer than the copy.
func TestAReadThatAFetchOvertakesIsAnsweredByTheCopy(t *testing.T) {
	onePayer(t, func(b *busyStrand, device, _ *strandline.Strand) {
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
