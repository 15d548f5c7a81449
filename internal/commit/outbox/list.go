package outbox

import (
	"cmp"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// List returns every write that has not been dismissed, oldest first, after the dismissed ones that a recovery has lost.
// They have no programs, and their statements are abridged, since a watcher gets the whole list at each change.
func (o *Outbox) List() (writes []Write, err error) {
	for _, d := range o.dismissals().where(isLost) {
		if _, entry, _ := o.withID(idOf(d.GetWrite())); entry == nil { // awaiting a doubt can enter it anew
			writes = append(writes, showLost(d))
		}
	}
	var unread error
	before, now := *cmp.Or(o.abridged.Load(), new(abridgements)), abridgements{}
	err = o.each(func(ordinal uint64, w *wire.QueuedWrite) {
		abridged, known := before[idOf(w)]
		if !known {
			unread = cmp.Or(unread, o.loadParts(ordinal, w))
			abridged = programs.Abridge(describe(w).Statements())
		}
		if w.GetProgramBytes() > 0 && abridged != nil {
			now[idOf(w)] = abridged
		}
		write := o.show(w)
		write.Program, write.abridged = nil, abridged
		writes = append(writes, write)
	})
	o.abridged.Store(&now)
	return writes, cmp.Or(err, unread)
}

// abridgements are what the last list showed of the programs that are stored in parts, so that each is read only once.
type abridgements map[ID][]programs.Statement

// Statements returns a copy of what was queued, which is abridged if the write is from a list: see [programs.Abridge].
func (w Write) Statements() []programs.Statement {
	if w.abridged != nil {
		return programs.Abridge(w.abridged)
	}
	statements, _ := programs.DecodeOneShot(w.Program) // a transaction that was in doubt has none
	return statements
}
