package outbox

import (
	"cmp"

	"github.com/strandline/strandline/internal/network/wire"
)

// NoteSent must be given each message that the device sends, if it is to use [Outbox.Unsent].
func (o *Outbox) NoteSent(e *wire.Envelope) {
	var sent uint64
	if m := cmp.Or(e.GetSubmit(), e.GetUpload().GetSubmit()); m.GetIncarnation() == o.last.Incarnation {
		for _, tx := range m.GetTransactions() {
			sent = max(sent, tx.GetSequence())
		}
	}
	for known := o.sentUpTo.Load(); sent > known; known = o.sentUpTo.Load() {
		if o.sentUpTo.CompareAndSwap(known, sent) {
			o.changed.Broadcast()
		}
	}
}

// Unsent reports whether a write is known never to have left the device. Sending isn't recorded on disk, so that is
// known only of this run's.
func (o *Outbox) Unsent(w Write) bool {
	t, _ := parseTicket(w.ID)
	return w.State == Queued && t.Incarnation == o.last.Incarnation && t.Sequence > o.sentUpTo.Load()
}
