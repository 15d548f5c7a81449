package witness

import (
	"bytes"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// maxRuns bounds the earlier runs that a node remembers.
const maxRuns = 32

// isOwn reports whether a mark was left by a run that this disk descends from. The count alone can't say so: a disk
// that was rolled back, and has run since without meeting the mark, may have counted past it.
func (w *Witness) isOwn(mark *wire.Mark) bool {
	if mark.GetRun() == w.run {
		return true
	}
	for _, run := range slices.Backward(w.lineage().GetRuns()) {
		if run.GetStartedFrom() < mark.GetCounter() {
			return run.GetRun() == mark.GetRun()
		}
	}
	return true // it is older than anything that the disk remembers
}

// judge draws the conclusions from the first mark that a relay shows to this run, of those filed under a lineage.
func (w *Witness) judge(mark *wire.Mark, lineage uint64) {
	own := w.isOwn(mark)
	if !own && w.mayDescend(mark.GetGeneration()) {
		w.judgeNews(mark, lineage)
		return
	}
	w.mu.Lock()
	w.metStranger = w.metStranger || !own
	w.amend(func(l *wire.Lineage) {
		switch original := l.GetOrigin(); {
		case original == nil:
		case own && (mark.GetCounter() > original.GetCounter() || l.GetMoved() == original.GetDisk()):
			// The copy has left this mark itself, or has seen the original's last one.
		case own && l.GetOriginStopped() && l.GetRival() != original.GetDisk():
			// The original stopped out of this relay's reach, and has left no mark there since.
			l.Moved = original.GetDisk()
		case !own || !mark.GetStopped():
			// The original may still be running. It keeps its marks, which this copy's would prove old.
			l.Id, l.Rival, l.Moved = w.disk.DiskID(), original.GetDisk(), 0
		case mark.GetCounter() == original.GetCounter() && l.GetRival() != original.GetDisk():
			l.Moved = original.GetDisk()
		case mark.GetCounter() == original.GetCounter() && !w.metStranger && !w.disowned:
			// Another relay has answered first, which had missed the original's last mark.
			l.Id, l.Rival, l.Moved = lineage, 0, original.GetDisk()
		}
	})
	w.mu.Unlock()
	if !own {
		w.disown(evidence{witness: "a relay", counter: mark.GetCounter(), generation: mark.GetGeneration()})
	}
}

// judgeNews takes a mark, or nil, that was filed after this run began. If it is another's, that copy of the node has
// run beside this one, whatever the file system says. This one gives way, and leaves it the marks.
// A mark in this run's name that it never filed is a twin's: the machine was resumed or cloned from a snapshot of its memory.
func (w *Witness) judgeNews(mark *wire.Mark, lineage uint64) {
	twin := mark.GetRun() == w.run && !w.marks.filed.mayHave(mark)
	if mark == nil || !twin && mark.GetGeneration() <= w.generation && (w.isOwn(mark) || mark.GetCounter() <= w.disownedAt.Load()) {
		return
	}
	w.mu.Lock()
	shared := w.lineage().GetId() == lineage
	if shared {
		w.amend(func(l *wire.Lineage) { l.Id = ids.Nonce() })
	}
	w.mu.Unlock()
	w.disown(evidence{witness: "another running copy of this device", counter: mark.GetCounter(), rival: true, present: shared && (twin || w.mayDescend(mark.GetGeneration()))})
}

// mayMark reports whether this run may overwrite the mark. One that began on an old disk leaves the evidence alone,
// for the sake of a newer copy that may start again, until it has been allowed to vote.
func (w *Witness) mayMark() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.count.Load() > w.startedFrom && (w.promised.Load() || !w.disowned && w.seemsLatest())
}

// maxMarkedAt bounds the relays at which a node remembers that it has filed.
const maxMarkedAt = 256

// listMarked notes the relays at which this run files, if it does. The caller holds w.mu.
func (w *Witness) listMarked(addresses []string) {
	for _, address := range addresses {
		if key := keyOf(address); w.lineage().GetMarker() == w.run && !lists(w.lineage().GetMarkedAt(), key) {
			w.amend(func(l *wire.Lineage) {
				l.MarkedAt = append(l.MarkedAt[max(len(l.GetMarkedAt())+1-maxMarkedAt, 0):], key[:])
			})
		}
	}
}

func lists(keys [][]byte, relay ids.Device) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, relay[:]) })
}

// needsNoMarkAt reports whether a relay with no mark is as good as one with the last. So it is for a trusted disk that had
// never filed there, as when a strand has changed relays while the node was off. An old disk could pass that way too.
func (m *marks) needsNoMarkAt(relay ids.Device) bool {
	return m.needless || m.w.Trusted() && len(m.markedAt) > 0 && !lists(m.markedAt, relay)
}

// seemsLatest reports whether the relays have said enough for a node that has not voted to file a mark. That of a copy
// shuts its original out, so a copy waits for them all.
func (w *Witness) seemsLatest() bool {
	return w.HeardAll() || w.Checked(false) && !w.lineage().GetUnused()
}

// Worked notes that the node has made a promise worth witnessing.
func (w *Witness) Worked() {
	if !w.promised.Load() && !w.promised.Swap(true) {
		w.mu.Lock()
		w.amend(func(l *wire.Lineage) { l.Unused = false })
		if w.disowned { // it votes again, so the marks that proved it old have done their work
			w.amend(func(l *wire.Lineage) {
				l.Runs = []*wire.Stamp{{Run: w.run, StartedFrom: max(w.count.Load(), w.disownedAt.Load())}}
			})
		}
		w.mu.Unlock()
	}
	w.counter.Kick()
}

// MayHaveRival reports whether this folder is a copy of the one with that history, which never said that it had stopped.
func (w *Witness) MayHaveRival(disk uint64) bool { return disk != 0 && disk == w.lineage().GetRival() }

// WasMoved reports whether a relay has shown that this folder carries on just where the one with that history stopped.
func (w *Witness) WasMoved(disk uint64) bool {
	l := w.lineage()
	return l.GetMoved() != 0 && (disk == l.GetMoved() || slices.Contains(l.GetMovedBefore(), disk))
}

// WasDisplaced reports whether another copy of the node has come to one of its relays during this run.
func (w *Witness) WasDisplaced() bool { return w.displaced.Load() }
