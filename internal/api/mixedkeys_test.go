package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/api/client"
	"github.com/strandline/strandline/internal/failure"
)

// beginUnderBothReleases leaves a key as a request does whose first write met an upgraded leader, and whose second, with
// the given number, met one that knows of no parts.
func (d *device) beginUnderBothReleases(t *testing.T, key string, number int) {
	t.Helper()
	check(errorOf(d.pipeline(t, key, executing(payment("a")), executing("BEGIN"), executing("ROLLBACK"))[0].Err))
	d.commitWithoutParts(t, key, number, "b")
}

func TestARequestThatTwoReleasesBeganIsFinishedOnce(t *testing.T) {
	d := startPayments(t)
	d.beginUnderBothReleases(t, "k", 2)
	for range 2 {
		for _, r := range d.pipeline(t, "k", executing(payment("a")), executing(payment("b")), executing(payment("b")), executing(payment("c"))) {
			check(errorOf(r.Err))
		}
		equal(t, []int64{d.payments(t, "a"), d.payments(t, "b"), d.payments(t, "c")}, []int64{1, 2, 1})
	}
}

func TestAWriteWaitsForEveryRowWithNoPlacesToBeAccountedFor(t *testing.T) {
	d := startPayments(t)
	d.beginUnderBothReleases(t, "k", 3)
	responses := d.pipeline(t, "k", executing(payment("a")), executing(payment("c")), executing(payment("b")))
	wantCode(t, errorOf(responses[1].Err), failure.Invalid)
	check(errorOf(responses[2].Err))
	equal(t, []int64{d.payments(t, "a"), d.payments(t, "b"), d.payments(t, "c")}, []int64{1, 1, 0})
}

func TestAWithdrawalCountsTheCommitsOfBothReleases(t *testing.T) {
	d := startPayments(t)
	d.beginUnderBothReleases(t, "k", 2)
	last := must(d.DB("bank", client.Fresh).Exec(t.Context(), "SELECT 1")).Position
	equal(t, must(d.Strand("bank").Withdraw(t.Context(), "k")), last)
}
