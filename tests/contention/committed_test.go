package contention_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// TestBusyStrandWithCommittedReads is TestBusyStrand for clients on the default URL.
func TestBusyStrandWithCommittedReads(t *testing.T) {
	type run struct {
		testkit.Profile
		members int
		rate    float64
		length  time.Duration
		// atLeast is the commits a second for payer, both and rowid payments.
		atLeast [3]float64
	}
	runs := []run{{testkit.Broadband, 8, 80, 6 * time.Second, [3]float64{40, 22, 65}}}
	if *fullSize {
		runs = append(runs,
			run{testkit.Broadband, 8, 14, 20 * time.Second, [3]float64{12, 8, 12}},
			run{testkit.Broadband, 40, 400, 20 * time.Second, [3]float64{200, 200, 200}},
		)
	}
	for _, r := range runs {
		for i, shape := range []load.Shape{load.Payer, load.Both, load.RowID} {
			t.Run(fmt.Sprintf("%s-%s-%d-%.0f", shape, r.Name, r.members, r.rate), func(t *testing.T) {
				t.Parallel()
				economy := load.Economy{Accounts: r.members * 3 / 2, Members: r.members, Numbered: shape == load.RowID}
				testkit.Simulate(t, r.Profile, economy, func(b *testkit.BusyStrand) {
					for i, db := range b.Payers {
						b.Payers[i] = onDefaultURL{db.(load.Embedded)}
					}
					s, worst := b.Offer(shape, r.rate, 0, 6*time.Second, r.length)
					if s.CommitsPerS < r.atLeast[i] {
						b.Errorf("want %.0f commits a second", r.atLeast[i])
					}
					if r.members == 40 && worst < 0.5 {
						b.Error("a member was starved")
					}
				})
			})
		}
	}
}

// A follower's feed brings each commit 20 ms after the read index that covers it.
func TestFreshPaymentsInABusyStrandDoNotWaitForAFollowersFeed(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 60, Members: 8}, func(b *testkit.BusyStrand) {
		for i, db := range b.Payers {
			b.Payers[i] = onDefaultURL{db.(load.Embedded)}
		}
		const warmUp = 2 * time.Second
		warm := time.Now().Add(warmUp).UnixNano()
		b.Offer(load.Guarded, 160, 0, warmUp, 3*time.Second)
		// One member lives at its limit. Whenever it gets there, its guards conflict, or wait on purpose for its own payments in
		// flight. How often depends on the draw, so its tail says nothing of the feed.
		var ample, tight load.Durations
		limits := b.Economy.Limits()
		for _, r := range b.Journal.Records() {
			switch {
			case r.Start < warm:
			case limits[r.Payer] < slices.Max(limits):
				tight = append(tight, r.Wait())
			default:
				ample = append(ample, r.Wait())
			}
		}
		b.Logf("p99 %.0f ms with ample credit, and p50 %.0f ms at the limit", ample.Ms(0.99), tight.Ms(0.5))
		if ample.Ms(0.99) > 185 || tight.Ms(0.5) > 185 {
			b.Error("want little more than a read index and a commit, which take 160 ms")
		}
	})
}
