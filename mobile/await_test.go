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

func TestAKeyedWriteThatWaitsThroughAForgettingIsSpent(t *testing.T) {
	p := startPair(t)
	must(p.server.KeepForgettingKeys(true))
	equal(t, must(p.phone.ForgetsKeys("fresh")), true)
	p.phoneNode.Suspend()
	batch := mobile.NewBatch().Add(take(1))
	batch.Key = "rent"
	id := must(p.phone.Queue(batch))
	must(p.server.ForgetKeys())
	p.phoneNode.Resume()
	w := must(p.phone.Await(id, patience))
	equal(t, w.State, mobile.WriteSpent)
	equal(t, w.Code, "spent")
	equal(t, coins(p.phone, "fresh"), int64(10))
}
