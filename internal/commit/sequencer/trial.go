package sequencer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// A program that is slow or large goes on trial: it runs beside the sequencer, on the committed state, while only its
// own member waits. One that fails there never takes a place in the order. One that succeeds runs again in its place.

const (
	// A write's bytes go in its own log entry up to inlineShared, or up to inlineAlone if no other device has written
	// within sharedFor. Someone may still come to wait behind it, also from another strand, so it is inlineFast only
	// for fastFor after a staged write has shown that the way to the voters carries that in a moment.
	inlineShared, inlineAlone, inlineFast = 64 << 10, 256 << 10, 4 << 20
	sharedFor, fastFor                    = 10 * time.Second, time.Minute
	// firstPages is how many pages a program may change without a trial, if most of them cost only a few bytes.
	firstPages = 256
)

var errOversized = failure.New(failure.TooLarge, "the transaction's changes take over %d MiB even when compressed; split it", pages.MaxDelta>>20)

// trial is what running a program beside the sequencer has found.
type trial struct {
	// failure is the program's verdict. It changes nothing, so it may rest on any state since the program's turn came.
	failure  error
	position uint64 // of that state
	results  []byte // that came with it
	// shortage is set instead if this machine lacked the means to run it.
	shortage error
	// memory is what it may hold, and memoryTaken says that other work left it too little.
	memory      *ration.Claim
	memoryTaken bool
	// memoryPages is what a leader needs for it.
	memoryPages uint32
	// noRoom says that the voters have none for it, or for its records, and noKeptResults that its key must do without results.
	noRoom, noKeptResults bool
	// tooWide says that they have none for the pages that it changes.
	tooWide bool
	// outgrown says that it is too large for memory or for one entry, and may be an overhaul.
	outgrown bool
	// bulky says that it is too large to go in its own entry unnoticed, and can't be staged.
	bulky bool
	// adds is how many more pages it leaves in use.
	adds uint32
	// want is the room that the voters were asked to keep for it.
	want quota.Want
	// held is what its device was allowed when its turn came.
	held caps.Set
	// seed gives the second run the same random bytes, which may have been staged.
	seed  [32]byte
	stage *stage
	// indexes, unless nil, keeps what the trial has built, on the snapshot that it ran on.
	indexes  *engine.IndexBuild
	snapshot *store.Snapshot
	// slowErasures has the second run merge a search index at once, if the trial came to that.
	slowErasures engine.SlowErasures
}

// note takes what has kept a run from committing.
func (t *trial) note(o engine.Outcome) {
	switch {
	case o.OutOfMemory:
		t.memoryTaken = true
	case failure.IsShortage(o.Err):
		t.shortage = o.Err
	case isVerdict(o.Err):
		t.failure, t.results = o.Err, o.Results
	}
}

// mayNowBeAllowed reports whether a trial was refused on capabilities that have changed in the state on which it ran.
func (t *trial) mayNowBeAllowed(refusal error, r *roster.Roster, from ids.Device) bool {
	_, held, _ := r.Authority(from) // a removed device has none
	return errors.Is(refusal, failure.Forbidden) && held != t.held
}

// company knows whether more than one device is writing, and whether the way to the voters is fast.
type company struct {
	last                   ids.Device
	lastAt, others, fastAt time.Time
}

// inline notes a device's write, and returns how many bytes of it may go in its own log entry.
func (c *company) inline(from ids.Device, now time.Time) int {
	if from != c.last {
		c.last, c.others = from, c.lastAt
	}
	if c.lastAt = now; now.Sub(c.others) < sharedFor {
		return inlineShared
	}
	if now.Sub(c.fastAt) < fastFor {
		return inlineFast
	}
	return inlineAlone
}

