package replica

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
)

const (
	// A checkpoint is due when much memory, replay or log has built up.
	checkpointBytes   = 32 << 20
	checkpointEntries = 20_000
	// All the replicas in use may hold a sixteenth of the memory in changed pages, and at most maxDirty bytes. Beyond that,
	// each saves its own once it has crowdedBytes, which is enough to be worth two syncs.
	maxDirty, crowdedBytes = 256 << 20, 1 << 20
	// While the disk is pressed, a checkpoint is due after pressedBytes, and halves the log. It keeps pressedEntries
	// for a peer that is just behind, whose copy would hold far more.
	pressedBytes, pressedEntries = 256 << 10, 2
	// restAfter is how long an unused replica keeps its memory, files and SQLite connections.
	restAfter = timing.InUse / 2
	// A checkpoint costs more than a commit. So a replica that was needed again within recurEvery of resting puts off
	// the next one for as long, if it has no more than fewPages to write and fewEntries to replay.
	recurEvery           = 6 * restAfter
	fewPages, fewEntries = 32, 64
	// One of several voters waits for lingerFor in place of recurEvery, since the others have its commits if its log is
	// damaged. Together such replicas keep at most an eighth of the memory, and maxLingering bytes.
	lingerFor, maxLingering = 5 * time.Minute, 512 << 20
	// A voter keeps as much log as half its database, within these bounds. A longer gap is cheaper to fill with pages.
	minLogBytes = 1 << 20
	maxLogBytes = 256 << 20
)

// habits is when a replica last woke, was last seen to be in use, and last rested. Only tidy uses the times other than woke.
type habits struct {
	woke             atomic.Int64 // in Unix nanoseconds
	heavy            atomic.Bool
	lastUsed, rested time.Time
	// shedTo is the index up to which the store has asked for the log to be trimmed.
	shedTo atomic.Uint64
	// lingering is what the disk has been told of the pages that wait for a checkpoint which was put off.
	lingering int64
	// hurried says that the next tidy is to put nothing off.
	hurried atomic.Bool
	// mayBeBloated says that the file has been written since it was last seen not to be.
	mayBeBloated bool
	// failed says that the last checkpoint did, so that the next waits for the timer and not for a commit.
	failed atomic.Bool
}

// touch keeps the replica awake for another while.
func (r *Replica) touch() {
	r.used.Store(true)
	if r.awake.CompareAndSwap(false, true) {
		r.woke.Store(time.Now().UnixNano())
		r.tidyIn(restAfter)
	}
}

func (r *Replica) tidyIn(wait time.Duration) {
	r.restTimer.Cancel()
	r.restTimer.KickAt(time.Now().Add(wait))
}

// Lighten has the replica save its pages if it holds many, since a large write is about to need the memory.
func (r *Replica) Lighten() {
	if r.pages.Dirty() > checkpointBytes/3 {
		r.heavy.Store(true)
		r.upkeep.Kick()
	}
}

// AwaitSaving follows Lighten, for a writer that would otherwise fill the memory sooner than the disk takes it. A disk that
// fails is waited for only briefly.
func (r *Replica) AwaitSaving(ctx context.Context) {
	const most, look = checkpointBytes * 2 / 3, 5 * time.Millisecond
	for until := time.Now().Add(timing.Patience); r.pages.Dirty() > most && time.Now().Before(until) && task.Sleep(ctx, look); {
		r.Lighten()
	}
}

// Settle has the replica do now what it would once it had long been unused. It doesn't wait.
func (r *Replica) Settle() {
	if r.awake.Load() || r.State().Index != r.checkpointed.Load() {
		r.used.Store(false)
		r.hurried.Store(true)
		r.tidyIn(0)
	}
}

// Shed has an idle replica trim the entries for which the disk has no room. One in use goes by [Replica.pressed], since a
// peer may be just behind.
func (r *Replica) Shed(upTo uint64) {
	if r.awake.Load() {
		return
	}
	if before := r.shedTo.Swap(upTo); before != upTo { // or one that can't trim would ask itself again, for ever
		r.upkeep.Kick()
	}
}

