package disks_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestReadsAndExportsEndByTheirDeadlinesWhilePagesCannotBeRead(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	must(d.Root.Exec(d.Ctx, "CREATE TABLE cold AS SELECT randomblob(1000) AS v FROM generate_series(1, 1000)"))
	scan := strandline.SQL("SELECT max(v) FROM cold")
	must(d.Query(d.Ctx, scan))
	d.Node.Close()
	var hung atomic.Bool
	defer hung.Store(false)
	d.Node = d.Start(hangingPages(d, &hung))
	d.Strand = must(d.Node.Strand("market"))
	must(d.Query(d.Ctx, strandline.SQL("SELECT 1")))
	hung.Store(true)
	defer time.AfterFunc(time.Minute, func() { hung.Store(false) }).Stop()
	for name, call := range map[string]func(context.Context) error{
		"a stale read": func(ctx context.Context) error { return errOf(d.Query(ctx, scan, strandline.Stale())) },
		"a fresh read": func(ctx context.Context) error { return errOf(d.Query(ctx, scan)) },
		"an export":    func(ctx context.Context) error { return errOf(d.Export(ctx, filepath.Join(t.TempDir(), "export.db"))) },
	} {
		ctx, cancel := context.WithTimeout(d.Ctx, time.Second)
		d.Is(call(ctx), context.DeadlineExceeded)
		if cancel(); !hung.Load() {
			t.Fatal(name, "waited for the disk")
		}
	}
	hung.Store(false)
	must(d.Query(d.Ctx, scan))
}

func TestAStaleReadThatFailsSaysThatItLacksTheDevicesCommit(t *testing.T) {
	d := testkit.NewTroubled(t, "admin")
	must(d.Exec(d.Ctx, "UPDATE accounts SET balance = 1")) // so that the disk already says that the device is writing
	d.Disk.Hang()
	_, _ = d.Exec(d.Ctx, "CREATE TABLE latest(x)") // whose answer the disk may hold up
	_, err := d.Query(d.Ctx, strandline.SQL("SELECT * FROM latest"), strandline.Stale())
	if d.Is(err, strandline.ErrSQL); !strings.Contains(err.Error(), "without this device's latest writes") {
		t.Error("it gave", err)
	}
}

func TestLookingUpAStrandInGoEndsOnADiskThatHangsForReads(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	d.Node.Close()
	var hung atomic.Bool
	hung.Store(true)
	d.Node = d.Start(hangingPages(d, &hung))
	defer time.AfterFunc(time.Minute, func() { hung.Store(false) }).Stop()
	ctx, cancel := context.WithTimeout(d.Ctx, time.Second)
	defer cancel()
	one, all := errOf(d.Node.StrandContext(ctx, "market")), errOf(d.Node.StrandsContext(ctx))
	if !hung.Swap(false) {
		t.Fatal("they waited for the disk")
	}
	d.Is(one, context.DeadlineExceeded)
	d.Is(all, context.DeadlineExceeded)
	must(must(d.Node.StrandContext(d.Ctx, "market")).Query(d.Ctx, strandline.SQL("SELECT 1")))
}

// Their own files are on the real disk, so the work is held up at its first message instead. The store is idle, and sees no hang by itself.
func TestHistoriesAndChooseAreGivenUpWhenTheDiskHangsInTheirMidst(t *testing.T) {
	for name, call := range map[string]func(*testkit.Troubled) error{
		"histories": func(d *testkit.Troubled) error { return errOf(d.Histories(d.Ctx)) },
		"choose":    func(d *testkit.Troubled) error { return d.Choose(d.Ctx, "none") },
	} {
		t.Run(name, func(t *testing.T) {
			d := testkit.NewTroubled(t, "admin")
			must(d.Query(d.Ctx, strandline.SQL("SELECT 1")))
			time.Sleep(5 * time.Second)
			thawed, thaw := context.WithTimeout(d.Ctx, time.Minute)
			defer thaw()
			hang := sync.OnceFunc(d.Disk.Hang)
			d.Net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
				hang()
				<-thawed.Done()
				return 0, false
			})
			if err := call(d); !errors.Is(err, strandline.ErrUnknownOutcome) && !errors.Is(err, store.ErrHung) || thawed.Err() != nil {
				t.Error("it gave", err, "and the wait for the disk", thawed.Err())
			}
		})
	}
}

func hangingPages(d *testkit.Troubled, hung *atomic.Bool) vfs.FS {
	return errorfs.Wrap(d.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "/pages/") && hung.Load() {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	}))
}