// runFirst runs a program in its place, unless it proves slow, large or short of room. Then it goes on trial.
func (h *head) runFirst(j *job, env programs.Env) (*wire.Verdict, error) {
	if h.yieldsToRestore(j) {
		return nil, errNoVerdict
	}
	inline := h.company.inline(j.from, h.open.opened)
	dirtyPages := max(firstPages, inline/pages.Size)
	if j.size() <= inline && j.fullness != brimful && h.disksHold(h.inUse()+uint32(dirtyPages)) {
		budget := j.budget()
		budget.Elapsed, budget.MaxDirtyPages, budget.MaxNewBytes = firstBudget, dirtyPages, inline
		unasked := min(h.Unasked.MaxPages(), MaxStrandPages)
		budget.MaxPages = min(budget.MaxPages, h.roomFor(env.Caps), h.ownRoom(), unasked)
		storable := min(int64(inline), (int64(unasked)-int64(h.writer.Size()))*pages.Size) // as large results are
		if budget.MaxResult = int(max(storable, maxKeptResults)); j.fullness == tight {
			budget.MaxResult = smallResults
		}
		if outcome := h.writer.Run(env, j.program(), budget); !outcome.OutOfTime && !outcome.OutOfPages && !outcome.OutOfResults {
			return h.concludeProgram(j, outcome)
		}
	}
	j.tried = &trial{seed: env.Seed}
	_, j.tried.held, _ = h.roster.Authority(j.from) // it has just been admitted
	if err := h.beginIndexBuild(j); err != nil {
		return nil, err
	}
	h.claimMemory(j, env.Member)
	h.holdDuring(j, func() {
		// The program may depend on its member's earlier ones, which are still in flight.
		if h.Replica.Advanced().Until(h.ctx, func() bool { return h.Replica.State().Position >= env.Position }) == nil {
			h.tryWithMemory(j, func(ctx context.Context) bool { return h.try(ctx, j, env, inline) })
		}
	})
	return nil, errNoVerdict
}

// holdDuring puts a job back at the front of its member's line, which then waits for work done beside the sequencer.
func (s *Sequencer) holdDuring(j *job, work func()) {
	task.Locked(&s.mu, func() {
		s.leaveRound(j)
		s.queue.hold(j)
	})
	s.beside(func() {
		work()
		s.mu.Lock()
		defer s.mu.Unlock()
		j.line.paused, j.line.resumed = false, s.waitingClock(time.Now())
		s.releasedAt = time.Now()
		s.task.Kick()
	})
}

// try fills in j.tried, unless ctx interrupts the program. What it can't find out is left to the second run.
func (s *Sequencer) try(ctx context.Context, j *job, env programs.Env, inline int) (finished bool) {
	committed, err := s.Replica.Head()
	if err != nil {
		return true
	}
	defer committed.Release()
	result := j.tried
	env.Position, result.position = committed.Position, committed.Position
	env.Now = task.Later(env.Now, s.Time()) // or rows that were committed during the wait would be from its future
	mayOverhaul := engine.MayOverhaul(committed, env, j.program())
	changes, outcome := s.preview(ctx, committed.Base(), env, j, mayOverhaul)
	if outcome.Err != nil && ctx.Err() != nil {
		return false
	}
	if result.outgrown = mayOverhaul && outcome.OutOfDirtyPages; result.outgrown {
		return true
	}
	if result.note(outcome); result.memoryTaken {
		return true
	}
	if result.mayNowBeAllowed(outcome.Err, committed.Roster, j.from) {
		result.failure, result.results = nil, nil
	}
	if !outcome.Wrote {
		changes = pages.Changes{Count: committed.Count()}
	}
	if result.noRoom = s.lacksRoom(j, env.Caps, committed, changes, outcome.Results); !outcome.Wrote {
		return true
	}
	written, filled, used := len(changes.Pages), filledPages(changes), engine.UsedBytes(pages.Overlay{Base: committed, Changes: changes})
	result.keepIndexes(committed, changes)
	record := recordBytes(committed, changes)
	blocks, err := pages.Blocks(committed, changes) // which empties them
	if errors.Is(err, pages.ErrTooLarge) || record+totalBytes(blocks) > pages.MaxDelta {
		result.failure, result.noRoom, result.outgrown = errOversized, false, mayOverhaul
		return true
	}
	if result.tooWide = !result.noRoom && s.tooWide(result, filled, record+totalBytes(blocks)); result.tooWide {
		return true
	}
	if j.isLarge(outcome.Results) && !result.noRoom {
		// They are kept only if there is room, which the voters may not have been asked about.
		s.Disks.Refresh(s.ctx, quota.Want{Used: uint32((used + int64(len(outcome.Results))) / pages.Size)})
		written += len(outcome.Results) / pages.Size
		for part := range slices.Chunk(outcome.Results, resultRowBytes) {
			blocks = append(blocks, pages.Compress(nil, part))
		}
	}
	// A record would hold the staged bytes all over again, as it takes their deletion back.
	if entry := record + totalBytes(blocks); committed.Roster.Changelog.Keep != 0 {
		if result.bulky = entry > max(inline, inlineAlone); entry > pages.MaxDelta { // with its results
			result.failure = errOversized
		}
	} else if entry > inline {
		// The write's batch changes the staged pages too, and both together must fit in one delta.
		result.stage = &stage{job: j, blocks: blocks, bytes: totalBytes(blocks), maxFrames: max(MaxDirtyPages-written, 0), pacer: pacer{size: firstChunk}}
		rand.Read(result.stage.key[:])
	}
	return true
}

