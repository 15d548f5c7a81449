package outbox

import "github.com/strandline/strandline/internal/wire"

// Prospects returns, in order, the queued writes that have taken effect or may yet: those that have committed, and those
// that wait and have been neither cancelled nor overtaken by their expiry.
// Some of the second kind may have committed already, without the device having heard.
func (o *Outbox) Prospects() (writes []*wire.QueuedWrite, err error) {
	now := o.Now().UnixMilli()
	err = o.eachWhole(func(w *wire.QueuedWrite) {
		tx, verdict := w.GetTransaction(), w.GetVerdict()
		waits := verdict == nil && !tx.GetCancel() && !w.GetFormer() && (tx.GetExpiresMs() == 0 || now <= tx.GetExpiresMs())
		if w.GetOrdered() && (waits || verdict != nil && verdict.GetFailure() == nil) {
			writes = append(writes, w)
		}
	})
	return writes, err
}
