package witness

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

// maxRuns bounds the earlier runs that a node remembers.
const maxRuns = 32

// isOwn reports whether a mark was left by a run that this disk descends from. The count alone can't say so: a disk
// that was rolled back, and has run since without meeting the mark, may have counted past it.
func (w *Witness) isOwn(mark *wire.Mark) bool {
	if mark.GetRun() == w.run {
		return true
	}
	for _, run := range slices.Backward(w.lineage.Load().GetRuns()) {
		if run.GetStartedFrom() < mark.GetCounter() {
			return run.GetRun() == mark.GetRun()
		}
	}
	return true // it is older than anything that the disk remembers
}

// amend changes the lineage, which the next raise of the counter saves.
func (w *Witness) amend(change func(*wire.Lineage)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := proto.CloneOf(w.lineage.Load())
	change(next)
	w.lineage.Store(next)
}

// judge draws the conclusions from a mark that a relay had kept from before this run.
func (w *Witness) judge(mark *wire.Mark) {
	own, original := w.isOwn(mark), w.disk.CopiedFrom()^w.firstSalt
	w.amend(func(l *wire.Lineage) {
		switch {
		case w.disk.CopiedFrom() == 0:
		case !own || !mark.GetStopped():
			// The original may still be running. It keeps its marks, which this copy's would prove old.
			l.Id, l.Rival, l.Moved = w.disk.DiskID(), original, 0
		case mark.GetCounter() == w.startedFrom && l.GetRival() != original:
			l.Moved = original
		}
	})
	if !own {
		w.disown("a relay", mark.GetCounter())
	}
}

// judgeNews takes a mark, or nil, from a relay that this run has read before. If it is another's, that copy of the
// node is running now, whatever the file system says of this one. This one gives way, and leaves it the marks.
func (w *Witness) judgeNews(mark *wire.Mark) {
	if mark == nil || w.isOwn(mark) || mark.GetCounter() <= w.disownedAt.Load() {
		return
	}
	w.amend(func(l *wire.Lineage) { l.Id, l.Cloned = ids.Nonce(), true })
	w.giveWay("another running copy of this device", mark.GetCounter())
}

// giveWay is disown for a node that a copy of itself has overtaken. If it had been let vote, its own disk never went back.
func (w *Witness) giveWay(witness string, seen uint64) {
	before, wasSound := w.Disk(), w.Checked(true)
	if w.disown(witness, seen); wasSound && w.Disk() != before {
		w.amend(func(l *wire.Lineage) { l.GaveWay, l.GaveWayAs = before, w.Disk() })
		w.counter.Kick()
	}
}

// GaveWay reports whether the node has left a history only to a copy of itself, and so still has all that it ever showed.
func (w *Witness) GaveWay(disk uint64) bool {
	l := w.lineage.Load()
	return disk == l.GetGaveWay() && l.GetGaveWayAs() == w.Disk()
}

// mayMark reports whether this run may overwrite the mark. One that began on an old disk leaves the evidence alone,
// for the sake of a newer copy that may start again, until it has been allowed to vote.
func (w *Witness) mayMark() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.count.Load() > w.startedFrom && (w.promised.Load() || !w.disowned && w.Checked(false))
}

// Worked notes that the node has made a promise worth witnessing.
func (w *Witness) Worked() {
	if !w.promised.Load() && !w.promised.Swap(true) {
		w.amend(func(l *wire.Lineage) {
			if w.disowned { // it votes again, so the marks that proved it old have done their work
				l.Runs, l.Cloned = []*wire.Stamp{{Run: w.run, StartedFrom: max(w.count.Load(), w.disownedAt.Load())}}, false
			}
		})
	}
	w.counter.Kick()
}

// HasRival reports whether another copy of the data folder may still be running with that history.
func (w *Witness) HasRival(disk uint64) bool {
	l := w.lineage.Load()
	return disk != 0 && disk == l.GetRival() || l.GetCloned() && w.ChangeSince(disk) == store.Replaced
}

// WasMoved reports whether a relay has shown that this folder carries on just where the one with that history stopped.
func (w *Witness) WasMoved(disk uint64) bool { return disk != 0 && disk == w.lineage.Load().GetMoved() }
