package witness

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
)

// maxEndings bounds the earlier salts that a node remembers.
const maxEndings = 32

// identity is a salt and the account of how the node came by it. They change, and are saved, together.
type identity struct {
	salt    uint64
	lineage *wire.Lineage
}

func (w *Witness) lineage() *wire.Lineage { return w.self.Load().lineage }

// Disk identifies this node's history. It changes whenever the node may have forgotten something.
func (w *Witness) Disk() uint64 { return w.disk.DiskID() ^ w.self.Load().salt }

// PutDisk adds to a batch whatever is unsaved of [Witness.Disk]. A record that names the id must be saved with that,
// or a crash would leave it naming one that the disk has never had.
func (w *Witness) PutDisk(batch *store.Batch) {
	if self := w.self.Load(); self.salt != w.saved.Load().salt {
		ahead := proto.CloneOf(self.lineage)
		ahead.Salt = self.salt
		batch.Set(aheadKey, wire.Marshal(ahead))
	}
}

// Fate is all that a node concludes of a disk id that it has had. docs/formats/protocol.md has it as a table.
type Fate struct {
	// Change says how much the node may have forgotten since.
	Change store.Change
	// Rivalled says that another copy has run with what the node held then. Its seats are that copy's for good.
	Rivalled bool
	// Intact says that the node still has all that it showed then, so that it may go on showing that.
	Intact bool
	// Spared says that the id ended only for what had happened before the run that ended it.
	// A seat that was taken in that run has forgotten nothing.
	Spared bool
	// Unmarked says that the relays have since been found to lack the node's mark.
	Unmarked bool
}

// causes gives the fate of an id by what ended it. Over several endings, the worst of each field counts.
var causes = map[wire.Ending_Cause]Fate{
	wire.Ending_UNWITNESSED: {Change: store.Touched, Intact: true, Spared: true, Unmarked: true},
	wire.Ending_OUTDATED:    {Change: store.Replaced, Spared: true},
	wire.Ending_OVERTAKEN:   {Change: store.Replaced, Rivalled: true, Intact: true},
	wire.Ending_RIVALLED:    {Change: store.Replaced, Rivalled: true},
}

func fateAfter(e *wire.Ending) Fate {
	f := causes[e.GetCause()]
	f.Intact = f.Intact || e.GetOldNews()
	return f
}

// FateOf says what has happened to the node's history since [Witness.Disk] returned disk.
func (w *Witness) FateOf(disk uint64) Fate {
	self := w.self.Load()
	fate, files := Fate{Intact: true, Spared: true}, w.disk.ChangeSince(disk^self.salt)
	for _, ending := range slices.Backward(self.lineage.GetEndings()) {
		if files != store.Replaced {
			break
		}
		f := fateAfter(ending)
		fate = Fate{max(fate.Change, f.Change), fate.Rivalled || f.Rivalled, fate.Intact && f.Intact, fate.Spared && f.Spared, fate.Unmarked || f.Unmarked}
		files = w.disk.ChangeSince(disk ^ ending.GetSalt())
	}
	same := files == store.Unchanged
	return Fate{max(fate.Change, files), fate.Rivalled, fate.Intact && same, fate.Spared && same, fate.Unmarked}
}

// begin starts this run's identity. What a copy of the folder must inherit is written before anything else that the run writes.
func (w *Witness) begin(own *wire.Stamp, lineage *wire.Lineage) (err error) {
	migrate(lineage, w.disk.DiskID(), own.GetDisk())
	if own.GetCounter() > 0 && len(lineage.GetRuns()) == 0 { // later releases save a run with each count
		lineage.PredatesMarks = true
	}
	w.startedFrom, w.generation = own.GetCounter(), max(lineage.GetGeneration()+1, uint64(max(w.now().UnixMilli(), 0)))
	lineage.Generation = w.generation
	w.noteOrigin(own, lineage)
	batch := w.disk.NewBatch()
	batch.Set(lineageKey, wire.Marshal(lineage))
	if w.inherited, err = batch.CommitAtStart(false); err != nil {
		return err
	}
	// Runs that filed nothing must not push out the last that did, or the next, which says where that one ended.
	// A run with no generation may be an earlier version's, which doesn't say whether it filed.
	for i, run := range slices.Backward(lineage.GetRuns()) {
		if run.GetRun() == lineage.GetMarker() || run.GetGeneration() == 0 {
			lineage.Runs = lineage.Runs[:min(i+2, len(lineage.Runs))]
			break
		}
	}
	run := &wire.Stamp{Run: w.run, StartedFrom: own.GetCounter(), Generation: w.generation}
	lineage.Runs = append(lineage.Runs[max(len(lineage.Runs)-maxRuns, 0):], run)
	w.count.Store(own.GetCounter())
	w.self.Store(&identity{own.GetDisk(), lineage})
	w.saved.Store(w.self.Load())
	return nil
}

// noteOrigin records which folder this one is a copy of. A start that ends before that is saved leaves it for the next to find.
func (w *Witness) noteOrigin(own *wire.Stamp, l *wire.Lineage) {
	original := w.disk.CopiedFrom() // earlier releases didn't save the folder's id
	if last := l.GetFolder(); last != 0 && w.disk.ChangeSince(last) == store.Copied {
		original = last
	}
	if original != 0 {
		original ^= own.GetDisk()
		earlier := original // an unused copy may have taken a seat all the same
		if !l.GetUnused() {
			earlier = l.GetMoved()
			l.Origin, l.OriginStopped = &wire.Stamp{Disk: original, Counter: own.GetCounter()}, l.GetStopped()
		}
		if l.MovedBefore = append(l.MovedBefore[max(len(l.GetMovedBefore())+1-maxEndings, 0):], earlier); earlier == 0 {
			l.MovedBefore = nil
		}
		l.Moved, l.Unused = 0, true
	}
	l.Folder, l.Stopped = w.disk.DiskID(), false
}

