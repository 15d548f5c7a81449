package disks_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAStrandThatCannotBeOpenedIsNotPassedOver(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	guest := must(d.Founder.Create(d.Ctx, "guest", strandline.CreateOptions{Hosts: []string{d.Node.HostAddress()}}))
	d.Eventually("the host has a copy", func() bool { return len(must(guest.Status(d.Ctx)).Storage) == 2 })
	d.Node.Close()
	var denied atomic.Bool
	denied.Store(true)
	d.Node = d.Start(errorfs.Wrap(d.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if denied.Load() && strings.Contains(op.Path, guest.ID()) {
			return syscall.EACCES
		}
		return nil
	})))
	if worst := d.Node.Doctor(d.Ctx)[0]; worst.Severity != strandline.Problem || worst.Strand != "guest" {
		t.Error("doctor says", worst)
	}
	for call, says := range map[string]any{
		"Status": must(d.Node.Status(d.Ctx)).Warnings, "SyncOnce": d.Node.SyncOnce(d.Ctx), "Evict": errOf(d.Node.Evict(d.Ctx, d.Founder.Device())),
	} {
		if !strings.Contains(fmt.Sprint(says), `"guest" can't be opened`) {
			t.Error(call, "says", says)
		}
	}
	denied.Store(false)
	d.Eventually("it opens", func() bool { return len(must(d.Node.Status(d.Ctx)).Warnings) == 0 })
}

func TestAGuestThatCannotBeOpenedIsListedAndCanBeEvicted(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	guest := must(d.Founder.Create(d.Ctx, "guest", strandline.CreateOptions{Hosts: []string{d.Node.HostAddress()}}))
	d.Eventually("the host has a copy", func() bool { return len(must(guest.Status(d.Ctx)).Storage) == 2 })
	d.Node.Close()
	d.Node = d.Start(errorfs.Wrap(d.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "pages") {
			return syscall.EACCES
		}
		return nil
	})))
	if listed := must(d.Node.Guests(d.Ctx)).Guests; len(listed) != 1 || listed[0].ID != guest.ID() || listed[0].Bytes == 0 || listed[0].Error == "" {
		t.Fatal("the guests are", listed)
	}
	d.Is(errOf(d.Node.Evict(d.Ctx, "guest")), strandline.ErrForbidden)
	d.Is(errOf(d.Node.Evict(d.Ctx, "market", strandline.Force())), syscall.EACCES)
	if evicted := must(d.Node.Evict(d.Ctx, "guest", strandline.Force())); len(evicted) != 1 || evicted[0].Told {
		t.Fatal("it evicted", evicted)
	}
	if files := must(d.Disk.List("/data/pages")); slices.Contains(files, guest.ID()) {
		t.Error("its pages are still there")
	}
	d.Node.Close()
	d.Restart()
	d.Is(errOf(d.Node.Strand("guest")), strandline.ErrNotFound)
	if barred := must(d.Node.Guests(d.Ctx)).Barred; !slices.Equal(barred, []string{guest.ID()}) {
		t.Error("it has barred", barred)
	}
}

func TestStrandsThatCannotBeOpenedAreDeletedFromAFullDiskUnlessTheyAreNeeded(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	guest := must(d.Founder.Create(d.Ctx, "guest", strandline.CreateOptions{Hosts: []string{d.Node.HostAddress()}}))
	d.Eventually("the host has a copy", func() bool { return len(must(guest.Status(d.Ctx)).Storage) == 2 })
	must(guest.Exec(d.Ctx, "CREATE TABLE t AS SELECT randomblob(3000000) AS x"))
	must(guest.Exec(d.Ctx, "INSERT INTO t VALUES (1)")) // by which the host knows that the first has committed
	held := must(d.Node.Strand("guest"))
	d.Eventually("the host has applied it", func() bool { return must(held.Status(d.Ctx)).Bytes > 3_000_000 })
	d.Node.Close()
	d.Disk.FreedByPages = true
	d.Disk.Full.Store(true)
	d.Node = d.Start(errorfs.Wrap(d.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "pages") {
			return syscall.EACCES
		}
		return nil
	})))
	d.Is(d.Node.Forget("market"), syscall.EACCES) // the device is still a member
	must(d.Node.Evict(d.Ctx, "guest", strandline.Force()))
	if files := must(d.Disk.List("/data/pages")); !slices.Equal(files, []string{d.Root.ID()}) {
		t.Error("the page files are", files)
	}
}

func TestEvictingACreatorNamesAStrandThatCannotBeOpenedOrPlaced(t *testing.T) {
	d := testkit.NewTroubled(t, "write")
	d.Node.Close()
	d.Node = d.Start(errorfs.Wrap(d.Disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "pages") {
			return syscall.EACCES
		}
		return nil
	})))
	if _, err := d.Node.Evict(d.Ctx, d.Founder.Device(), strandline.Force()); err == nil || !strings.Contains(err.Error(), `"market"`) {
		t.Error("it gave", err)
	}
}
