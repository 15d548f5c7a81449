package outbox

import (
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

// Prospect is a queued write without its program, since all of those together may not fit in memory.
type Prospect struct {
	*wire.QueuedWrite
	ordinal uint64
}

// Prospects returns, in order, the queued writes that have taken effect or may yet: those that have committed, and those
// that wait and have been neither cancelled nor overtaken by their expiry, at the given time of the strand.
// Some of the second kind may have committed already, without the device having heard.
func (o *Outbox) Prospects(at time.Time) (writes []Prospect, err error) {
	now := at.UnixMilli()
	err = o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		tx, verdict := w.GetTransaction(), w.GetVerdict()
		waits := stageOf(w) == toRun && !w.GetFormer() && (tx.GetExpiresMs() == 0 || now <= tx.GetExpiresMs())
		if w.GetOrdered() && (waits || verdict != nil && verdict.GetFailure() == nil) {
			tx.Program = nil
			writes = append(writes, Prospect{w, ordinal})
		}
	})
	return writes, err
}

// Whole returns a prospect with its program, or nil if it has been dismissed since. One that damage has taken has no program.
func (o *Outbox) Whole(p Prospect) (*wire.QueuedWrite, error) {
	w, err := o.reload(p)
	if w == nil || err != nil {
		return nil, err
	}
	if err = o.loadParts(p.ordinal, w); err == nil && w.GetTransaction().GetProgram() == nil {
		return o.reload(p) // a dismissal takes the parts too
	}
	return w, err
}

func (o *Outbox) reload(p Prospect) (*wire.QueuedWrite, error) {
	saved, err := o.Disk.Get(storeKey(o.Strand, byOrdinal, p.ordinal))
	if saved == nil || err != nil {
		return nil, err
	}
	w := new(wire.QueuedWrite)
	if err := wire.Unmarshal(saved, w); err != nil || idOf(w) != idOf(p.QueuedWrite) {
		return nil, err
	}
	o.addOrigin(w, w.GetTransaction())
	return w, nil
}
