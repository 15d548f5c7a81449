package strandline_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
)

func TestARestoreByRowsUndoesASettingOfASearchIndex(t *testing.T) {
	n := newNetwork(t)
	const search = "SELECT rowid FROM f('x') ORDER BY rank"
	file := filepath.Join(t.TempDir(), "yesterday.db")
	must(n.root.Batch(n.ctx, statements("CREATE TABLE bulk AS SELECT zeroblob(1000000) FROM generate_series(1, 34)",
		"CREATE VIRTUAL TABLE f USING fts5(a, b)", "INSERT INTO f VALUES ('x y', 'q'), ('q', 'x x')")))
	must(n.root.Export(n.ctx, file))
	must(n.root.Exec(n.ctx, "INSERT INTO f(f, rank) VALUES ('rank', 'bm25(10.0, 0.0)')"))
	n.shows(n.root, search, "[[1] [2]]")
	must(n.root.Restore(n.ctx, file))
	n.shows(n.root, search, "[[2] [1]]")
}

func TestAUsedRecoveryKeySparesADeviceThatWasInvitedBack(t *testing.T) {
	n := newNetwork(t)
	old, replacement := n.join("ada", "admin"), n.open(strandline.Config{})
	key := must(old.NewRecoveryKey(n.ctx))
	must(replacement.node.Join(n.ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	n.is(errOf(old.Query(n.ctx, strandline.SQL("SELECT 1"))), strandline.ErrRemoved)
	old.Strand = must(old.node.Join(n.ctx, must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "cy"}))
	must(replacement.node.Join(n.ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	n.shows(n.root, "SELECT count(*) FROM strand_devices WHERE removed_at IS NULL", "[[3]]")
}

func TestAnExMembersCopyCanBeReadAfterItsFolderHasMoved(t *testing.T) {
	n := newNetwork(t)
	ben := n.join("ben", "write")
	must(ben.Leave(n.ctx))
	n.is(ben.node.Close(), nil)
	moved := filepath.Join(t.TempDir(), "moved")
	n.is(os.CopyFS(moved, os.DirFS(ben.config.Dir)), nil)
	ben.config.Dir = moved
	ben.restart()
	n.shows(ben, "SELECT count(*) FROM accounts", "[[3]]", strandline.Stale())
}

func TestAFounderWithNoCopyKnowsItsMember(t *testing.T) {
	n := newNetwork(t)
	member := n.root.Member()
	n.join("ben", "write,storage")
	n.awaitVoters(n.root, 2)
	must(n.root.Grant(n.ctx, must(n.root.Status(n.ctx)).Device, "admin"))
	n.awaitVoters(n.root, 1)
	n.eventually("the copy is dropped", func() bool { return n.root.DropCopy(n.ctx) == nil })
	if got := n.root.Member(); got != member {
		t.Errorf("the member is %q, want %q", got, member)
	}
}

func TestANodeDoesNotStartWithoutItsKey(t *testing.T) {
	n := newNetwork(t)
	n.is(n.root.node.Close(), nil)
	key, aside := filepath.Join(n.root.config.Dir, "device.key"), filepath.Join(t.TempDir(), "key")
	n.is(os.Rename(key, aside), nil)
	if other, err := strandline.Open(n.root.config); err == nil {
		other.Close()
		t.Fatal("it started as another device")
	}
	n.is(os.Rename(aside, key), nil)
	n.root.restart()
	must(n.root.Exec(n.ctx, "DELETE FROM notes"))
}