func totalBytes(blocks [][]byte) (n int) {
	for _, block := range blocks {
		n += len(block)
	}
	return n
}

// diskTaken reports whether other writes, of any strand, have taken the disk that a program had at its trial.
func (h *head) diskTaken(t *trial) bool {
	left := t.adds
	if t.stage != nil {
		left -= min(uint32(t.stage.frames), left)
	}
	return t.adds > 0 && h.inUse()+left > h.Disks.MaxPages()
}

// runTried takes a program that has been on trial a step towards its verdict.
func (h *head) runTried(j *job, env programs.Env) (*wire.Verdict, error) {
	switch tried := j.tried; {
	case h.yieldsToRestore(j):
		return nil, errNoVerdict
	case tried.outgrown:
		return h.runOverhaul(j, env)
	case tried.memoryTaken: // which passes, so the lead stays
		h.refuse(ration.ErrBusy, j)
		return nil, errNoVerdict
	case tried.noRoom:
		return h.refuseForRoom(j)
	case tried.tooWide:
		h.giveRoomBack(j)
		h.refuse(errTooWide, j)
		return nil, errNoVerdict
	case tried.failure != nil:
		h.giveRoomBack(j)
		o := h.hideMigration(j, engine.Outcome{Err: tried.failure, Results: tried.results})
		return &wire.Verdict{Failure: wire.FailureOf(o.Err), Position: tried.position, Results: o.Results}, nil
	case h.blocksForGood(j, tried.shortage):
		h.giveRoomBack(j)
		return &wire.Verdict{Failure: wire.FailureOf(errNobodyCanLead)}, nil
	case tried.shortage != nil:
		return h.concludeProgram(j, engine.Outcome{Err: tried.shortage})
	}
	if ready, err := h.catchUpIndexes(j); !ready {
		return nil, cmp.Or(err, errNoVerdict)
	}
	budget, room := j.budget(), h.roomFor(env.Caps)
	cramped := room < budget.MaxPages
	budget.MaxPages = min(budget.MaxPages, room)
	var parcel func() (*pages.Parcel, error)
	diskTaken := h.diskTaken(j.tried)
	if st := j.tried.stage; st != nil {
		if !h.stages.admits(st) {
			h.giveRoomBack(j)
			h.refuse(errMuchStaged, j)
			return nil, errNoVerdict
		}
		// Only a commit can free a chunk, so none may take the disk that the voters need for one.
		if chunk := uint32(st.size / pages.Size); !diskTaken && h.writer.Size()+chunk < budget.MaxPages && h.disksHold(h.inUse()+chunk) {
			if staged, err := h.stageChunk(st); staged || err != nil {
				return nil, cmp.Or(err, errNoVerdict)
			}
		}
		if err := h.unstage(st); err != nil {
			return nil, err
		}
		if parcel = h.parcelOf(st); st.size == maxChunk {
			h.company.fastAt = time.Now()
		}
	}
	if diskTaken {
		return h.refuseForRoom(j)
	}
	env.Seed, h.open.lastTried = j.tried.seed, new(j.id())
	outcome := h.writer.Run(env, j.program(), budget)
	if outcome.Wrote {
		h.open.parcel, h.open.bulky = parcel, j.tried.bulky
	}
	if outcome.OutOfPages && cramped {
		return h.refuseForRoom(j)
	}
	if !outcome.Wrote {
		h.giveRoomBack(j)
	}
	return h.concludeProgram(j, outcome)
}
