package strandline_test

import (
	"fmt"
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
