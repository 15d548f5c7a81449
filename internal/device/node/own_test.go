package node_test

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// inject restarts a device on a disk whose every operation is first shown to fault.
func (d *device) inject(fault func(errorfs.Op) error) {
	d.stop()
	d.adapt = func(config *node.Config) { config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(fault)) }
	d.start()
}

// fillable restarts a device on a disk that takes no bytes while the result is set.
func (d *device) fillable() *atomic.Bool {
	full := new(atomic.Bool)
	d.inject(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})
	return full
}

// kill is crash for a device that may not be able to stop in good order.
func (d *device) kill() {
	d.net.Unplug(d.id)
	survived := d.fs.CrashClone(vfs.CrashCloneCfg{})
	_ = d.node.Close()
	d.node, d.fs = nil, survived
}

func TestAStaleReadAfterACrashDoesNotCryWolf(t *testing.T) {
	for name, before := range map[string]func(*device){
		"it never wrote":   func(d *device) { d.devices[0].mustExec(increment); time.Sleep(time.Minute) },
		"it wrote earlier": func(d *device) { d.mustExec(increment); d.wantCount(strand.Stale, 1); time.Sleep(3 * time.Second) },
		"it queued earlier": func(d *device) {
			d.settled(d.queue(increment))
			d.wantCount(strand.Stale, 1)
			time.Sleep(3 * time.Second)
		},
		"it was suspended": func(d *device) {
			d.mustExec(increment)
			d.wantCount(strand.Stale, 1)
			d.node.Suspend()
			time.Sleep(oneWay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				phone := c.devices[3]
				before(phone)
				phone.crash()
				c.isolate(phone)
				if phone.start(); phone.lacksOwnWrites() {
					c.Error("the read says that it lacks the device's commits")
				}
			})
		})
	}
}

func TestNoStateOfTheDiskHidesAnOwnCommit(t *testing.T) {
	for name, trouble := range map[string]func(*device) (begin, end func()){
		"full": func(d *device) (begin, end func()) {
			full := d.fillable()
			return func() { full.Store(true) }, func() { full.Store(false) }
		},
		"slow": func(d *device) (begin, end func()) {
			var slow atomic.Bool
			d.inject(func(op errorfs.Op) error {
				if slow.Load() && op.Kind == errorfs.OpFileSyncData {
					time.Sleep(5 * time.Second)
				}
				return nil
			})
			return func() { slow.Store(true) }, func() { slow.Store(false) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				phone := c.devices[3]
				begin, end := trouble(phone)
				phone.wantCount(strand.Fresh, 0)
				time.Sleep(time.Minute)
				begin()
				c.overhear(func(e *wire.Envelope) bool { return e.GetFeed() != nil }, func() {
					phone.mustExec(increment)
					phone.kill()
				})
				end()
				c.isolate(phone)
				if phone.start(); !phone.lacksOwnWrites() {
					c.Error("the read doesn't say that it lacks the commit")
				}
			})
		})
	}
}

func TestADoubtThatAFullDiskCouldNotRecordIsSettledLater(t *testing.T) {
	for reaches, want := range map[bool]outbox.State{true: outbox.Committed, false: outbox.Rejected} {
		t.Run(string(want), func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				phone := c.devices[3]
				full := phone.fillable()
				phone.mustExec("UPDATE t SET n = 0")
				full.Store(true)
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return oneWay, to == phone.id || from == phone.id && !reaches
				})
				stopped := make(chan struct{})
				time.AfterFunc(time.Second, func() { defer close(stopped); phone.kill() })
				_, err := phone.exec(increment)
				if <-stopped; !errors.Is(err, failure.UnknownOutcome) {
					c.Fatal("a lost reply gave", err)
				}
				full.Store(false)
				c.net.SetFate(healthy)
				phone.start()
				phone.mustExec("SELECT 1")
				for range 2 {
					w, err := phone.strand().Outbox().Await(c.Context(), failure.From(err).ID)
					if err != nil || w.State != want {
						c.Fatalf("settled as %+v, %v", w, err)
					}
					c.must(phone.strand().Outbox().Dismiss(phone.Context(), w.ID))
				}
				phone.wantCount(strand.Fresh, map[bool]int64{true: 1}[reaches])
			})
		})
	}
}
