package node_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

// measuredDisk is a disk of a gigabyte whose free space can be changed while it is in use.
type measuredDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d measuredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1024 * megabyte, AvailBytes: d.free.Load()}, nil
}

// startWithFree starts a device on a disk with so much free, which the caller can then change.
func (d *device) startWithFree(bytes uint64) *atomic.Uint64 {
	free := new(atomic.Uint64)
	free.Store(bytes)
	d.stop()
	d.adapt = func(config *node.Config) { config.FS = measuredDisk{config.FS, free} }
	d.start()
	return free
}

// hangable restarts a device on a disk whose writes wait while the result is set.
func (d *device) hangable() *atomic.Bool {
	hung := new(atomic.Bool)
	d.inject(func(op errorfs.Op) error {
		for hung.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	return hung
}

// within gives a call a deadline of two seconds, and fails the test unless it ends about then.
func (c *cluster) within(what string, call func(context.Context) error) error {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), 2*time.Second)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- call(ctx) }()
	select {
	case err := <-result:
		return err
	case <-time.After(2500 * time.Millisecond):
		c.Fatal(what, "has outlasted its deadline")
		return nil
	}
}

func (d *device) incrementWithin() error {
	d.Helper()
	return d.within("a write", func(ctx context.Context) error {
		_, err := d.strand().Submit(ctx, strand.Request{Program: d.program(increment)})
		return err
	})
}

func (d *device) queueWithin(key string, sql ...string) (id string, err error) {
	d.Helper()
	err = d.within("queueing", func(ctx context.Context) (err error) {
		id, err = d.strand().Outbox().Add(ctx, d.program(sql...), key, time.Time{})
		return err
	})
	return id, err
}

func (c *cluster) wantCode(err error, code failure.Code) {
	c.Helper()
	if !errors.Is(err, code) {
		c.Fatalf("got %v, want %s", err, code)
	}
}

func (d *device) wantOutcome(id string, want outbox.State) {
	d.Helper()
	ctx, cancel := context.WithTimeout(d.Context(), time.Minute)
	defer cancel()
	if w, err := d.strand().Outbox().Await(ctx, id); err != nil || w.State != want {
		d.Fatalf("%s ended as %+v, %v", id, w, err)
	}
}

func TestAnOutboxOnAFullDiskHoldsNothingUp(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		settled := phone.queue(increment)
		phone.wantOutcome(settled, outbox.Committed)
		c.isolate(phone)
		waiting, err := phone.queueWithin("k", increment)
		c.must(err)
		free := phone.startWithFree(megabyte)
		c.net.SetFate(healthy)
		c.converge(2, c.devices[0]) // and the phone can't record that
		time.Sleep(time.Second)

		c.must(phone.incrementWithin())
		c.must(c.within("status", func(context.Context) error { phone.strand().Status(); phone.node.NetworkChanged(false); return nil }))
		box := phone.strand().Outbox()
		c.wantCode(c.within("dismissing", func(ctx context.Context) error { return box.Dismiss(ctx, settled) }), failure.DiskFull)
		c.wantCode(c.within("cancelling", func(ctx context.Context) error { return box.Cancel(ctx, waiting) }), failure.DiskFull)
		c.wantCode(c.within("draining", box.Drain), failure.DiskFull)
		_, err = phone.queueWithin("", increment)
		c.wantCode(err, failure.DiskFull)
		if again, err := phone.queueWithin("k", increment); again != waiting {
			c.Fatal("the repeat of a queued write gave", again, err)
		}

		c.must(phone.incrementWithin()) // so that the next leaves at once
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return oneWay, to == phone.id })
		doubt := phone.incrementWithin()
		c.wantCode(doubt, failure.UnknownOutcome)
		c.net.SetFate(healthy)
		time.Sleep(time.Minute)
		c.must(phone.incrementWithin())

		free.Store(900 * megabyte)
		c.eventually("the outbox settles unasked", func() bool { list, _ := box.List(); return len(list) == 3 && box.Waiting() == 0 })
		phone.wantOutcome(waiting, outbox.Committed)
		phone.wantOutcome(failure.From(doubt).ID, outbox.Committed)
		phone.wantCount(strand.Fresh, 6)
	})
}

