package witness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
)

// These are the things that a running node can learn of its disk.
func checked(w *Witness)   { w.Start(nil, nil) }
func displaced(w *Witness) { w.displaced.Store(true) }
func marksLost(w *Witness) { w.doubt() }
func worked(w *Witness)    { w.Worked() }

func markOf(w *Witness, generation uint64) {
	w.judge(&wire.Mark{Run: ids.Nonce(), Counter: w.disownedAt.Load() + 1000, Generation: generation}, w.lineage().GetId())
}
func earlierMark(w *Witness) { markOf(w, w.generation-1) }
func laterMark(w *Witness)   { markOf(w, w.generation+1) }

func movingMark(w *Witness) {
	w.judgeNews(&wire.Mark{Run: ids.Nonce(), Counter: w.disownedAt.Load() + 2000, Generation: w.generation - 1}, w.lineage().GetId())
}

func stampOf(w *Witness, generation uint64) {
	w.Accuse(ids.Device{1}, &wire.StaleDisk{Run: w.run, Seen: &wire.Stamp{Disk: w.Disk(), Generation: generation}})
}
func earlierStamp(w *Witness) { stampOf(w, w.generation-1) }
func laterStamp(w *Witness)   { stampOf(w, w.generation+1) }

func stampOfAnotherDisk(w *Witness) {
	w.Accuse(ids.Device{1}, &wire.StaleDisk{Run: w.run, Seen: &wire.Stamp{Disk: w.Disk() + 1}})
}

func TestTheFateOfADisk(t *testing.T) {
	var (
		sound       = Fate{Intact: true, Spared: true}
		unwitnessed = Fate{Change: store.Touched, Intact: true, Spared: true, Unmarked: true}
		outdated    = Fate{Change: store.Replaced, Spared: true}
		overtaken   = Fate{Change: store.Replaced, Rivalled: true, Intact: true}
		rivalled    = Fate{Change: store.Replaced, Rivalled: true}
	)
	type events = []func(*Witness)
	for name, c := range map[string]struct {
		before, after events // the taking of the id
		want          Fate
	}{
		"nothing":                                {after: events{checked, displaced, worked}, want: sound},
		"news of another id":                     {after: events{stampOfAnotherDisk}, want: sound},
		"no relay has a mark":                    {after: events{marksLost}, want: unwitnessed},
		"and a late one shows a rollback":        {after: events{marksLost, earlierMark}, want: Fate{Change: store.Replaced, Spared: true, Unmarked: true}},
		"the mark of an earlier run":             {after: events{earlierMark}, want: outdated},
		"the stamp of an earlier run":            {after: events{checked, earlierStamp}, want: outdated},
		"the same after a copy came":             {after: events{checked, displaced, earlierStamp}, want: overtaken},
		"the mark of a later run":                {after: events{checked, laterMark}, want: overtaken},
		"the same before the check":              {after: events{laterMark}, want: rivalled},
		"the stamp of a later run":               {after: events{checked, laterStamp}, want: overtaken},
		"an earlier run that goes on":            {after: events{earlierMark, movingMark}, want: rivalled},
		"work forgives no rival":                 {after: events{checked, laterMark, worked}, want: overtaken},
		"nor does a later rollback":              {after: events{checked, laterMark, worked, earlierStamp}, want: rivalled},
		"two clones in a row":                    {after: events{checked, laterMark, worked, laterMark}, want: overtaken},
		"the same rollback is shown again":       {before: events{earlierMark}, after: events{earlierMark, stampOfAnotherDisk}, want: sound},
		"a clone after a rollback":               {before: events{checked, earlierMark}, after: events{laterStamp}, want: overtaken},
		"a rival doesn't taint the ids after it": {before: events{laterMark}, after: events{earlierStamp}, want: outdated},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			w := open(t, fs)
			for _, event := range c.before {
				event(w)
			}
			disk := w.Disk()
			for _, event := range c.after {
				event(w)
			}
			if got := w.FateOf(disk); got != c.want || (w.Disk() == disk) != (c.want == sound) {
				t.Fatalf("got %+v, want %+v", got, c.want)
			}
			must(t, w.raise())
			if got := open(t, fs.CrashClone(vfs.CrashCloneCfg{})).FateOf(disk); got != c.want {
				t.Fatalf("after a restart: got %+v, want %+v", got, c.want)
			}
		})
	}
}

