package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// workElsewhere has a device vote in a new strand of its own.
func (d *device) workElsewhere() {
	d.Helper()
	s, err := d.node.Create(d.Context(), fmt.Sprint("elsewhere-", len(d.node.Strands())), node.CreateOptions{})
	d.must(err)
	_, err = s.Submit(d.Context(), strand.Request{Program: d.program("CREATE TABLE notes(x)")})
	d.must(err)
	time.Sleep(5 * time.Second)
}

// replaceByClone cuts a running device off, and runs a clone of its disk during fn. The clone is then switched off.
func (d *device) replaceByClone(fn func()) (replug func()) {
	d.Helper()
	d.node.Suspend()
	attach := d.net.Detach(d.id)
	twin := d.clone()
	time.Sleep(5 * time.Second)
	fn()
	time.Sleep(5 * time.Second)
	twin.crash()
	return func() { attach(); d.node.Resume() }
}

func TestAnOnlyVoterThatGaveWayToItsCloneNeverCommitsAgain(t *testing.T) {
	for _, relaysWereDown := range []bool{false, true} { // if so, the clone's mark is the first that the original reads
		t.Run(fmt.Sprint("relays were down: ", relaysWereDown), func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, r *relays) {
				original := c.devices[0]
				if relaysWereDown {
					original.stop()
					original.empty()
					original.start()
					original.node.Suspend()
					_, err := original.node.Create(c.Context(), "s", node.CreateOptions{})
					c.must(err)
					time.Sleep(time.Second)
				}
				twin := original.clone()
				twin.mustExec("CREATE TABLE spent(credit)")
				time.Sleep(5 * time.Second)
				original.node.Resume()
				_, _ = original.exec("PRAGMA user_version = 1")
				time.Sleep(5 * time.Second)
				original.workElsewhere()
				for range 2 {
					if _, err := original.exec("CREATE TABLE spent(credit)"); !errors.Is(err, failure.NoQuorum) {
						c.Fatal("the original's write gave", err)
					}
					original.stop()
					original.start()
				}
			})
		})
	}
}

func TestAVoterThatGaveWayToItsCloneElectsNoLaggard(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		holder, original, lagging := c.devices[0], c.devices[1], c.devices[2]
		replug := original.replaceByClone(func() {
			lagging.crash()
			holder.mustExec(increment)
		})
		holder.crash()
		replug()
		original.workElsewhere() // by which it finds the clone's mark, at the latest
		original.workElsewhere()
		lagging.start()
		lagging.wantNoQuorum()
		holder.start()
		lagging.awaitCount(1)
		c.awaitVoters(3, holder, original, lagging)
	})
}

func TestAnOnlyVoterThatWakesLooksForItsCloneBeforeItAnswers(t *testing.T) {
	for _, reads := range []bool{false, true} {
		t.Run(fmt.Sprint("it reads: ", reads), func(t *testing.T) {
			runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
				original := c.devices[0]
				original.mustExec(increment)
				time.Sleep(5 * time.Second)
				const spend = "UPDATE t SET n = n - 1"
				original.replaceByClone(func() { c.devices[1].mustExec(spend) })()
				if reads {
					original.wantNoQuorum()
				} else if _, err := original.exec(spend); err == nil {
					c.Fatal("one credit was spent twice")
				}
			})
		})
	}
}

func TestAVoterGivesWayToOneCloneAfterAnother(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		other, original := c.devices[0], c.devices[1]
		for round := range int64(3) {
			replug := original.replaceByClone(func() { other.mustExec(increment) })
			replug()
			other.mustExec("UPDATE t SET pad = random()")
			for range 500 { // its own copy never went back
				_, err := original.count(strand.Stale)
				c.must(err)
				time.Sleep(oneWay / 2)
			}
			original.awaitCount(round + 1)
			c.awaitVoters(3, c.devices[:3]...)
		}
	})
}

func TestAVoterWhoseCopyTookItsSeatFindsOutThoughTheStrandIsIdle(t *testing.T) {
	for _, told := range []bool{false, true} {
		t.Run(fmt.Sprint("its relay told it: ", told), func(t *testing.T) {
			runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
				original := c.devices[1]
				c.must(original.strand().Reach(c.Context()))
				replug := c.net.Detach(original.id)
				twin := &device{cluster: c, name: "copy", fs: original.snapshot(), adapt: original.adapt}
				twin.copyFolder()
				twin.start()
				c.awaitVoters(3, twin)
				twin.crash()
				replug()
				if told {
					original.node.Displaced()
					time.Sleep(time.Minute)
				} else {
					c.eventually("its status says that it votes", func() bool {
						return original.strand().Reach(c.Context()) == nil && slices.Contains(original.strand().Status().Storage, original.id)
					})
				}
				c.devices[2].crash()
				c.devices[0].awaitCount(0)
			})
		})
	}
}

func TestARelayThatHasLostAMarkVouchesForNothing(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, r *relays) {
		victim, lagging := c.devices[1], c.devices[2]
		c.rollBackUnwitnessed(func() {
			for i := range r.addresses {
				r.restart(i, false)
			}
		})
		lagging.wantNoQuorum()
		victim.workElsewhere() // which files a new mark
		victim.stop()
		victim.start()
		lagging.wantNoQuorum()
		c.devices[0].start()
		lagging.awaitCount(1)
		c.awaitVoters(3, c.devices...)
	})
}

func TestAMovedOnlyVoterGoesOnOnceItReachesItsRelays(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, r *relays) {
		d := c.devices[0]
		c.join("write")
		d.stop()
		d.copyFolder()
		for i := range r.addresses {
			r.setDown(i, true)
		}
		for range 2 {
			d.start()
			d.wantNoQuorum()
			d.stop()
		}
		d.start()
		for i := range r.addresses {
			d.wantNoQuorum()
			r.setDown(i, false)
		}
		d.awaitCount(0)
	})
}

func TestOneOfTwoVotersCanBeMovedAfterACrashAndShutsItsOriginalOut(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		other, moved := c.devices[0], c.devices[1]
		other.mustExec(increment)
		moved.crash()
		original := moved.snapshot()
		moved.copyFolder()
		moved.start()
		moved.awaitCount(1)
		moved.mustExec(increment)

		// The original knows nothing of the copy. It may vote only after a roll call.
		moved.crash()
		other.crash()
		other.start()
		moved.fs = original
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			return oneWay, isRollCall(message)
		})
		moved.start()
		for range 5 {
			if _, err := other.exec("UPDATE t SET pad = 1"); err == nil {
				c.Fatal("the original voted under the seat that its copy had taken")
			}
		}
		c.net.SetFate(healthy)
		moved.awaitCount(2)
	})
}

func isRollCall(message []byte) bool {
	e := new(wire.Envelope)
	return wire.Unmarshal(message, e) == nil && e.GetCall().GetRollCall()
}
