package outbox

import (
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// Dormant spares an empty outbox from reading the disk when its strand is opened again. The zero value spares nothing.
type Dormant struct {
	empty        bool
	heard, saved uint64
}

// Idle reports whether opening the outbox again would change nothing: every write has its verdict, this run has given out
// no ticket, and nobody has watched since the last call.
func (o *Outbox) Idle() bool {
	if o.changed.Awaited() || o.unsettled.Load() > 0 || o.unconfirmed.Load() || !o.writing.TryLock() {
		return false
	}
	defer o.writing.Unlock()
	return o.unused()
}

// unused reports whether this run has given out no ticket. The caller holds o.writing.
func (o *Outbox) unused() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last.Sequence == 0 && len(o.incarnations) == 1
}

// Fold returns what is to be kept of an outbox that has been closed.
func (o *Outbox) Fold() Dormant {
	o.writing.Lock()
	defer o.writing.Unlock()
	return Dormant{o.unused() && o.ordinal == 0 && o.latestCommit == 0 && !o.strayParts && len(o.dismissals().traces) == 0, o.heard.position.Load(), o.heard.saved}
}

// CountWaiting is [Outbox.Waiting] for an outbox that isn't open.
func CountWaiting(disk kv.Disk, strand ids.Strand) (waiting int, err error) {
	o := &Outbox{Options: Options{Strand: strand, Disk: disk}}
	err = o.each(func(_ uint64, w *wire.QueuedWrite) {
		if awaitsVerdict(w) {
			waiting++
		}
	})
	return waiting, err
}
