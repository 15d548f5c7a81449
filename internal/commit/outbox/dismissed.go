package outbox

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// A recovery may lose a commit whose write has been dismissed. That is not sent again, since whoever dismissed it may have
// made it anew. But a device with no copy has no other sign of the loss, so the outbox keeps a trace, and lists it again.

// maxDismissed bounds the traces of commits that still stand. The latest are kept, which any loss takes first.
const maxDismissed = 256

// dismissals is never changed once it is in use, so that it can be read without waiting for the disk.
type dismissals map[ID]*wire.DismissedWrite

func (o *Outbox) dismissals() dismissals {
	if d := o.dismissed.Load(); d != nil {
		return *d
	}
	return dismissals{}
}

func (o *Outbox) dismissedKey(id ID) []byte {
	return storeKey(o.Strand, ofDismissed, id.Incarnation, id.Sequence)
}

func (o *Outbox) loadDismissals() error {
	loaded := dismissals{}
	var damaged error
	err := o.Disk.Scan(storeKey(o.Strand, ofDismissed), storeKey(o.Strand, ofDismissed+1), func(_, value []byte) bool {
		d := new(wire.DismissedWrite)
		damaged = wire.Unmarshal(value, d)
		loaded[idOf(d.GetWrite())] = d
		return damaged == nil
	})
	o.dismissed.Store(&loaded)
	return errors.Join(err, damaged)
}

// where returns the traces that are lost, or those that aren't, in the order of their commits.
func (d dismissals) where(lost bool) (found []*wire.DismissedWrite) {
	for _, trace := range d {
		if (trace.LostWith != nil) == lost {
			found = append(found, trace)
		}
	}
	slices.SortFunc(found, func(a, b *wire.DismissedWrite) int {
		x, y := idOf(a.GetWrite()), idOf(b.GetWrite())
		return cmp.Or(cmp.Compare(positionOf(a), positionOf(b)), cmp.Compare(x.Incarnation, y.Incarnation), cmp.Compare(x.Sequence, y.Sequence))
	})
	return found
}

func positionOf(d *wire.DismissedWrite) uint64 { return d.GetWrite().GetVerdict().GetPosition() }

// keepTrace accompanies the removal of an entry. The caller holds o.writing.
func (o *Outbox) keepTrace(batch kv.Batch, w *wire.QueuedWrite) {
	shown := o.show(w)
	if shown.State != Committed || shown.Position == 0 {
		return
	}
	trace := &wire.DismissedWrite{Write: &wire.QueuedWrite{
		Incarnation: w.GetIncarnation(), TicketTail: w.GetTicketTail(), QueuedMs: w.GetQueuedMs(),
		Transaction: &wire.Transaction{Sequence: idOf(w).Sequence, Key: shown.Key}, Verdict: &wire.Verdict{Position: shown.Position},
	}}
	next := maps.Clone(o.dismissals())
	next[idOf(w)] = trace
	batch.Set(o.dismissedKey(idOf(w)), wire.Marshal(trace))
	if standing := next.where(false); len(standing) > maxDismissed {
		delete(next, idOf(standing[0].GetWrite()))
		batch.Delete(o.dismissedKey(idOf(standing[0].GetWrite())))
	}
	o.dismissed.Store(&next)
}

// dropTrace dismisses for good a write that has been listed again. The caller holds o.writing.
func (o *Outbox) dropTrace(batch kv.Batch, id ID) {
	next := maps.Clone(o.dismissals())
	delete(next, id)
	batch.Delete(o.dismissedKey(id))
	o.dismissed.Store(&next)
}

// moveTraces returns the traces as they are once the device has left a history. The caller holds o.writing.
func (o *Outbox) moveTraces(batch kv.Batch, m Move) dismissals {
	next := maps.Clone(o.dismissals())
	for id, d := range o.dismissals() {
		switch {
		case d.LostWith == nil && positionOf(d) > m.Shared:
			next[id] = &wire.DismissedWrite{Write: d.GetWrite(), LostWith: &m.Left}
		case d.LostWith != nil && positionOf(d) <= m.Holds(d.GetLostWith()):
			next[id] = &wire.DismissedWrite{Write: d.GetWrite()}
		default:
			continue
		}
		batch.Set(o.dismissedKey(id), wire.Marshal(next[id]))
	}
	return next
}

// relisted returns the trace that an id names, if that is listed again, or nil.
func (o *Outbox) relisted(id string) *wire.DismissedWrite {
	t, ok := parseTicket(id)
	if d := o.dismissals()[t.ID]; ok && d != nil && d.LostWith != nil && t.names(d.GetWrite()) {
		return d
	}
	return nil
}

// Relisted counts the dismissed writes that are listed again, since the strand has gone on without their commits.
func (o *Outbox) Relisted() int { return len(o.dismissals().where(true)) }

// showLost doesn't say "undone": a restore, a repeat or an earlier sending of the write may have put its rows there.
func showLost(d *wire.DismissedWrite) Write {
	write := describe(d.GetWrite())
	write.State = MaybeUndone
	write.Reason = failure.New(failure.MaybeUndone, "it committed at position %d and was dismissed, but the strand has since left that history. "+
		"It is not sent again: look for its rows before making it anew. Only the last %d dismissed writes are listed again", write.Position, maxDismissed)
	return write
}
