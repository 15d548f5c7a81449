package contention_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/tests/internal/testkit"
)

var fullSize = flag.Bool("full", false, "also simulate the busy strand at full size, which takes minutes")

// TestBusyStrand checks that every shape of payment gets through, for every member.
func TestBusyStrand(t *testing.T) {
	type run struct {
		testkit.Profile
		members       int
		rate          float64
		think, length time.Duration
		// atLeast is the commits a second for guarded, payer, both and rowid payments.
		atLeast [4]float64
	}
	runs := []run{{testkit.Uneven, 8, 80, time.Millisecond, 6 * time.Second, [4]float64{65, 65, 65, 65}}}
	if *fullSize {
		const length = 20 * time.Second
		runs = append(runs,
			run{testkit.Broadband, 40, 400, 0, length, [4]float64{380, 300, 200, 9}},
			run{testkit.Broadband, 40, 400, 2 * time.Millisecond, length, [4]float64{380, 300, 200, 9}},
			run{testkit.Broadband, 40, 4000, 0, length, [4]float64{3800, 360, 360, 360}},
			run{testkit.Mobile, 40, 400, 0, length, [4]float64{380, 200, 200, 5}},
			run{testkit.Uneven, 40, 400, 0, length, [4]float64{380, 300, 200, 5}},
		)
	}
	for _, r := range runs {
		for i, shape := range []load.Shape{load.Guarded, load.Payer, load.Both, load.RowID} {
			t.Run(fmt.Sprintf("%s-%s-%d-%.0f-%v", shape, r.Name, r.members, r.rate, r.think), func(t *testing.T) {
				t.Parallel()
				economy := load.Economy{Accounts: r.members * 3 / 2, Members: r.members, Numbered: shape == load.RowID}
				testkit.Simulate(t, r.Profile, economy, func(b *testkit.BusyStrand) {
					s, worst := b.Offer(shape, r.rate, r.think, 6*time.Second, r.length)
					if s.CommitsPerS < r.atLeast[i] {
						b.Errorf("want %.0f commits a second", r.atLeast[i])
					}
					// In a short run, a member at its credit limit can be rightly declined for over half its payments.
					// So there every payment must be answered, and the audit checks each decline.
					if short := r.length < 20*time.Second; short && len(s.Misses) > 0 || !short && worst < 0.5 {
						b.Error("a member was starved")
					}
				})
			})
		}
	}
}

// TestChainsOutliveTheirLeader has the audit check what every caller was told, while chains are held and in flight.
func TestChainsOutliveTheirLeader(t *testing.T) {
	testkit.Simulate(t, testkit.Mobile, load.Economy{Accounts: 12, Members: 8}, func(b *testkit.BusyStrand) {
		go func() {
			for range 3 {
				time.Sleep(3 * time.Second)
				leader := must(b.Voters[0].Strands()[0].Status(b.Context())).Leader
				b.Silenced.Store(&leader)
				time.Sleep(2 * time.Second)
				b.Silenced.Store(nil)
			}
		}()
		if s, _ := b.Offer(load.Both, 80, time.Millisecond, 0, 20*time.Second); s.CommitsPerS < 40 {
			b.Error("commits did not resume")
		}
	})
}

func TestAReaderOfAHotValueIsNotStarvedByOneShots(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 12, Members: 8}, func(b *testkit.BusyStrand) {
		time.AfterFunc(2*time.Second, func() {
			r := b.Economy.Teller(load.Payer).Pay(b.Context(), b.Payers[0], load.Payment{Payer: 1, Payee: 2, Amount: 1}, time.Now())
			if b.Journal.Add(r); r.Outcome != load.Committed {
				b.Errorf("the most popular payee's own payment ended as %+v", r)
			}
			b.Logf("it took %v and %d attempts", r.Wait(), r.Aborts+1)
		})
		if s, _ := b.Offer(load.OneShot, 300, 0, time.Second, 12*time.Second); s.P99Ms > 125 {
			b.Error("the one-shot payments were slowed")
		}
	})
}
