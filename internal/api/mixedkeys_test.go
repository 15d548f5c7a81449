package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/api/client"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/wire"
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

func TestAWriteFindsItsRowHoweverFarItsNumberHasShifted(t *testing.T) {
	d := startPayments(t)
	d.beginUnderBothReleases(t, "k", 40)
	requests := []hrana.Request{executing(payment("a")), executing(payment("b"))}
	for range 40 {
		requests = append(requests, batchOf(stepIf(hrana.After(1), payment("skipped"))))
	}
	check(errorOf(d.pipeline(t, "k", requests...)[1].Err))
	equal(t, d.payments(t, "b"), 1)
}

const overdraw = "UPDATE accounts SET balance = balance - 150"

func TestARequestGoesOnUnderAnUpgradedLeaderAfterARejection(t *testing.T) {
	d := startPayments(t)
	d.beginUnderBothReleases(t, "k", 3)
	d.sendWithoutParts(wire.NumberedKey("k", 2), overdraw)
	d.commitWithoutParts(t, "later", 1, "later")
	for range 2 {
		responses := d.pipeline(t, "k", executing(payment("a")), executing(overdraw), executing(payment("b")), executing(payment("c")))
		wantCode(t, errorOf(responses[1].Err), failure.Rejected)
		check(errorOf(responses[3].Err))
		equal(t, []int64{d.payments(t, "a"), d.payments(t, "b"), d.payments(t, "c")}, []int64{1, 1, 1})
	}
}

func TestARequestGoesOnUnderAnUpgradedLeaderAfterAnInteractiveTransaction(t *testing.T) {
	d := startPayments(t)
	start := []hrana.Request{executing("BEGIN"), executing(payment("a")), executing("COMMIT")}
	check(errorOf(d.pipeline(t, "k", append(start, executing("BEGIN"), executing("ROLLBACK"))...)[2].Err))
	d.commitWithoutParts(t, "k", 2, "b")
	for range 2 {
		for _, r := range d.pipeline(t, "k", append(start, executing(payment("b")), executing(payment("c")))...) {
			check(errorOf(r.Err))
		}
		equal(t, []int64{d.payments(t, "a"), d.payments(t, "b"), d.payments(t, "c")}, []int64{1, 1, 1})
	}
}

func TestAWriteAfterAFailedScriptHasTheSecondReleasesNumber(t *testing.T) {
	d := startPayments(t)
	check(errorOf(d.pipeline(t, "k", scriptOf(payment("a"), overdraw), executing(payment("b")))[1].Err))
	d.sendWithoutParts(wire.NumberedKey("k", 4), payment("b")) // after the script, its first statement and its second
	d.commitWithoutParts(t, "later", 1, "c")
	equal(t, d.payments(t, "b"), 1)
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestARepeatByAnEarlierReleaseCommitsOnceThoughItsNumberHasShifted(t *testing.T) {
	d := startPayments(t)
	d.commitWithoutParts(t, "k", 3, "a")
	d.sendWithoutParts(wire.NumberedKey("k", 2), payment("a")) // the repeat has skipped a step
	d.commitWithoutParts(t, "later", 1, "b")
	if d.payments(t, "a") != 2 {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
}
