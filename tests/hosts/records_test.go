package hosts_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestEvictingACreatorNamesTheGuestsThatARestoredHostCannotPlace(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk, creator := vfs.NewCrashableMem(), e.Open(nil)
		host, fellow := e.OpenOn(disk, new(node.HostQuota)), e.Open(new(node.HostQuota))
		create := func(by *strandline.Node, name string) {
			must(by.Create(e.Context(), name, strandline.CreateOptions{Hosts: []string{host.HostAddress(), fellow.HostAddress()}}))
			time.Sleep(time.Minute)
		}
		create(creator, "old")
		host.Close()
		backup := disk.CrashClone(vfs.CrashCloneCfg{})
		host = e.OpenOn(disk, new(node.HostQuota))
		create(creator, "new")
		create(e.Open(nil), "stranger")
		host.Close()
		must(0, backup.Remove("/data/seal"))
		host = e.OpenOn(backup, new(node.HostQuota))
		time.Sleep(5 * time.Minute)

		evicted, err := host.Evict(e.Context(), creator.Device(), strandline.Force())
		if len(evicted) != 1 || evicted[0].Strand != "old" || !errors.Is(err, strandline.ErrUnknownOutcome) ||
			!strings.Contains(err.Error(), `"new"`) || strings.Contains(err.Error(), `"stranger"`) {
			e.Fatal("evicting gave", evicted, err)
		}
		must(host.Evict(e.Context(), "new", strandline.Force()))
		must(host.Evict(e.Context(), creator.Device(), strandline.Force()))
		if left := must(host.Guests(e.Context())).Guests; len(left) != 1 || left[0].Strand != "stranger" {
			e.Error("the guests are", left)
		}
	})
}

func TestAStrandThatWasLeftAndCannotBeOpenedCanBeForgotten(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		disk := vfs.NewMem()
		device := e.OpenOn(disk, nil)
		must(must(device.Join(e.Context(), e.Link(strandline.InviteOptions{}), strandline.JoinOptions{})).Leave(e.Context()))
		time.Sleep(time.Minute)
		device.Close()
		var denied atomic.Bool
		denied.Store(true)
		device = e.OpenOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if denied.Load() && op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "pages") {
				return syscall.EACCES
			}
			return nil
		})), nil)
		must(0, device.Forget("s"))
		denied.Store(false)
		time.Sleep(time.Minute)
		if _, err := device.Strand("s"); !errors.Is(err, strandline.ErrNotFound) || len(must(disk.List("/data/pages"))) > 0 {
			e.Error("the strand or its pages are still there:", err)
		}
	})
}

// The request to leave arrives after the host has been added again.
func TestAHostStaysIfItIsAddedAgainAfterAnInterruptedEviction(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		host := e.Open(new(node.HostQuota))
		votesOnceAdded := func() bool {
			e.Succeeds(e.Admin.AddHost(e.Context(), host.HostAddress()))
			time.Sleep(time.Minute)
			return slices.Contains(must(e.Admin.Status(e.Context())).Storage, host.Device())
		}
		votesOnceAdded()
		arrival := time.Now().Add(8 * time.Second)
		e.Net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			envelope := new(wire.Envelope)
			must(0, wire.Unmarshal(message, envelope))
			if from.String() != host.Device() || envelope.GetSubmit() == nil {
				return testkit.Hop, false
			}
			return max(time.Until(arrival), testkit.Hop), false
		})
		ctx, interrupt := context.WithCancel(e.Context()) // a timeout would also be the request's deadline
		defer interrupt()
		time.AfterFunc(time.Second, interrupt)
		if _, err := host.Evict(ctx, "s"); err == nil {
			e.Fatal("the eviction was not interrupted")
		}
		if !votesOnceAdded() {
			e.Error("the old request to leave has taken the host's storage")
		}
	})
}