// migrate turns what earlier versions recorded of rivals into an ending.
func migrate(l *wire.Lineage, diskID, salt uint64) {
	switch {
	case l.GetGaveWayAs() == diskID^salt:
		l.Endings = append(l.Endings, &wire.Ending{Salt: l.GetGaveWay() ^ diskID, Cause: wire.Ending_OVERTAKEN})
	case l.GetCloned() || l.GetGaveWay() != 0:
		l.Endings = append(l.Endings, &wire.Ending{Salt: ids.Nonce(), Cause: wire.Ending_RIVALLED})
	}
	l.Cloned, l.GaveWay, l.GaveWayAs = false, 0, 0
}

// amend changes the lineage, which the next raise of the counter saves. The caller holds w.mu.
func (w *Witness) amend(change func(*wire.Lineage)) {
	self := w.self.Load()
	next := proto.CloneOf(self.lineage)
	change(next)
	w.self.Store(&identity{self.salt, next})
}

// end gives the disk a new id. The caller holds w.mu.
func (w *Witness) end(cause wire.Ending_Cause) {
	self := w.self.Load()
	next := proto.CloneOf(self.lineage)
	if len(next.GetEndings()) == maxEndings { // whatever is older than the list has had a rival if any that leaves it has
		if causes[next.GetEndings()[0].GetCause()].Rivalled {
			next.Endings[1].Cause = wire.Ending_RIVALLED
		}
		next.Endings = next.GetEndings()[1:]
	}
	next.Endings = append(next.Endings, &wire.Ending{Salt: self.salt, Cause: cause, Generation: w.generation})
	w.self.Store(&identity{ids.Nonce(), next})
}

// evidence shows that the disk has been further on than this run found it.
type evidence struct {
	witness string
	// counter is the count that was seen, if this node's own mark vouches for it.
	counter uint64
	// rival says that what was seen may be the work of a copy that has run beside this one.
	rival bool
	// present says that it may bear on the present id, though this run has changed that already.
	present bool
	// generation is that of the run which left a mark, if that is all the evidence.
	generation uint64
}

// isOldNews reports whether evidence is of a run from before one that has found the disk old. A relay that was down keeps such a mark.
func (w *Witness) isOldNews(e evidence) bool {
	return e.generation != 0 && slices.ContainsFunc(w.lineage().GetEndings(), func(earlier *wire.Ending) bool {
		return !fateAfter(earlier).Intact && e.generation < earlier.GetGeneration()
	})
}

// mayDescend reports whether a run may be that of a copy which was made during this one.
func (w *Witness) mayDescend(generation uint64) bool {
	return generation > w.generation || !w.inherited
}

// disown ends the node's history, once for each id, and has that saved.
func (w *Witness) disown(e evidence) {
	if w.endFor(e) {
		w.changed()
	}
	w.counter.Kick()
}

// endFor draws the conclusions from some evidence, and reports whether the disk has a new id.
func (w *Witness) endFor(e evidence) bool {
	w.mu.Lock()
	cause := wire.Ending_OUTDATED
	if e.rival && (w.Checked(true) || w.Checked(false)) {
		cause = wire.Ending_OVERTAKEN
	} else if e.rival {
		cause = wire.Ending_RIVALLED
	}
	w.disownedAt.Store(max(w.disownedAt.Load(), e.counter))
	ends, oldNews := !w.disowned || e.present, w.isOldNews(e)
	if ends {
		w.disowned = true
		w.promised.Store(false)
		w.end(cause)
	} else if e.rival {
		w.amend(func(l *wire.Lineage) {
			if last := l.GetEndings()[len(l.GetEndings())-1]; !causes[last.GetCause()].Rivalled {
				last.Cause = wire.Ending_RIVALLED
			}
		})
	}
	w.amend(func(l *wire.Lineage) { // any other evidence in this run takes that back
		last := l.GetEndings()[len(l.GetEndings())-1]
		last.OldNews = oldNews && (ends || last.GetOldNews())
	})
	w.mu.Unlock()
	if ends {
		w.log.Warn("this device's disk is older than it has been seen to be; it will catch up before it votes or answers", "witness", e.witness)
	}
	return ends
}

// Accuse takes a peer's word that it has seen this node's disk further on than this run found it.
func (w *Witness) Accuse(by ids.Device, accusation *wire.StaleDisk) {
	seen := accusation.GetSeen()
	if accusation.GetRun() != w.run || seen.GetDisk() != w.Disk() {
		return
	}
	w.disown(evidence{
		witness: "the storage device " + by.Short(), present: true,
		rival: w.displaced.Load() || w.mayDescend(seen.GetGeneration()),
	})
}

// doubt follows the loss of the node's marks. The next mark would otherwise vouch for a disk that nobody has checked.
func (w *Witness) doubt() {
	w.mu.Lock()
	ends := !w.disowned
	if ends {
		w.end(wire.Ending_UNWITNESSED)
	}
	w.mu.Unlock()
	if ends {
		w.log.Warn("no relay has this device's mark, so the other storage devices must confirm its disk before it votes")
		w.changed()
		w.counter.Kick()
	}
}
