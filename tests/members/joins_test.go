package members_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAStrandStaysValidWhenItsBackupFindsThatItHasJoinedAgain(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben, backup := n.Join("ben", "write"), filepath.Join(t.TempDir(), "backup")
	n.Is(ben.Node.Close(), nil)
	n.Is(os.CopyFS(backup, os.DirFS(ben.Config.Dir)), nil)
	ben.Restart()
	must(ben.Leave(n.Ctx))
	must(ben.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: "write"})).Link, strandline.JoinOptions{As: "benjamin"}))

	n.Is(n.Root.Node.Close(), nil) // so that the strand is taken before it has found out
	ben.Config.Dir = backup
	ben.Restart()
	n.Root.Restart()
	n.Eventually("a write commits", func() bool { return errOf(ben.Exec(n.Ctx, "INSERT INTO notes(body) VALUES ('back')")) == nil })
	n.Shows(ben, "SELECT name FROM strand_members WHERE id = strand_member()", "[[benjamin]]")
}

func TestAJoinThatACrashLeftUnfinishedCanBeForgotten(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	invitation := d.Link(d.Root.Strand, "write")
	connected := d.Net
	d.Net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, true })
	disk := vfs.NewCrashableMem()
	phone := d.Start(disk)
	ctx, cancel := context.WithCancel(d.Ctx)
	defer cancel()
	go phone.Join(ctx, invitation, strandline.JoinOptions{}) //nolint:errcheck // the crash comes first
	d.Eventually("the join has begun", func() bool { return len(phone.Strands()) == 1 })
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	phone.Close()

	phone = d.Start(disk)
	if err := phone.Forget("market"); err != nil {
		t.Fatal(err)
	}
	if err := phone.SyncOnce(d.Ctx); err != nil {
		t.Fatal(err)
	}
	phone.Close()

	d.Net = connected
	phone = d.Start(disk)
	if held := phone.Strands(); len(held) != 0 {
		t.Fatal("after a restart it holds", held[0].Name())
	}
	must(must(phone.Join(d.Ctx, invitation, strandline.JoinOptions{})).Exec(d.Ctx, "SELECT 1"))
	d.Is(phone.Forget("market"), strandline.ErrInvalid)
}

func TestAJoinThatIsForgottenSaysSo(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	invitation := d.Link(d.Root.Strand, "write")
	d.Net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, true })
	phone, ended := d.Start(vfs.NewMem()), make(chan error, 1)
	go func() { ended <- errOf(phone.Join(d.Ctx, invitation, strandline.JoinOptions{})) }()
	d.Eventually("the join has begun", func() bool { return len(phone.Strands()) == 1 })
	d.Is(phone.Forget("market"), nil)
	if err := <-ended; !errors.Is(err, strandline.ErrInvalid) || !strings.Contains(err.Error(), "forgotten") {
		t.Fatal("the join gave", err)
	}
}
