package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestARestoreByRowsUndoesASettingOfASearchIndex(t *testing.T) {
	n := testkit.NewNetwork(t)
	const search = "SELECT rowid FROM f('x') ORDER BY rank"
	file := filepath.Join(t.TempDir(), "yesterday.db")
	must(n.Root.Batch(n.Ctx, testkit.Statements("CREATE TABLE bulk AS SELECT zeroblob(1000000) FROM generate_series(1, 34)",
		"CREATE VIRTUAL TABLE f USING fts5(a, b)", "INSERT INTO f VALUES ('x y', 'q'), ('q', 'x x')")))
	must(n.Root.Export(n.Ctx, file))
	must(n.Root.Exec(n.Ctx, "INSERT INTO f(f, rank) VALUES ('rank', 'bm25(10.0, 0.0)')"))
	n.Shows(n.Root, search, "[[1] [2]]")
	must(n.Root.Restore(n.Ctx, file))
	n.Shows(n.Root, search, "[[2] [1]]")
}

func TestAUsedRecoveryKeySparesADeviceThatWasInvitedBack(t *testing.T) {
	n := testkit.NewNetwork(t)
	old, replacement := n.Join("ada", "admin"), n.Open(strandline.Config{})
	key := must(old.NewRecoveryKey(n.Ctx))
	must(replacement.Node.Join(n.Ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	n.Is(errOf(old.Query(n.Ctx, strandline.SQL("SELECT 1"))), strandline.ErrRemoved)
	old.Strand = must(old.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "cy"}))
	must(replacement.Node.Join(n.Ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	n.Shows(n.Root, "SELECT count(*) FROM strand_devices WHERE removed_at IS NULL", "[[3]]")
}

func TestAnExMembersCopyCanBeReadAfterItsFolderHasMoved(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben := n.Join("ben", "write")
	must(ben.Leave(n.Ctx))
	n.Is(ben.Node.Close(), nil)
	moved := filepath.Join(t.TempDir(), "moved")
	n.Is(os.CopyFS(moved, os.DirFS(ben.Config.Dir)), nil)
	ben.Config.Dir = moved
	ben.Restart()
	n.Shows(ben, "SELECT count(*) FROM accounts", "[[3]]", strandline.Stale())
}

func TestAFounderWithNoCopyKnowsItsMember(t *testing.T) {
	n := testkit.NewNetwork(t)
	member := n.Root.Member()
	n.Join("ben", "write,storage")
	n.AwaitVoters(n.Root, 2)
	must(n.Root.Grant(n.Ctx, must(n.Root.Status(n.Ctx)).Device, "admin"))
	n.AwaitVoters(n.Root, 1)
	n.Eventually("the copy is dropped", func() bool { return n.Root.DropCopy(n.Ctx) == nil })
	if got := n.Root.Member(); got != member {
		t.Errorf("the member is %q, want %q", got, member)
	}
}

func TestANodeDoesNotStartWithoutItsKey(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Is(n.Root.Node.Close(), nil)
	key, aside := filepath.Join(n.Root.Config.Dir, "device.key"), filepath.Join(t.TempDir(), "key")
	n.Is(os.Rename(key, aside), nil)
	if other, err := strandline.Open(n.Root.Config); err == nil {
		other.Close()
		t.Fatal("it started as another device")
	}
	n.Is(os.Rename(aside, key), nil)
	n.Root.Restart()
	must(n.Root.Exec(n.Ctx, "DELETE FROM notes"))
}