func TestARivalIsRememberedPastAnyNumberOfEndings(t *testing.T) {
	w := open(t, vfs.NewMem())
	disk := w.Disk()
	laterMark(w)
	for range 2 * maxEndings {
		earlierStamp(w)
	}
	if !w.FateOf(disk).Rivalled || len(w.lineage().GetEndings()) > maxEndings {
		t.Fatalf("%+v, with %d endings", w.FateOf(disk), len(w.lineage().GetEndings()))
	}
}

func TestARivalThatAnEarlierVersionRecordedIsKept(t *testing.T) {
	for _, cloned := range []bool{false, true} {
		w := open(t, vfs.NewMem())
		const salt = 7
		before := w.Disk()
		must(t, w.begin(&wire.Stamp{Disk: salt}, &wire.Lineage{Cloned: cloned, GaveWay: before, GaveWayAs: before ^ salt}))
		if got := w.FateOf(before); !got.Rivalled || !got.Intact {
			t.Fatalf("%+v", got)
		}
	}
}

func TestNoNumberOfRestartsMakesALostFuturesMarkOnesOwn(t *testing.T) {
	fs := vfs.NewCrashableMem()
	w := open(t, fs)
	checked(w)
	w.UseRelays(ids.Strand{1}, []string{"relay"})
	w.marks.relays["relay"].answered = true
	w.marks.publisher.Close() // there is no network
	must(t, w.raise())
	snapshot, own := fs.CrashClone(vfs.CrashCloneCfg{}), &wire.Mark{Run: w.run, Counter: w.count.Load()}
	lost := &wire.Mark{Run: w.run, Counter: own.GetCounter() + 2}
	w.UseRelays(ids.Strand{1}, nil)
	for range 2 * maxRuns {
		w = open(t, snapshot)
		must(t, w.raise())
		snapshot = snapshot.CrashClone(vfs.CrashCloneCfg{})
	}
	if !w.isOwn(own) || w.isOwn(lost) {
		t.Fatalf("its own mark: %v; the lost one: %v", w.isOwn(own), w.isOwn(lost))
	}
}

func TestTheMarksOfAnEarlierVersionThatRanInBetweenAreOnesOwn(t *testing.T) {
	fs := vfs.NewCrashableMem()
	w := open(t, fs)
	w.amend(func(l *wire.Lineage) { l.Marker = w.run })
	var mark *wire.Mark
	for range 3 { // such a version adds its run, and leaves the rest of the lineage as it is
		must(t, w.raise())
		mark = &wire.Mark{Run: ids.Nonce(), Counter: w.count.Load() + 1}
		w.amend(func(l *wire.Lineage) {
			l.Runs = append(l.Runs, &wire.Stamp{Run: mark.GetRun(), StartedFrom: w.count.Load()})
		})
	}
	must(t, w.raise())
	if !open(t, fs.CrashClone(vfs.CrashCloneCfg{})).isOwn(mark) {
		t.Fatal("the disk takes itself for an old one")
	}
}

// A relay that was down keeps the mark of a lost future, and shows it to the run after the one that mended the disk.
func TestAMarkOfARollbackThatWasMendedCostsNoStaleRead(t *testing.T) {
	for name, c := range map[string]struct {
		found func(*Witness)
		// marks are the generations that the next run is shown, less that of the run which found it.
		marks  []int64
		intact bool
	}{
		"a mark from before":            {earlierStamp, []int64{-1, -2}, true},
		"one of the run that found it":  {earlierStamp, []int64{0}, false},
		"both":                          {earlierStamp, []int64{-1, 0}, false},
		"both, the other way round":     {earlierStamp, []int64{0, -1}, false},
		"no rollback had yet been seen": {marksLost, []int64{-1}, false},
	} {
		fs := vfs.NewCrashableMem()
		first := open(t, fs)
		c.found(first)
		must(t, first.raise())
		next := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		disk := next.Disk()
		for _, later := range c.marks {
			markOf(next, first.generation+uint64(later))
		}
		if got, want := next.FateOf(disk), (Fate{Change: store.Replaced, Spared: true, Intact: c.intact}); got != want {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}
