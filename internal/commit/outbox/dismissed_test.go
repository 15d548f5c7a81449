package outbox

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

// dismissing is an outbox whose writes commit at given positions, and are dismissed.
type dismissing struct {
	*testing.T
	*Outbox
}

func (d *dismissing) restart() {
	d.Close()
	options := d.Options
	options.Dormant = d.Fold()
	var err error
	d.Outbox, err = Open(options)
	noError(d.T, err)
	d.Cleanup(d.Close)
}

func (d *dismissing) commitAt(position uint64) {
	id, err := d.Add(d.Context(), []byte("pay"), "", time.Time{})
	noError(d.T, err)
	ordinals, m, err := d.oldest(&d.waiting, func() {})
	noError(d.T, err)
	noError(d.T, d.record(&d.waiting, ordinals, m, []courier.Answer{{Verdict: &wire.Verdict{Position: position}}}))
	noError(d.T, d.Dismiss(d.Context(), id))
}

// move goes to a history that shares the positions up to shared, and holds those of earlier histories up to holds.
func (d *dismissing) move(shared, holds uint64) {
	noError(d.T, d.LeaveHistory(Move{Shared: shared, Holds: func(uint64) uint64 { return holds }}))
	d.restart()
}

func TestTheLatestDismissedCommitsOutlastRestarts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := &dismissing{t, openOffline(t)}
		const count = maxDismissed + maxFolded + 10
		for position := uint64(count); position > 0; position-- { // the order of dismissal doesn't count
			d.commitAt(position)
		}
		d.restart()
		d.move(0, 0)
		d.restart()
		writes, err := d.List()
		noError(t, err)
		if len(writes) != maxDismissed+maxFolded || writes[maxFolded].Position != count-maxDismissed+1 || writes[0].State != MaybeUndone {
			t.Errorf("the outbox lists %d writes: %+v", len(writes), writes[:min(len(writes), 1)])
		}
		if lost, more := d.Relisted(); lost != count || more {
			t.Errorf("it counts %d of %d, and more is %t", lost, count, more)
		}
	})
}

func TestACountOfLostWritesIsExactOrSaysThatItIsNot(t *testing.T) {
	const count = 1500
	for _, shared := range []uint64{0, 1, 400, 1000, count - maxDismissed - 1, count - 5} {
		bubble.Test(t, func(t *testing.T) {
			d := &dismissing{t, openOffline(t)}
			for position := range uint64(count) {
				d.commitAt(position + 1)
			}
			check := func(want uint64, mustBeExact bool) {
				t.Helper()
				if lost, more := d.Relisted(); lost > want || lost < want*8/10 || lost < want && !more || more && mustBeExact {
					t.Errorf("after %d, it counts %d of %d, and more is %t", shared, lost, want, more)
				}
			}
			d.move(shared, 0)
			check(count-shared, shared == 0 || shared >= count-maxDismissed-1)
			d.move(count, count)
			check(0, true)
			d.move(0, 0)
			check(count, false)
		})
	}
}

func TestTheCountSaysThatAnEarlierReleaseMayHaveDroppedTraces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := &dismissing{t, openOffline(t)}
		for position := range uint64(maxDismissed) {
			d.commitAt(position + 50)
		}
		batch := d.Disk.NewBatch()
		batch.Delete(storeKey(d.Strand, ofUncounted))
		noError(t, batch.Commit(true))
		d.restart()
		d.commitAt(1000)
		d.restart()
		d.move(10, 0)
		if lost, more := d.Relisted(); lost != maxDismissed+1 || !more {
			t.Errorf("it counts %d, and more is %t", lost, more)
		}
	})
}
