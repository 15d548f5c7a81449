package strandline_test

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
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/wire"
)

const faultIsGone = "the fault is gone: have this test demand that, and take the fault out of the manual"

func uninterrupted(t *testing.T, story func(*errands)) {
	interruptEverywhere(t, func(e *errands, _ func(func(context.Context) error) error) { story(e) })
}

func TestEvictingACreatorNamesTheGuestsThatARestoredHostCannotPlace(t *testing.T) {
	uninterrupted(t, func(e *errands) {
		disk, creator := vfs.NewCrashableMem(), e.open(nil)
		host, fellow := e.openOn(disk, new(node.HostQuota)), e.open(new(node.HostQuota))
		create := func(by *strandline.Node, name string) {
			must(by.Create(e.Context(), name, strandline.CreateOptions{Hosts: []string{host.HostAddress(), fellow.HostAddress()}}))
			time.Sleep(time.Minute)
		}
		create(creator, "old")
		host.Close()
		backup := disk.CrashClone(vfs.CrashCloneCfg{})
		host = e.openOn(disk, new(node.HostQuota))
		create(creator, "new")
		create(e.open(nil), "stranger")
		host.Close()
		must(0, backup.Remove("/data/seal"))
		host = e.openOn(backup, new(node.HostQuota))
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

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bug-unopened-strand-is-not-forgotten.md.
func TestAStrandThatWasLeftAndCannotBeOpenedCanBeForgotten(t *testing.T) {
	uninterrupted(t, func(e *errands) {
		disk := vfs.NewMem()
		device := e.openOn(disk, nil)
		must(must(device.Join(e.Context(), e.link(strandline.InviteOptions{}), strandline.JoinOptions{})).Leave(e.Context()))
		time.Sleep(time.Minute)
		device.Close()
		var denied atomic.Bool
		denied.Store(true)
		device = e.openOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if denied.Load() && op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "pages") {
				return syscall.EACCES
			}
			return nil
		})), nil)
		if err := device.Forget("s"); !errors.Is(err, syscall.EACCES) {
			e.Fatalf("forgetting gave %v: %s", err, faultIsGone)
		}
		denied.Store(false)
		time.Sleep(time.Minute)
		must(0, device.Forget("s"))
	})
}

// The request to leave arrives after the host has been added again.
func TestAHostStaysIfItIsAddedAgainAfterAnInterruptedEviction(t *testing.T) {
	uninterrupted(t, func(e *errands) {
		host := e.open(new(node.HostQuota))
		votesOnceAdded := func() bool {
			e.succeeds(e.admin.AddHost(e.Context(), host.HostAddress()))
			time.Sleep(time.Minute)
			return slices.Contains(must(e.admin.Status(e.Context())).Storage, host.Device())
		}
		votesOnceAdded()
		arrival := time.Now().Add(8 * time.Second)
		e.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			envelope := new(wire.Envelope)
			must(0, wire.Unmarshal(message, envelope))
			if from.String() != host.Device() || envelope.GetSubmit() == nil {
				return hop, false
			}
			return max(time.Until(arrival), hop), false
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
