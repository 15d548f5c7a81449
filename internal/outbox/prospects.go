package outbox

import "github.com/strandline/strandline/internal/wire"

// Prospects returns, in order, the queued writes that may take effect after a position: those that wait and have been
// neither cancelled nor overtaken by their expiry, and those that are known to have committed later.
// Some of the first kind may have committed already, without the device having heard.
func (o *Outbox) Prospects(position uint64) (writes []*wire.QueuedWrite, err error) {
	now := o.Now().UnixMilli()
	err = o.each(func(_ uint64, w *wire.QueuedWrite) {
		tx, verdict := w.GetTransaction(), w.GetVerdict()
		waits := verdict == nil && !tx.GetCancel() && (tx.GetExpiresMs() == 0 || now <= tx.GetExpiresMs())
		if w.GetOrdered() && (waits || verdict.GetFailure() == nil && verdict.GetPosition() > position) {
			writes = append(writes, w)
		}
	})
	return writes, err
}