func (r *Replica) checkpointDue() bool {
	dirty := int64(r.pages.Dirty())
	// One strand alone, as on a phone, is bounded by checkpointBytes.
	if dirty > crowdedBytes && r.Disk.Dirty() > max(min(cmp.Or(r.Memory/16, maxDirty), maxDirty), checkpointBytes) {
		return true
	}
	builtUp := max(dirty, int64(r.log.State().GetBytes())-int64(r.logKept.Load()))
	return r.heavy.Load() || builtUp > checkpointBytes || builtUp > pressedBytes && r.pressed() ||
		r.State().Index > r.checkpointed.Load()+checkpointEntries
}

// saveIfCrowded precedes each step. A few small entries can rewrite a whole strand sooner than the upkeep saves it, and a
// checkpoint needs room for all its pages beside their old versions. One step at a time, each can have the last one's room.
func (r *Replica) saveIfCrowded() {
	const least, mostOfAStep = maxStepPages * pages.Size / 4, (maxStepPages + maxLightPages) * pages.Size
	dirty := int64(r.pages.Dirty())
	if dirty < least || dirty < max(4*checkpointBytes, r.Memory/8) && r.Disk.Holds(dirty+mostOfAStep) {
		return
	}
	if r.failed.Load() || r.State().Diverged || r.Disk.Exhausted() || r.Disk.Failing() { // reads must go on
		return
	}
	r.Waiting()
	if _, err := r.pages.Checkpoint(); err == nil { // the upkeep reports any failure
		r.heavy.Store(true) // so that it trims the log
		r.secureHead()      // or readers' snapshot would keep the old versions
	}
}

func (r *Replica) tidy() {
	resting := !r.checkpointDue() && !r.used.Swap(false)
	r.setLingering(0)
	if wait := r.checkpointCanWait(); !r.hurried.Swap(false) && resting && wait > 0 {
		r.linger()
		r.tidyIn(wait)
		r.sleep()
		return
	}
	pressed := r.pressed()
	// On a full disk the log may be what has filled it, and retries would keep the replica from ever resting.
	if resting || r.checkpointDue() || r.Full() {
		err := r.checkpoint()
		r.mayBeBloated = true
		if r.failed.Store(err != nil); err != nil {
			r.Logger.Warn("checkpoint failed; the log keeps the commits", "error", err)
			resting = false
		}
	}
	if r.failed.Load() || r.DiskFull() {
		r.Unpin(r.checkpointed.Load()) // a slow copy can hold a second version of every page, and commits matter more
	}
	if pressed || r.DiskFull() {
		r.giveBack()
	} else if r.mayBeBloated = r.mayBeBloated && r.bloated(); r.mayBeBloated {
		r.pages.Shrink()
	}
	if !resting {
		r.lastUsed = time.Now()
		r.tidyIn(restAfter)
		return
	}
	r.rest()
	if _, pinned := r.KeepLog(r.State()); pinned < r.checkpointed.Load() {
		r.tidyIn(restAfter) // to trim the log once the transfer that holds it is over
		return
	}
	r.sleep()
}

// sleep has the next use set the timer.
func (r *Replica) sleep() {
	r.rested = time.Now()
	r.awake.Store(false)
	if r.used.Load() {
		r.touch()
	}
}

// giveBack frees the disk that the log and rewritten pages took, without which not even a deletion may commit.
// Only further commits would free it otherwise.
func (r *Replica) giveBack() {
	r.pages.Shrink()
	if err := r.log.Shrink(); err != nil {
		r.Logger.Debug("the trimmed log still takes disk", "error", err)
	}
}

// bloated reports whether the page file takes far more disk than rewriting the pages in use could need again soon.
func (r *Replica) bloated() bool { return r.pages.Allocated() > r.UsedBytes()*5/4+checkpointBytes }

