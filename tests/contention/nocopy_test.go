package contention_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// shareOnePot has devices keep reading and changing one value, and returns the commits of the first, which has no copy
// and thinks between the two, and those of the least successful other.
func shareOnePot(t *testing.T, p testkit.Profile, devices int, think time.Duration) (own, least int) {
	commits := make([]int, devices)
	testkit.Simulate(t, p, load.Economy{Accounts: devices + 1, Members: devices + 1}, func(b *testkit.BusyStrand) {
		must(b.Voters[0].Strands()[0].Batch(b.Context(), testkit.Statements("CREATE TABLE pot(n)", "INSERT INTO pot VALUES (1000)")))
		payers := b.Devices[1:] // the audit reads the other's copy
		must(0, payers[0].Strands()[0].DropCopy(b.Context()))
		ctx, cancel := context.WithTimeout(b.Context(), 30*time.Second)
		defer cancel()
		var callers sync.WaitGroup
		for i, n := range payers {
			take := func(tx *strandline.Tx) error {
				if _, err := tx.Query("SELECT n FROM pot"); err != nil {
					return err
				}
				if i == 0 {
					time.Sleep(think)
				}
				return errOf(tx.Exec("UPDATE pot SET n = n + 1"))
			}
			callers.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
					if errOf(n.Strands()[0].Update(ctx, take)) == nil {
						commits[i]++
					}
				}
			})
		}
		callers.Wait()
	})
	t.Log(p.Name, commits)
	return commits[0], slices.Min(commits[1:])
}

func TestADeviceWithNoCopyGetsItsTurn(t *testing.T) {
	for p, devices := range map[testkit.Profile]int{testkit.Broadband: 16, testkit.Mobile: 6} {
		if own, least := shareOnePot(t, p, devices, 0); own < least/2 || least < 8 {
			t.Errorf("on %s it committed %d times, and each other device at least %d", p.Name, own, least)
		}
	}
}

// Expected to fail: a round waits at most a second for the first in line.
func TestARemoteTransactionThatTakesOverASecondMissesItsTurn(t *testing.T) {
	own, least := shareOnePot(t, testkit.Broadband, 3, 1200*time.Millisecond)
	if own > 2 {
		t.Errorf("it committed %d times: %s", own, testkit.FaultIsGone)
	}
	if least < 140 {
		t.Errorf("it held another device to %d commits", least)
	}
}