func TestQueuedWritesLeaveTheLastOfTheDiskFree(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		c.isolate(phone)
		phone.startWithFree(20 * megabyte)
		half := func(letter string) string { return "SELECT '" + strings.Repeat(letter, megabyte/2) + "'" }
		_, err := phone.queueWithin("", half("a"), half("b"), half("c"), half("d"))
		c.wantCode(err, failure.DiskFull)
		_, err = phone.queueWithin("", half("a"), half("b"))
		c.must(err)
		_, err = phone.queueWithin("", half("a"), half("b")) // before the disk shows the first
		c.wantCode(err, failure.DiskFull)
		_, err = phone.queueWithin("", increment)
		c.must(err)
	})
}

func TestWritesOnAHungDiskEndByTheirDeadlinesAndAreSettledLater(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		hung := phone.hangable()
		phone.wantCount(strand.Fresh, 0)
		time.Sleep(time.Minute)
		hung.Store(true)
		defer hung.Store(false)
		direct := phone.incrementWithin()
		c.wantCode(direct, failure.UnknownOutcome)
		_, queued := phone.queueWithin("k", increment)
		c.wantCode(queued, failure.UnknownOutcome)

		time.Sleep(time.Minute)
		_, err := phone.queueWithin("", increment)
		c.wantCode(err, failure.Overloaded)
		if _, err = phone.queueWithin("k", increment); !errors.Is(err, failure.UnknownOutcome) || failure.From(err).ID != failure.From(queued).ID {
			c.Fatal("the repeat gave", err)
		}

		hung.Store(false)
		time.Sleep(time.Second)
		phone.wantOutcome(failure.From(direct).ID, outbox.Committed)
		phone.wantOutcome(failure.From(queued).ID, outbox.Committed)
		phone.wantCount(strand.Fresh, 2)
	})
}

func TestAwaitDoesNotDenyAWriteThatAHungDiskIsStillTaking(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		hung := phone.hangable()
		phone.wantCount(strand.Fresh, 0)
		synctest.Wait() // a record that waited for Pebble's mutex behind the hung write would stop the virtual clock
		hung.Store(true)
		defer hung.Store(false)
		padding := "SELECT '" + strings.Repeat("x", 900_000) + "'" // two need a new log, and so hold up the entry behind them
		_, err := phone.queueWithin("", increment, padding, padding+" AS again")
		c.wantCode(err, failure.UnknownOutcome)
		id := failure.From(err).ID
		_, err = phone.strand().Outbox().Get(id)
		c.wantCode(err, failure.NotFound)
		err = c.within("awaiting", func(ctx context.Context) error { _, err := phone.strand().Await(ctx, id); return err })
		if !errors.Is(err, context.DeadlineExceeded) {
			c.Error("awaiting it gave", err)
		}
		time.AfterFunc(time.Second, func() { hung.Store(false) })
		phone.wantOutcome(id, outbox.Committed)
	})
}

func TestAnUnrecordedDoubtGetsItsKeysOutcomeAfterARestart(t *testing.T) {
	for key, want := range map[string]outbox.State{"paid/ é": outbox.Committed, "free": outbox.Rejected} {
		t.Run(string(want), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone := c.devices[1]
				hung := phone.hangable()
				pay := func(key string) error {
					return c.within("paying", func(ctx context.Context) error {
						_, err := phone.strand().Submit(ctx, strand.Request{Program: phone.program(increment), Key: key})
						return err
					})
				}
				c.must(pay("paid/ é"))
				hung.Store(true)
				defer hung.Store(false)
				c.isolate(phone)
				doubt := pay(key)
				c.wantCode(doubt, failure.UnknownOutcome)
				survived := phone.fs.CrashClone(vfs.CrashCloneCfg{})
				hung.Store(false)
				phone.stop()
				phone.fs = survived
				c.net.SetFate(healthy)
				phone.start()
				if list, err := phone.strand().Outbox().List(); len(list) > 0 || err != nil {
					c.Fatal("the outbox holds", list, err)
				}
				phone.wantOutcome(failure.From(doubt).ID, want)
				c.must(phone.strand().Outbox().Dismiss(c.Context(), failure.From(doubt).ID))
				phone.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestADrainDoesNotWaitOutThePauseOfEarlierRefusals(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		free := voter.startWithFree(20 * megabyte)
		queued := phone.queue(increment)
		time.Sleep(10 * time.Minute)
		box := phone.strand().Outbox()
		if box.Refusal() == nil {
			c.Fatal("the write has not been refused")
		}
		time.AfterFunc(time.Second, func() { free.Store(900 * megabyte) })
		ctx, cancel := context.WithTimeout(c.Context(), 15*time.Second)
		defer cancel()
		c.must(box.Drain(ctx))
		phone.wantOutcome(queued, outbox.Committed)
	})
}
