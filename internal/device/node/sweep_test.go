package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

// runFailing starts a stopped device on a disk whose nth call fails, waits for it to read fresh data, and stops it.
// Any of that may fail. It describes the call, or returns "" if there were too few.
func (d *device) runFailing(n int32) (failed string) {
	var calls atomic.Int32
	var call atomic.Pointer[string]
	fs := errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if calls.Add(1) != n {
			return nil
		}
		call.Store(new(fmt.Sprintf("call %d, of kind %d on %s", n, op.Kind, op.Path)))
		return syscall.EIO
	}))
	running, err := node.Open(node.Config{Dir: "/data", CopiesDir: d.copies, FS: fs, Connect: d.net.Connect, Slate: d.openSlate, Logger: slog.New(slog.DiscardHandler)})
	if err == nil {
		d.eventually("a fresh read in spite of one failed call", func() bool {
			s, err := running.Strand("s")
			if err != nil {
				return false
			}
			ctx, cancel := context.WithTimeout(d.Context(), time.Second)
			defer cancel()
			reading, err := s.Read(ctx, strand.Fresh)
			if err == nil {
				reading.Release()
			}
			return err == nil
		})
		_ = running.Close()
	}
	if call.Load() == nil {
		return ""
	}
	d.Log("failed", *call.Load())
	return *call.Load()
}

// sweepParts is how many tests share the calls of a sweep.
const sweepParts = 4

// sweepCalls runs a round for each call in turn, until one has met no fault.
func sweepCalls(t *testing.T, voters int, round func(c *cluster, done int64, n int32) (failed string)) {
	t.Parallel()
	for part := range int32(sweepParts) {
		t.Run(fmt.Sprint(part), func(t *testing.T) {
			run(t, voters, 0, func(c *cluster) {
				done := int64(0)
				for n := part*sweepStride + 1; round(c, done, n) != ""; n += sweepParts * sweepStride {
					done++
				}
				if done*sweepParts*sweepStride < 50 {
					c.Errorf("only %d calls were failed", done)
				}
			})
		})
	}
}

// The calls are those of a start, a replay, a checkpoint and a stop.
func TestNoFailedCallCostsAnOnlyVoterACommit(t *testing.T) {
	sweepCalls(t, 1, func(c *cluster, done int64, n int32) string {
		d := c.devices[0]
		for range 3 {
			d.mustExec(increment + ", pad = randomblob(20000)")
		}
		d.crash()
		failed := d.runFailing(n)
		d.start()
		d.wantCount(strand.Fresh, 3*(done+1))
		return failed
	})
}

// The calls include those that install a copy, since the others have trimmed their logs.
func TestNoFailedCallCostsALaggingVoterItsVoteOrACommit(t *testing.T) {
	sweepCalls(t, 3, func(c *cluster, done int64, n int32) string {
		lagging, others := c.devices[2], c.devices[:2]
		lagging.killProcess()
		for range 3 {
			others[0].mustExec("UPDATE t SET pad = randomblob(800000)")
		}
		others[0].mustExec(increment + ", pad = NULL")
		for _, d := range others {
			d.stop()
			d.start()
		}
		failed := lagging.runFailing(n)
		others[1].stop()
		lagging.start()
		c.eventually("a majority with the lagging voter", func() bool { n, err := lagging.count(strand.Fresh); return err == nil && n == done+1 })
		others[1].start()
		return failed
	})
}
