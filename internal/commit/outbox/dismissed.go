package outbox

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// A recovery or a rollback may lose a commit whose write has been dismissed. That is not sent again, since whoever dismissed it may have
// made it anew. But a device with no copy has no other sign of the loss, so the outbox keeps a trace, and lists it again.

// The latest maxDismissed commits, which any loss takes first, have a trace each. All earlier ones share maxFolded.
const maxDismissed, maxFolded = 256, 32

// dismissals is never changed once it is in use, so that it can be read without waiting for the disk.
type dismissals struct {
	traces map[ID]*wire.DismissedWrite
	// uncounted is the highest position at which a dismissed write that no trace counts may have committed.
	uncounted uint64
}

func (o *Outbox) dismissals() dismissals {
	if d := o.dismissed.Load(); d != nil {
		return *d
	}
	return dismissals{traces: map[ID]*wire.DismissedWrite{}}
}

func (o *Outbox) dismissedKey(id ID) []byte {
	return storeKey(o.Strand, ofDismissed, id.Incarnation, id.Sequence)
}

func (o *Outbox) loadDismissals() error {
	loaded := o.dismissals()
	var damaged error
	err := o.Disk.Scan(storeKey(o.Strand, ofDismissed), storeKey(o.Strand, ofDismissed+1), func(_, value []byte) bool {
		d := new(wire.DismissedWrite)
		damaged = wire.Unmarshal(value, d)
		loaded.traces[idOf(d.GetWrite())] = d
		return damaged == nil
	})
	saved, unread := o.Disk.Get(storeKey(o.Strand, ofUncounted))
	loaded.uncounted, _ = binary.Uvarint(saved)
	if all := loaded.where(func(*wire.DismissedWrite) bool { return true }); saved == nil && len(all) >= maxDismissed {
		loaded.uncounted = positionOf(all[0]) - 1 // a54737ec dropped the earlier ones
	}
	o.dismissed.Store(&loaded)
	return errors.Join(err, damaged, unread)
}

// where returns some traces in the order of their commits.
func (d dismissals) where(wanted func(*wire.DismissedWrite) bool) (found []*wire.DismissedWrite) {
	for _, trace := range d.traces {
		if wanted(trace) {
			found = append(found, trace)
		}
	}
	slices.SortFunc(found, func(a, b *wire.DismissedWrite) int {
		x, y := idOf(a.GetWrite()), idOf(b.GetWrite())
		return cmp.Or(cmp.Compare(positionOf(a), positionOf(b)), cmp.Compare(x.Incarnation, y.Incarnation), cmp.Compare(x.Sequence, y.Sequence))
	})
	return found
}

func isLost(d *wire.DismissedWrite) bool { return d.LostWith != nil }
func stands(d *wire.DismissedWrite) bool { return d.LostWith == nil }

func positionOf(d *wire.DismissedWrite) uint64 { return d.GetWrite().GetVerdict().GetPosition() }

// firstOf returns the lowest position of the commits that a trace counts.
func firstOf(d *wire.DismissedWrite) uint64 { return cmp.Or(d.GetFoldedFrom(), positionOf(d)) }

// revision is the next version of the dismissals, with the batch that stores it. Its maker holds o.writing.
type revision struct {
	dismissals
	outbox *Outbox
	batch  kv.Batch
}

func (o *Outbox) revise(batch kv.Batch) *revision {
	r := &revision{o.dismissals(), o, batch}
	r.traces = maps.Clone(r.traces)
	return r
}

func (r *revision) set(d *wire.DismissedWrite) {
	r.traces[idOf(d.GetWrite())] = d
	r.batch.Set(r.outbox.dismissedKey(idOf(d.GetWrite())), wire.Marshal(d))
}

func (r *revision) drop(id ID) {
	delete(r.traces, id)
	r.batch.Delete(r.outbox.dismissedKey(id))
}

func (r *revision) saveUncounted() {
	r.batch.Set(storeKey(r.outbox.Strand, ofUncounted), binary.AppendUvarint(nil, r.uncounted))
}

func (r *revision) show() { r.outbox.dismissed.Store(&r.dismissals) }

