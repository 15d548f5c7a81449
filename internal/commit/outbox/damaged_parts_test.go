package outbox

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/wire"
)

// Any other cancellation would end the key, under which the write has been made again.
func TestAWriteWhosePartsWereDamagedIsRecheckedAsDamaged(t *testing.T) {
	o := openOffline(t)
	o.Close()
	o.Courier = courier.New(courier.Options{})
	o, err := Open(o.Options)
	noError(t, err)
	defer o.Close()
	_, err = o.Add(t.Context(), make([]byte, partBytes+1), "k", time.Time{})
	noError(t, err)
	batch := o.Disk.NewBatch()
	batch.Delete(storeKey(o.Strand, byPart, 1, 0))
	noError(t, batch.Commit(false))

	ordinals, m, err := o.oldest(&o.waiting, func() {})
	noError(t, err)
	noError(t, o.record(&o.waiting, ordinals, m, []courier.Answer{{Verdict: &wire.Verdict{Failure: wire.FailureOf(failure.New(failure.Rejected, "damage"))}}}))
	resume, err := o.Recheck(0)
	noError(t, err)
	resume()
	_, m, err = o.oldest(&o.waiting, func() {})
	if noError(t, err); m.GetTransactions()[0].GetCause() != wire.Cause_CAUSE_DAMAGE {
		t.Errorf("it is sent as %v", m.GetTransactions()[0])
	}
}
