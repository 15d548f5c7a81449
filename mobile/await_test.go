package mobile_test

import (
	"testing"

	"github.com/strandline/strandline/mobile"
)

func TestAwaitGivesTheVerdictOfAQueuedWriteOrOfADoubtThatTheDiskNeverTook(t *testing.T) {
	p := startPair(t)
	p.phoneNode.Suspend()
	id := must(p.phone.Queue(mobile.NewBatch().Add(take(1))))
	wantCode(t, errOf(p.phone.Await(id, 10)), "timeout")
	p.phoneNode.Resume()
	equal(t, must(p.phone.Await(id, patience)).State, mobile.WriteCommitted)

	const unsent = "00000000000000ab-1"
	wantCode(t, errOf(p.phone.Await(unsent, patience)), "not_found")
	equal(t, must(p.phone.Await(unsent+"-unrecorded", patience)).State, mobile.WriteRejected)
	equal(t, states(p.phone), "committed rejected")
}
