package contention

import (
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestRetriesInheritTheirOwnSubjects(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var retries Retries
		var losers sync.WaitGroup
		for subject := uint64(1); subject <= 4; subject++ {
			losers.Go(func() {
				if retries.Lost(t.Context(), subject); subject == 2 {
					return // its application gives up
				}
				time.Sleep(time.Duration(subject) * ms)
				if got := retries.Begin(); got != subject {
					t.Errorf("the retry of %d got %d", subject, got)
				}
			})
		}
		losers.Wait()
	})
}

func TestLosersThatAreNotRetriedHoldUpTheRestOnlyBriefly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var retries Retries
		var losers sync.WaitGroup
		began := time.Now()
		for range maxGrown {
			losers.Go(func() { retries.Lost(t.Context(), 1) })
		}
		if losers.Wait(); time.Since(began) > PlaceTime+recogniseWithin {
			t.Errorf("the last was told after %v", time.Since(began))
		}
		if time.Sleep(recogniseWithin); retries.Begin() != 0 {
			t.Error("a later transaction was taken for a retry")
		}
	})
}

func TestSubjectsTakeTurnsAsRivals(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var g Gate[int]
		defer g.Open()
		ran := make(chan rune, 100)
		lineUp := func(subjects string) {
			for _, s := range subjects {
				go func() {
					_, _ = g.Wait(t.Context(), Bid{Subject: uint64(s - '?')}, func() {})
					ran <- s
				}()
				time.Sleep(ms)
			}
		}
		offers := func(want string) {
			t.Helper()
			g.Answered(0, false)
			g.OfferRivals(1)
			admit, got := g.AdmitRivals(0), ""
			for granted, _ := admit(nil, false); granted != nil; granted, _ = admit(nil, false) {
				granted <- 1
				got += string(<-ran)
			}
			if time.Sleep(100 * ms); got != want {
				t.Errorf("the rivals are %s, want %s", got, want)
			}
		}
		lineUp("hhhhhhaab??")
		offers("b??")
		offers("ahh") // with nothing else left
		lineUp("cd")
		offers("acd")
		time.Sleep(maxGiveWay)
		lineUp("cde")
		offers("hcd")
	})
}
