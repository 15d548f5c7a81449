package outbox

import (
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

// Prospects returns, in order, the queued writes that have taken effect or may yet: those that have committed, and those
// that wait and have been neither cancelled nor overtaken by their expiry, at the given time of the strand.
// Some of the second kind may have committed already, without the device having heard.
func (o *Outbox) Prospects(at time.Time) (writes []*wire.QueuedWrite, err error) {
	now := at.UnixMilli()
	err = o.eachWhole(func(w *wire.QueuedWrite) {
		tx, verdict := w.GetTransaction(), w.GetVerdict()
		waits := verdict == nil && !tx.GetCancel() && !w.GetFormer() && (tx.GetExpiresMs() == 0 || now <= tx.GetExpiresMs())
		if w.GetOrdered() && (waits && !o.hasOutwaitedKeys(w, at) || verdict != nil && verdict.GetFailure() == nil) {
			writes = append(writes, w)
		}
	})
	return writes, err
}