// keepTrace accompanies the removal of an entry. The caller holds o.writing.
func (o *Outbox) keepTrace(batch kv.Batch, w *wire.QueuedWrite) {
	shown := o.show(w)
	if shown.State != Committed || shown.Position == 0 {
		return
	}
	r := o.revise(batch)
	r.set(&wire.DismissedWrite{Write: &wire.QueuedWrite{
		Incarnation: w.GetIncarnation(), TicketTail: w.GetTicketTail(), QueuedMs: w.GetQueuedMs(), Ordered: isCommittedInOrder(w) && ownCommit(w) != 0,
		Transaction: &wire.Transaction{Sequence: idOf(w).Sequence, Key: shown.Key}, Verdict: &wire.Verdict{Position: shown.Position},
	}})
	if len(r.traces) >= maxDismissed {
		r.saveUncounted()
	}
	if standing := r.where(stands); len(standing) > maxDismissed+maxFolded {
		r.fold(standing[:len(standing)-maxDismissed])
	}
	r.show()
}

// fold makes one of two neighbours among the oldest traces. It takes the pair that is smallest beside all that follow it,
// so that a loss which ends between two folded commits is miscounted by only a small part of its size.
func (r *revision) fold(oldest []*wire.DismissedWrite) {
	best, least, later := 0, math.Inf(1), uint64(maxDismissed)
	for i := len(oldest) - 1; i > 0; i-- {
		if share := float64(oldest[i].GetFolded()+oldest[i-1].GetFolded()+2) / float64(later); share < least {
			best, least = i, share
		}
		later += oldest[i].GetFolded() + 1
	}
	earlier, kept := oldest[best-1], proto.CloneOf(oldest[best])
	kept.Folded, kept.FoldedFrom = kept.GetFolded()+earlier.GetFolded()+1, min(firstOf(earlier), firstOf(kept))
	r.drop(idOf(earlier.GetWrite()))
	r.set(kept)
}

// dropTrace dismisses for good a write that has been listed again. The caller holds o.writing.
func (o *Outbox) dropTrace(batch kv.Batch, id ID) {
	r := o.revise(batch)
	r.drop(id)
	r.show()
}

// move makes the traces what they are once the device has left a history.
func (r *revision) move(m Move) {
	for _, d := range r.traces {
		if stands(d) && firstOf(d) <= m.Shared && m.Shared < positionOf(d) { // only its own commit is known to be lost
			r.uncounted = max(r.uncounted, positionOf(d)-1)
			r.set(&wire.DismissedWrite{Write: d.GetWrite()})
		}
	}
	for _, d := range r.traces {
		next := proto.CloneOf(d)
		switch {
		case stands(d) && positionOf(d) > m.Shared:
			next.LostWith, next.More = &m.Left, r.uncounted > m.Shared
		case isLost(d) && positionOf(d) <= m.Holds(d.GetLostWith()):
			next.LostWith, next.More = nil, false
		case isLost(d) && firstOf(d) <= m.Holds(d.GetLostWith()):
			r.uncounted = max(r.uncounted, positionOf(d)-1)
			next.Folded, next.FoldedFrom, next.More = 0, 0, true
		default:
			continue
		}
		r.set(next)
		r.saveUncounted()
	}
}

// relisted returns the trace that an id names, if that is listed again, or nil.
func (o *Outbox) relisted(id string) *wire.DismissedWrite {
	t, ok := parseTicket(id)
	if d := o.dismissals().traces[t.ID]; ok && d != nil && isLost(d) && t.names(d.GetWrite()) {
		return d
	}
	return nil
}

// Relisted counts the dismissed writes whose commits the strand has gone on without, and reports whether there may be more.
// Those that have been dismissed again no longer count.
func (o *Outbox) Relisted() (count uint64, more bool) {
	for _, d := range o.dismissals().where(isLost) {
		count, more = count+1+d.GetFolded(), more || d.GetMore()
	}
	return count, more
}

// showLost doesn't say "undone": a repeat or an earlier sending of the write may have put its rows there.
func showLost(d *wire.DismissedWrite) Write {
	write := describe(d.GetWrite())
	var others string
	if d.GetFolded() > 0 {
		others = fmt.Sprintf(". The same goes for %d dismissed writes before it, from position %d on, which are too old to be listed", d.GetFolded(), d.GetFoldedFrom())
	}
	if d.GetMore() {
		others += ". Some dismissed writes that are too old to be counted may have been lost too"
	}
	write.State = MaybeUndone
	write.Reason = failure.New(failure.MaybeUndone, "it committed at position %d and was dismissed, but the strand has since gone on without that commit. "+
		"It is not sent again: look for its rows before making it anew%s", write.Position, others)
	return write
}
