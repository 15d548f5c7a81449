package node_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// failuresBesideHastyCallers starts 32 workers with no deadline over a second, and counts how many of their 192 writes fail.
// So many other callers come at a time, and wait as long as limit lets them.
func (c *cluster) failuresBesideHastyCallers(hasty int, limit limiter, comesAt, patience time.Duration) int64 {
	const workers, turns = 32, 6
	phone := c.devices[1]
	c.devices[0].slowTo(25)
	phone.mustExec(increment)
	var callers sync.WaitGroup
	var failed atomic.Int64
	for range hasty {
		callers.Go(func() {
			time.Sleep(comesAt)
			ctx, cancel := limit(c.Context(), patience)
			defer cancel()
			_, _ = phone.strand().Submit(ctx, strand.Request{Program: phone.program(increment)}) // it may well fail
		})
	}
	for range workers {
		time.Sleep(time.Second / workers)
		callers.Go(func() {
			for range turns {
				if _, err := phone.exec(increment); err != nil {
					failed.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return failed.Load()
}

func TestOneHastyCallerGetsNoPatientOneRefused(t *testing.T) { wantNoFailuresBeside(t, 1) }

func TestAFewHastyCallersAmongManyAreNoFlood(t *testing.T) { wantNoFailuresBeside(t, 3) }

func wantNoFailuresBeside(t *testing.T, hasty int) {
	const ms = time.Millisecond
	for name, limit := range map[string]limiter{"hangs up": hangUpAfter, "has a deadline": context.WithTimeout} {
		for _, comesAt := range []time.Duration{200 * ms, 600 * ms, 900 * ms, 3 * time.Second} {
			for _, patience := range []time.Duration{450 * ms, time.Second} {
				t.Run(fmt.Sprintf("comes at %v and %s after %v", comesAt, name, patience), func(t *testing.T) {
					run(t, 1, 1, func(c *cluster) {
						if failed := c.failuresBesideHastyCallers(hasty, limit, comesAt, patience); failed > 0 {
							t.Errorf("%d writes of the patient callers failed", failed)
						}
					})
				})
			}
		}
	}
}

func TestPatientCallersOfLargeTransactionsWaitTheirTurn(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		c.devices[0].slowTo(25)
		phone.mustExec(increment)
		large := increment + " WHERE length('" + strings.Repeat("x", 2*wire.MaxUrgentBytes) + "') > 0"
		var callers sync.WaitGroup
		for range 24 {
			callers.Go(func() {
				for range 3 {
					if _, err := phone.exec(large); err != nil {
						c.Error(err)
					}
				}
			})
		}
		callers.Wait()
	})
}
