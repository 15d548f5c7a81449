package strandline_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/link"
)

func TestAJoinThatACrashLeftUnfinishedCanBeForgotten(t *testing.T) {
	d := newTroubled(t, "write")
	invitation := d.link(d.root.Strand, "write")
	connected := d.net
	d.net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, true })
	disk := vfs.NewCrashableMem()
	phone := d.start(disk)
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	go phone.Join(ctx, invitation, strandline.JoinOptions{}) //nolint:errcheck // the crash comes first
	d.eventually("the join has begun", func() bool { return len(phone.Strands()) == 1 })
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	phone.Close()

	phone = d.start(disk)
	if err := phone.Forget("market"); err != nil {
		t.Fatal(err)
	}
	if err := phone.SyncOnce(d.ctx); err != nil {
		t.Fatal(err)
	}
	phone.Close()

	d.net = connected
	phone = d.start(disk)
	if held := phone.Strands(); len(held) != 0 {
		t.Fatal("after a restart it holds", held[0].Name())
	}
	must(must(phone.Join(d.ctx, invitation, strandline.JoinOptions{})).Exec(d.ctx, "SELECT 1"))
	d.is(phone.Forget("market"), strandline.ErrInvalid)
}

func TestAJoinThatIsForgottenSaysSo(t *testing.T) {
	d := newTroubled(t, "write")
	invitation := d.link(d.root.Strand, "write")
	d.net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, true })
	phone, ended := d.start(vfs.NewMem()), make(chan error, 1)
	go func() { ended <- errOf(phone.Join(d.ctx, invitation, strandline.JoinOptions{})) }()
	d.eventually("the join has begun", func() bool { return len(phone.Strands()) == 1 })
	d.is(phone.Forget("market"), nil)
	if err := <-ended; !errors.Is(err, strandline.ErrInvalid) || !strings.Contains(err.Error(), "forgotten") {
		t.Fatal("the join gave", err)
	}
}
