package node_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/simnet"
)

// endsWhileHung gives a call a short deadline. It demands only that the call ends before the disk works again, so that a slow machine can't fail it.
func (c *cluster) endsWhileHung(what string, limit time.Duration, call func(context.Context) error) error {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), limit)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- call(ctx) }()
	select {
	case err := <-result:
		return err
	case <-time.After(limit + time.Minute):
		c.Fatal(what, "waits for the disk")
		return nil
	}
}

// A write that waits for one of Pebble's mutexes would stop a virtual clock, so this test has the real one, and doesn't run in parallel.
func TestADiskThatHangsAmidWritesHoldsUpNoCallAndDeniesNoWrite(t *testing.T) {
	c := &cluster{T: t, net: simnet.New(healthy)}
	voter := c.newDevice()
	defer voter.stop()
	_, err := voter.node.Create(t.Context(), "s", node.CreateOptions{})
	c.must(err)
	voter.mustExec("CREATE TABLE t(n)", "INSERT INTO t VALUES(0)")
	phone := c.join("write")
	defer phone.stop()

	var hangs, isStuck atomic.Bool
	works := make(chan struct{})
	mend := sync.OnceFunc(func() { close(works) })
	defer mend()
	phone.inject(func(op errorfs.Op) error {
		if hangs.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			isStuck.Store(true)
			<-works
		}
		return nil
	})
	phone.awaitFresh(0)
	s := phone.strand()

	// queue gives its ticket. On a slow machine the deadline may come before the write has begun, which must then never run.
	queue := func(sql ...string) string {
		program := phone.program(sql...)
		for limit := 200 * time.Millisecond; ; limit *= 2 {
			err := c.endsWhileHung("queueing", limit, func(ctx context.Context) error {
				_, err := s.Outbox().Add(ctx, program, "", time.Time{})
				return err
			})
			if errors.Is(err, failure.UnknownOutcome) {
				return failure.From(err).ID
			} else if limit > 10*time.Second || !errors.Is(err, context.DeadlineExceeded) {
				c.Fatal("queueing gave", err)
			}
		}
	}
	hangs.Store(true)
	inProgress := queue(increment)
	c.eventually("the disk holds up a write", isStuck.Load)
	padding := "SELECT '" + strings.Repeat("x", 900_000) + "'" // two need a new log, for which Pebble holds its mutex
	behind := queue(increment, padding, padding+" AS again")
	created := make(chan error, 1)
	go func() { // which has records to write
		_, err := phone.node.Create(t.Context(), "other", node.CreateOptions{})
		created <- err
	}()
	voter.mustExec(increment)

	_, err = s.Outbox().Get(behind)
	c.wantCode(err, failure.NotFound)
	for _, id := range []string{inProgress, behind} {
		err := c.endsWhileHung("awaiting", time.Second, func(ctx context.Context) error { _, err := s.Await(ctx, id); return err })
		if !errors.Is(err, context.DeadlineExceeded) {
			c.Error("awaiting a write that the disk may yet take gave", err)
		}
	}
	c.must(c.endsWhileHung("status", time.Second, func(context.Context) error { s.Status(); return nil }))

	mend()
	if err := <-created; err != nil && !errors.Is(err, failure.Overloaded) && !errors.Is(err, failure.UnknownOutcome) {
		c.Error("the other strand gave", err)
	}
	phone.wantOutcome(inProgress, outbox.Committed)
	phone.wantOutcome(behind, outbox.Committed)
	phone.awaitFresh(3)
}