// checkpointCanWait returns for how much longer an unused replica is likely to be written again.
func (r *Replica) checkpointCanWait() time.Duration {
	state, horizon := r.State(), recurEvery
	if stores, _ := r.KeepLog(state); stores && len(state.Council().GetDevices()) > 1 &&
		r.Disk.Lingering() < min(cmp.Or(r.Memory/8, maxLingering), maxLingering) && !r.pressed() {
		horizon = lingerFor
	}
	unsaved := state.Index - r.checkpointed.Load()
	recurs := time.Unix(0, r.woke.Load()).Sub(r.rested) < horizon
	if !recurs || unsaved == 0 || unsaved > fewEntries || r.pages.Dirty() > fewPages*pages.Size {
		return 0
	}
	return time.Until(r.lastUsed.Add(horizon))
}

func (r *Replica) setLingering(bytes int64) {
	r.Disk.AddLingering(bytes - r.lingering)
	r.lingering = bytes
}

// rest gives up the replica's SQLite connections, file and caches.
func (r *Replica) rest() {
	r.pages.Rest()
	r.log.Rest()
	r.standDown()
}

// linger is rest for a replica that is likely to be written again. It keeps the few pages that each transaction reads,
// and the entries that it has yet to decode, since fetching those again costs about as much as the write.
func (r *Replica) linger() {
	kept := r.pages.Linger() + r.log.Linger(int(r.postponed.Load()))
	r.setLingering(int64(r.pages.Dirty() + kept))
	r.standDown()
}

func (r *Replica) standDown() {
	r.Pool.Rest(r.Strand)
	r.setTransient(0, 0) // it would give back nothing, however pressed the others were
	r.forgetRecent()
}

func (r *Replica) checkpoint() error {
	defer r.heavy.Store(false)
	defer r.noteUnsaved()
	if state := r.State(); state.Damaged || state.Diverged {
		return nil
	} else if state.Index == r.checkpointed.Load() {
		if err := r.pages.ConfirmSaved(); err != nil {
			return err
		}
		return r.trimLog(state.Index)
	}
	if err := r.CatchUp(); err != nil {
		return err
	}
	used := r.UsedBytes()
	mark, err := r.pages.Checkpoint()
	if err != nil {
		return err
	}
	r.checkpointed.Store(mark.Index)
	r.savedBytes.Store(used)
	r.securing.Kick() // so that no older pages are kept for readers
	return r.trimLog(mark.Index)
}

// trimLog drops the entries up to a checkpoint that no peer is likely to need.
func (r *Replica) trimLog(checkpointed uint64) error {
	defer func() { r.logKept.Store(r.log.State().GetBytes()) }()
	if r.BeforeTrim != nil {
		if err := r.BeforeTrim(r.State()); err != nil {
			return err
		}
	}
	keep, pinned := r.KeepLog(r.State())
	if !keep {
		return r.log.Trim(checkpointed, 0)
	}
	head := r.pages.Head()
	defer head.Release()
	if r.log.State().GetBytes() > 2*maxLogBytes {
		pinned = checkpointed // no receiver may hold the log for ever
	}
	keepBytes := min(max(uint64(engine.UsedBytes(head))/2, minLogBytes), maxLogBytes)
	if r.DiskFull() {
		pinned, keepBytes = checkpointed, minLogBytes
	}
	if upTo := min(checkpointed, pinned, r.shedTo.Load()); upTo > r.log.State().GetBaseIndex() {
		if err := r.log.Trim(upTo, 0); err != nil {
			return err
		}
	}
	if err := r.log.Trim(min(checkpointed, pinned), keepBytes); err != nil || !r.pressed() {
		return err
	}
	return r.log.Trim(min(checkpointed-min(checkpointed, pressedEntries), pinned), r.log.State().GetBytes()/2)
}
