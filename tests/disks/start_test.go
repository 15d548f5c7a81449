package disks_test

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestANodeStartsAndServesReadsOnADiskThatTakesNoWrites(t *testing.T) {
	t.Parallel()
	isSync := func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData }
	for name, newFault := range map[string]func() func(errorfs.Op) error{
		"read-only": func() func(errorfs.Op) error {
			return refusing(syscall.EROFS, func(op errorfs.Op) bool {
				return op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpLock && op.Kind != errorfs.OpFileClose
			})
		},
		"syncs fail": func() func(errorfs.Op) error { return refusing(syscall.EIO, isSync) },
		"syncs fail once the store is open": func() func(errorfs.Op) error {
			var opened atomic.Bool
			return refusing(syscall.ENOSPC, func(op errorfs.Op) bool {
				if isSync(op) && op.Path == "/data/pulse" && !opened.Swap(true) {
					return false
				}
				return isSync(op) && opened.Load()
			})
		},
	} {
		for _, can := range []string{"write", "write,storage"} {
			t.Run(name+"/"+can, func(t *testing.T) {
				d, fault := testkit.NewTroubled(t, can), newFault()
				must(d.Exec(d.Ctx, "UPDATE accounts SET balance = 77"))
				balance := func(options ...strandline.Option) any {
					return must(d.Query(d.Ctx, strandline.SQL("SELECT min(balance) FROM accounts"), options...)).Rows[0][0]
				}
				balance()
				d.Node.Close()
				var mended atomic.Bool
				d.Cleanup(func() { mended.Store(true) })
				d.Node = d.Start(errorfs.Wrap(d.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if mended.Load() {
						return nil
					}
					return fault(op)
				})))
				if d.Strand = must(d.Node.Strand("market")); balance(strandline.Stale()) != int64(77) {
					t.Error("a stale read gave", balance(strandline.Stale()))
				}
				mended.Store(true)
				d.Eventually("it queues a write", func() bool {
					return errOf(d.Queue(d.Ctx, testkit.Statements("UPDATE accounts SET balance = 78"))) == nil
				})
				d.Eventually("it has the commit", func() bool { return balance(strandline.Stale()) == int64(78) })
			})
		}
	}
}

func refusing(err error, picks func(errorfs.Op) bool) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if picks(op) {
			return err
		}
		return nil
	}
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/read-only-disk-leaves-writes-in-doubt.md.
func TestADirectWriteOnAReadOnlyDiskIsRefusedOrAnswered(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	d.Node.Close()
	var broken atomic.Bool
	d.Cleanup(func() { broken.Store(false) })
	d.Node = d.Start(errorfs.Wrap(d.Disk, errorfs.InjectorFunc(refusing(syscall.EROFS, func(op errorfs.Op) bool {
		return broken.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose
	}))))
	d.Strand = must(d.Node.Strand("market"))
	must(d.Query(d.Ctx, strandline.SQL("SELECT 1")))
	broken.Store(true)
	if _, err := d.Exec(d.Ctx, "UPDATE accounts SET balance = 77"); !errors.Is(err, strandline.ErrUnknownOutcome) {
		t.Error(testkit.FaultIsGone, err)
	}
}
