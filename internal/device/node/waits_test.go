package node_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Any three of five must commit, and any two may then go back. The four that run look as they would after two plain reboots.
func TestTwoOfFiveThatRebootTogetherMayHoldACommitWithTheAbsentOne(t *testing.T) {
	run(t, 5, 0, func(c *cluster) {
		absent, pair, others := c.devices[0], c.devices[1:3], c.devices[3:]
		absent.killProcess()
		pair[0].commitsWithin(time.Minute)
		time.Sleep(time.Hour)
		old := []*vfs.MemFS{pair[0].snapshot(), pair[1].snapshot()}
		for _, d := range others {
			d.killProcess()
		}
		absent.start()
		pair[0].commitsWithin(time.Minute)
		absent.killProcess()
		for i, d := range pair {
			d.crash()
			d.fs = old[i]
		}
		for _, d := range c.devices[1:] {
			d.start()
		}
		time.Sleep(2 * time.Minute)
		others[0].wantNoQuorum()
		absent.start()
		others[0].awaitFresh(2)
	})
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/restarts.md.
func TestAMajorityOfFourOrSixGoesOnThoughSomeOfItHasRebooted(t *testing.T) {
	for voters, rebooted := range map[int]int{4: 1, 6: 2} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			run(t, voters, 0, func(c *cluster) {
				c.devices[0].killProcess()
				sound := c.devices[voters-1]
				sound.commitsWithin(time.Minute)
				for _, d := range c.devices[1 : 1+rebooted] {
					d.crash()
				}
				for _, d := range c.devices[1 : 1+rebooted] {
					d.start()
				}
				time.Sleep(2 * time.Minute)
				if _, err := sound.exec(increment); err == nil {
					c.Error(faultIsGone)
				}
			})
		})
	}
}

// This test is expected to fail: it passes only for as long as the fault is there.
func TestTwoRunningCopiesOfAPhoneBothGetTheirAnswers(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		phone := w.admit(w.foundWith(3)[0], w.newNode(), "write")
		time.Sleep(10 * time.Second)
		twin := &device{cluster: w.cluster, name: "twin", fs: phone.snapshot()}
		w.devices, w.hosts[twin] = append(w.devices, twin), w.newHost()
		w.restartWith(twin)
		load := &timedLoad{phones: []*device{phone, twin}}
		if p99 := load.pay(10 * time.Second); p99() < time.Second {
			w.Error(faultIsGone)
		}
	})
}

// Two of four commit a removal that the others never got, and then a write. The three that run later have no trace of either.
func TestOneOfFourThatRebootsMayHoldACommitWithTheAbsentOneAlone(t *testing.T) {
	run(t, 4, 0, func(c *cluster) {
		absent, restored, leaver, laggard := c.devices[0], c.devices[1], c.devices[2], c.devices[3]
		time.Sleep(time.Minute)
		old := restored.snapshot()
		var isEndorsing, isCut atomic.Bool
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if e := new(wire.Envelope); wire.Unmarshal(message, e) == nil && e.GetPeer().GetEndorse() != nil {
				isEndorsing.Store(true)
			} else if from == absent.id && isEndorsing.Load() && bytes.Contains(message, leaver.id[:]) {
				isCut.Store(true)
			}
			return oneWay, isCut.Load() && (from == absent.id || from == restored.id) != (to == absent.id || to == restored.id)
		})
		c.must(absent.op(roster.Unseat(leaver.id.String())))
		absent.commitsWithin(time.Minute)
		time.Sleep(time.Minute)
		absent.commitsWithin(time.Minute)
		paid, err := absent.count(strand.Fresh)
		if c.must(err); !isCut.Load() || len(laggard.strand().Councils()) == len(absent.strand().Councils()) {
			c.Fatal("the others have heard of the removal")
		}
		absent.killProcess()
		restored.crash()
		restored.fs = old
		c.net.SetFate(healthy)
		restored.start()
		time.Sleep(2 * time.Minute)
		laggard.wantNoQuorum()
		absent.start()
		laggard.awaitFresh(paid)
	})
}

// Only voters' messages carry claims. One that had missed a clone's could learn from a copy that it and the original are now a majority.
func TestAVoterThatMissesARollCallMakesNoMajorityWithTheOriginalOfAClone(t *testing.T) {
	run(t, 5, 0, func(c *cluster) {
		stayer, original, absent, leavers := c.devices[0], c.devices[1], c.devices[2], c.devices[3:5]
		time.Sleep(time.Minute)
		c.isolate(absent)
		replug := original.replaceByClone(func() {
			clone := c.devices[5]
			c.awaitVoters(5, clone)
			for i, d := range leavers {
				c.must(stayer.op(roster.Unseat(d.id.String())))
				c.awaitVoters(4-i, stayer)
				d.crash()
			}
			c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
				e := new(wire.Envelope)
				isAmongVoters := wire.IsFrame(message) || wire.Unmarshal(message, e) == nil && e.GetPeer() != nil
				return oneWay, isAmongVoters && (from == absent.id || to == absent.id)
			})
			c.eventually("the absent voter has copied the changes", func() bool {
				_, _ = absent.count(strand.Stale)
				time.Sleep(time.Second)
				return len(absent.strand().Councils()) == len(stayer.strand().Councils())
			})
			c.isolate(absent)
			stayer.commitsWithin(time.Minute)
		})
		c.isolate(stayer)
		replug()
		absent.wantNoQuorum()
		c.net.SetFate(healthy)
		absent.awaitFresh(1)
	})
}
