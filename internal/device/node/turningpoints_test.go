package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// These tests take a disk back into the midst of a change of who witnesses its commits.

func atEachMoment(t *testing.T, length time.Duration, test func(*testing.T, time.Duration)) {
	t.Helper()
	for step := 0; step < int(length/oneWay); step += min(sweepStride, 3) {
		after := time.Duration(step) * oneWay
		t.Run(fmt.Sprint(after), func(t *testing.T) { test(t, after+oneWay/2) })
	}
}

// during calls fn when a change has run for a time, and waits for the rest of it.
func (c *cluster) during(change func() error, after time.Duration, fn func()) {
	done := make(chan error)
	go func() { done <- change() }()
	time.Sleep(after)
	fn()
	c.must(<-done)
}

// unlistRelay leaves the device with no reason to ask a relay.
func (d *device) unlistRelay(address string) {
	d.must(d.op(roster.RemoveRelay(address)))
	adapt := d.adapt
	d.adapt = func(config *node.Config) { adapt(config); config.Relays = nil }
	d.stop()
	d.start()
	d.awaitCount(0)
	time.Sleep(5 * time.Second)
}

func TestAnOnlyVoterThatGoesBackIntoAChangeOfRelaysHearsTheNewOne(t *testing.T) {
	atEachMoment(t, 6*oneWay, func(t *testing.T, after time.Duration) {
		runWitnessed(t, nil, func(c *cluster, r *relays) {
			d, added := c.devices[0], r.addresses[2]
			d.unlistRelay(added)
			var old *vfs.MemFS
			c.during(func() error { return d.op(roster.AddRelay(added)) }, after, func() { old = d.snapshot() })
			r.setDown(0, true)
			r.setDown(1, true)
			time.Sleep(5 * time.Second)
			d.mustExec(increment)
			d.crash()
			d.fs = old
			r.setAllDown(false)
			r.setDown(2, true)
			for range 2 {
				d.start()
				time.Sleep(time.Minute)
				d.wantNoQuorum()
				d.killProcess()
			}
		})
	})
}

func TestAnOnlyVoterThatLosesPowerDuringAChangeOfRelaysGoesOn(t *testing.T) {
	atEachMoment(t, 6*oneWay, func(t *testing.T, after time.Duration) {
		runWitnessed(t, nil, func(c *cluster, r *relays) {
			d := c.devices[0]
			d.unlistRelay(r.addresses[2])
			go d.strand().Submit(c.Context(), strand.Request{Op: roster.AddRelay(r.addresses[2])}) //nolint:errcheck // any outcome will do
			time.Sleep(after)
			d.crash()
			d.start()
			d.commitsWithin(10 * time.Second)
		})
	})
}

func TestAnOnlyVoterThatGoesBackIntoTheFirstJoinHearsItsRelays(t *testing.T) {
	atEachMoment(t, 8*oneWay, func(t *testing.T, after time.Duration) {
		runRelayed(t, 1, nil, func(c *cluster, r *relays) {
			d, link, phone := c.devices[0], c.devices[0].invite("write"), c.newDevice()
			time.Sleep(5 * time.Second)
			var old *vfs.MemFS
			c.during(func() error { _, err := phone.node.Join(c.Context(), link, "phone"); return err }, after, func() { old = d.snapshot() })
			phone.stop()
			d.mustExec(increment)
			d.crash()
			d.fs = old
			r.setAllDown(true)
			d.start()
			time.Sleep(time.Minute)
			_ = d.tryRead() // which has it apply its log, if it may
			members, err := d.strand().Roster()
			if c.must(err); members.Devices.Len() > 1 { // or it is a strand of one device, which commits alone
				d.wantNoQuorum()
			}
		})
	})
}

func TestAVoterThatGoesBackIntoTheLeavingOfItsLastFellowHearsItsRelays(t *testing.T) {
	atEachMoment(t, 14*oneWay, func(t *testing.T, after time.Duration) {
		for _, lag := range []time.Duration{0, 2 * oneWay, 4 * oneWay, time.Second} {
			t.Run(fmt.Sprint("the fellow stops ", lag, " later"), func(t *testing.T) {
				runRelayed(t, 2, nil, func(c *cluster, r *relays) {
					d, fellow := c.devices[0], c.devices[1]
					var old *vfs.MemFS
					r.setDown(0, true)
					go d.strand().Submit(c.Context(), strand.Request{Op: roster.Grant(fellow.id.String(), caps.MustParse("write"))}) //nolint:errcheck // any outcome will do
					time.Sleep(after)
					old = d.snapshot()
					time.Sleep(lag)
					fellow.crash()
					time.Sleep(time.Minute)
					if d.tryIncrement() != nil {
						return // the fellow had not yet left
					}
					d.crash()
					d.fs = old
					r.setAllDown(true)
					r.setDown(0, false)
					d.start()
					fellow.start()
					time.Sleep(time.Minute)
					d.wantNoQuorum()
				})
			})
		}
	})
}

func TestAWriteThatCrossesTheLeavingOfTheLastFellowIsWitnessed(t *testing.T) {
	atEachMoment(t, 16*oneWay, func(t *testing.T, after time.Duration) {
		for _, lag := range []time.Duration{0, oneWay} {
			t.Run(fmt.Sprint("the fellow is cut off ", lag, " later"), func(t *testing.T) {
				runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
					d, fellow := c.devices[0], c.devices[1]
					go d.strand().Submit(c.Context(), strand.Request{Op: roster.Grant(fellow.id.String(), caps.MustParse("write"))}) //nolint:errcheck // any outcome will do
					time.Sleep(after)
					old := d.snapshot()
					cut := time.AfterFunc(lag, func() { c.isolate(fellow) })
					err := d.tryIncrement()
					if cut.Stop(); err != nil {
						return // the fellow had not yet left
					}
					d.crash()
					d.fs = old
					d.start()
					c.isolate()
					time.Sleep(time.Minute)
					if n, err := d.count(strand.Fresh); err == nil && n != 1 {
						c.Error("it read", n)
					}
				})
			})
		}
	})
}

func TestAVoterThatLosesPowerAsItsLastFellowLeavesGoesOnOnceItsRelaysAnswer(t *testing.T) {
	atEachMoment(t, 16*oneWay, func(t *testing.T, after time.Duration) {
		runRelayed(t, 2, nil, func(c *cluster, r *relays) {
			d, fellow := c.devices[0], c.devices[1]
			go d.strand().Submit(c.Context(), strand.Request{Op: roster.Grant(fellow.id.String(), caps.MustParse("write"))}) //nolint:errcheck // any outcome will do
			time.Sleep(after)
			d.crash()
			r.setDown(1, true)
			d.start()
			time.Sleep(time.Minute)
			r.setDown(1, false)
			d.commitsWithin(2 * time.Minute)
		})
	})
}
