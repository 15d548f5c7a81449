package node_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAWriteCancelledBeforeItLeftTheDeviceNeverCommits(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		c.isolate(phone)
		time.Sleep(time.Minute)
		box := phone.strand().Outbox()
		id, err := box.Add(c.Context(), phone.program(increment), "", time.Time{})
		c.must(err)
		time.Sleep(100 * time.Millisecond) // the outbox is now looking for the leader
		err = box.Cancel(c.Context(), id)
		c.must(err)

		c.net.SetFate(healthy)
		c.must(box.Drain(c.Context()))
		if write, err := box.Get(id); err != nil || write.State != outbox.Rejected {
			c.Errorf("the write is %s (%v)", write.State, err)
		}
		phone.wantCount(strand.Fresh, 0)
	})
}

// backlog leaves a phone a minute's worth of commits behind, on a link that loses nothing and carries so many bytes a second.
func backlog(t *testing.T, bytesPerSecond time.Duration, test func(c *cluster, phone *device)) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		var mu sync.Mutex
		var busyUntil time.Time
		c.net.SetFate(func(_, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
			if to != phone.id || lane <= link.Urgent {
				return oneWay, false
			}
			mu.Lock()
			defer mu.Unlock()
			wait := max(time.Until(busyUntil), 0) + time.Duration(len(message))*time.Second/bytesPerSecond
			busyUntil = time.Now().Add(wait)
			return oneWay + wait, false
		})
		phone.wantCount(strand.Fresh, 0)
		for range backlogCommits {
			c.devices[0].mustExec(fmt.Sprintf("UPDATE t SET n = n + 1, pad = randomblob(%d)", 60*bytesPerSecond/backlogCommits))
		}
		test(c, phone)
	})
}

const backlogCommits = 300

func TestAFreshReadDoesNotWaitOutALongBacklog(t *testing.T) {
	backlog(t, 100_000, func(c *cluster, phone *device) {
		began := time.Now()
		if _, err := phone.count(strand.Fresh); !errors.Is(err, failure.CatchingUp) || time.Since(began) > 15*time.Second {
			c.Errorf("got %v after %v", err, time.Since(began))
		}
		c.converge(backlogCommits, phone)
	})
}

func TestASlowLinkIsNotFilledWithRepeats(t *testing.T) {
	for _, rate := range []time.Duration{30_000, 100_000, 300_000} {
		t.Run(fmt.Sprint(int(rate)), func(t *testing.T) {
			backlog(t, rate, func(c *cluster, phone *device) {
				began := time.Now()
				if c.converge(backlogCommits, phone); time.Since(began) > 80*time.Second {
					c.Errorf("a minute's backlog took %v", time.Since(began))
				}
			})
		})
	}
}

func TestALargeTransactionCrossesASlowUplinkOnce(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		const size, bytesPerSecond = 1_800_000, 30_000
		phone := c.devices[1]
		var copies atomic.Int32
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if len(message) >= size {
				copies.Add(1)
			}
			return oneWay + time.Duration(len(message))*time.Second/bytesPerSecond, false
		})
		program, err := programs.OneShot([]programs.Statement{{SQL: "UPDATE t SET pad = ?", Args: []any{make([]byte, size)}}}, programs.OneShotOptions{})
		c.must(err)
		if _, err := phone.strand().Submit(c.Context(), strand.Request{Program: program}); err != nil || copies.Load() != 1 {
			c.Fatalf("it was sent %d times: %v", copies.Load(), err)
		}
	})
}

// Acknowledgements that come at once must not keep the window from ever filling, and so from growing.
func TestLargeEntriesAreFedQuicklyOnAShortPath(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		const megabytes = 20
		phone := c.devices[1]
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return 100 * time.Microsecond, false
		})
		phone.wantCount(strand.Fresh, 0)
		began := time.Now()
		for range megabytes {
			c.devices[0].mustExec("UPDATE t SET n = n + 1, pad = randomblob(1000000)")
		}
		if c.converge(megabytes, phone); time.Since(began) > 2*time.Second {
			c.Errorf("%d MB took %v", megabytes, time.Since(began))
		}
	})
}
