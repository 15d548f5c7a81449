package strandline_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
)

func TestAStrandThatCannotBeOpenedIsNotPassedOver(t *testing.T) {
	d := newTroubled(t, "write")
	guest := must(d.founder.Create(d.ctx, "guest", strandline.CreateOptions{Hosts: []string{d.node.HostAddress()}}))
	d.eventually("the host has a copy", func() bool { return len(must(guest.Status(d.ctx)).Storage) == 2 })
	d.node.Close()
	var denied atomic.Bool
	denied.Store(true)
	d.node = d.start(errorfs.Wrap(d.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if denied.Load() && strings.Contains(op.Path, guest.ID()) {
			return syscall.EACCES
		}
		return nil
	})))
	if worst := d.node.Doctor(d.ctx)[0]; worst.Severity != strandline.Problem || worst.Strand != "guest" {
		t.Error("doctor says", worst)
	}
	for call, says := range map[string]any{
		"Status": must(d.node.Status(d.ctx)).Warnings, "SyncOnce": d.node.SyncOnce(d.ctx), "Evict": errOf(d.node.Evict(d.ctx, d.founder.Device())),
	} {
		if !strings.Contains(fmt.Sprint(says), `"guest" can't be opened`) {
			t.Error(call, "says", says)
		}
	}
	denied.Store(false)
	d.eventually("it opens", func() bool { return len(must(d.node.Status(d.ctx)).Warnings) == 0 })
}

func TestAGuestThatCannotBeOpenedIsListedAndCanBeEvicted(t *testing.T) {
	d := newTroubled(t, "write")
	guest := must(d.founder.Create(d.ctx, "guest", strandline.CreateOptions{Hosts: []string{d.node.HostAddress()}}))
	d.eventually("the host has a copy", func() bool { return len(must(guest.Status(d.ctx)).Storage) == 2 })
	d.node.Close()
	d.node = d.start(errorfs.Wrap(d.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "pages") {
			return syscall.EACCES
		}
		return nil
	})))
	if listed := must(d.node.Guests(d.ctx)).Guests; len(listed) != 1 || listed[0].ID != guest.ID() || listed[0].Bytes == 0 || listed[0].Error == "" {
		t.Fatal("the guests are", listed)
	}
	d.is(errOf(d.node.Evict(d.ctx, "guest")), strandline.ErrForbidden)
	d.is(errOf(d.node.Evict(d.ctx, "market", strandline.Force())), syscall.EACCES)
	if evicted := must(d.node.Evict(d.ctx, "guest", strandline.Force())); len(evicted) != 1 || evicted[0].Told {
		t.Fatal("it evicted", evicted)
	}
	if files := must(d.disk.List("/data/pages")); slices.Contains(files, guest.ID()) {
		t.Error("its pages are still there")
	}
	d.node.Close()
	d.restart()
	d.is(errOf(d.node.Strand("guest")), strandline.ErrNotFound)
	if barred := must(d.node.Guests(d.ctx)).Barred; !slices.Equal(barred, []string{guest.ID()}) {
		t.Error("it has barred", barred)
	}
}
