package sequencer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	mathrand "math/rand/v2"
	"syscall"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// The leader's limits for one transaction.
const (
	// MaxSchemaTime replaces [protocol.MaxTime] for one that changes the schema.
	MaxSchemaTime = 2 * time.Minute
	// MaxStrandPages bounds the database at 8 GiB.
	MaxStrandPages = 8 << 30 / pages.Size
	// MaxDirtyPages bounds the pages that it changes at 500 MiB. [pages.MaxDelta] bounds those changes once they are compressed.
	MaxDirtyPages = 500 << 20 / pages.Size

	// firstBudget is how long a program may hold up the strand before it has to prove, elsewhere, that it ends.
	firstBudget = 50 * time.Millisecond
)

// Budget holds those of the limits that the engine enforces.
var Budget = engine.Budget{Time: protocol.MaxTime, SchemaTime: MaxSchemaTime, MaxPages: MaxStrandPages, MaxDirtyPages: MaxDirtyPages}

// head is the end of the order: the committed state, the batches in flight, and the batch being built.
// It belongs to the sequencer's task, and lasts for the tenure.
type head struct {
	*Sequencer
	writer   *engine.Writer
	pages    *layers
	roster   *roster.Roster
	position uint64
	// openedAt is the position that this head began at, and signed says that the pages name its tenure.
	openedAt uint64
	signed   bool
	memory   *memory
	seeds    *mathrand.ChaCha8

	// storedUntil is the position at which each device has lost its storage, since the head was opened.
	storedUntil map[ids.Device]uint64
	// unswept says that the last sweep stopped before it had finished.
	unswept    bool
	stillness  stillness
	footprints footprints
	continuity continuity

	round   round
	open    *batch
	backlog int // jobs that were waiting when the last began
	lastCut time.Time
	// heavy is as for [inTurn], and slow says that the last job was.
	heavy, slow bool
	// idleAt is when the strand counts as idle, or zero if there has been work since that was set.
	idleAt time.Time
	// building are the jobs that have an index build.
	building []*job
	claims   []claim
	overhaul *overhaul
	clearing clearing
	parts    restoreParts
	proposer *loop.Task
	proposals
	// turnSpoiled is [contention.Rounds.Spoiled], for use without the lock.
	turnSpoiled time.Time
}

func openHead(s *Sequencer) (*head, error) {
	committed, err := s.Replica.Head()
	if err != nil {
		return nil, err
	}
	var seed [32]byte
	rand.Read(seed[:])
	h := &head{
		Sequencer: s, pages: &layers{base: committed, count: committed.Count()},
		roster: committed.Roster, position: committed.Position, openedAt: committed.Position, seeds: mathrand.NewChaCha8(seed),
		proposals:   proposals{sum: committed.Checksum},
		storedUntil: map[ids.Device]uint64{},
	}
	h.proposer = s.newTask(h.proposeCuts)
	if h.writer, err = s.Pool.NewWriter(h.pages); err != nil {
		committed.Release()
		return nil, err
	}
	if h.memory, err = openMemory(h.writer, s.Replica); err != nil {
		h.close()
		return nil, err
	}
	if !s.clock.isSet() { // or it has been running on since a probe asked for it
		s.clock.set(h.memory.clock)
	}
	return h, nil
}

// close must follow the end of the task and of the trials.
func (h *head) close() {
	h.proposer.Close()
	h.closeIndexBuilds(func(*job) bool { return true })
	if h.overhaul != nil {
		h.endOverhaul()
		h.workers.Wait()
	}
	h.parts.discard()
	h.writer.Close()
	h.pages.release()
}

// readPages gives the head a snapshot, unless it has one. It holds one only while it builds a batch.
//
// The Writer must see the same pages as when it last did. It does, since every entry that has been applied meanwhile is one
// of the batches that were then in flight. An entry of another leader has a later term.
func (h *head) readPages() error {
	if h.pages.isHeld() {
		return nil
	}
	flying := h.flights.list()
	// Taken after that list, the snapshot has whatever has left it.
	committed, err := h.Replica.Head()
	if err != nil {
		return err
	}
	// The pages of a batch that it has are the replica's, which may have recycled them while no snapshot was held.
	h.pages.base, h.pages.above = committed, h.flights.changesAfter(flying, committed.Index)
	switch {
	case committed.Term > h.Term, h.ctx.Err() != nil: // a later tenure of this voter may have the same term
		return context.Canceled
	case len(flying) == 0 && committed.Checksum != h.sum:
		return errors.New("the replica's pages are not those that the last batch left")
	}
	return nil
}

func (h *head) hasWaiting() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.queue.empty()
}

// runNext gives one waiting job its verdict, and reports whether there was one. An error is a fault of this machine.
func (h *head) runNext() (bool, error) {
	if h.open != nil && h.open.full(h.writer) {
		return false, nil
	}
	if raised, err := h.raiseLevel(); raised || err != nil {
		return raised, err
	}
	if leapt, err := h.leapAfterRise(); leapt || err != nil {
		return leapt, err
	}
	if checked, err := h.checkQuarantine(); checked || err != nil || !h.hasWaiting() || h.awaitsLinks() {
		return checked, err
	}
	if leapt, err := h.leap(); leapt || err != nil {
		return leapt, err
	}
	var j *job
	began, expired := time.Now(), false
	task.Locked(&h.mu, func() {
		if h.mustLeap() { // for a job that has only just come, and has kicked the task
			return
		}
		j = h.queue.next()
		expired = j != nil && j.chain == nil && j.expired(h.ClockMs())
		if j != nil && !expired {
			h.working, h.backlog, j.line.turnedAway = began, len(h.queue.queued), nil
		}
	})
	if j == nil {
		return false, nil
	}
	if expired {
		h.refuse(j.whyExpired(), j)
		return true, nil
	}
	if j.began.IsZero() {
		j.began = began
	}
	if j.tried != nil {
		h.takeTime()
	}
	if h.Cores.Work != nil {
		h.Cores.Work()
	}
	if err := h.openBatch(began); err != nil {
		return false, err
	}
	if j.chain != nil {
		return true, h.judgeInRound(j)
	}
	err := h.judge(j)
	task.Locked(&h.mu, func() {
		took := h.endWork()
		h.queue.charge(j, took)
		if !j.line.ofOutboxes { // whose wait is by design, and says nothing of the machine
			took = max(took, h.waitingClock(time.Now())-j.arrived)
		}
		h.Cores.speed.note(took)
	})
	return true, err
}

// openBatch starts a batch, unless one is open.
func (h *head) openBatch(began time.Time) error {
	if h.open != nil {
		return nil
	}
	if err := h.readPages(); err != nil {
		return err
	}
	earliest, latest := h.Now()
	now := h.clock.read(earliest, latest)
	h.clock.set(now)
	h.batching.Store(true)
	h.open, h.memory.latest = newBatch(began, h.memory.advanceClock(now)), latest
	h.open.latest = h.mayBeAsLateAs(h.open.now, latest)
	h.beginRecord()
	return h.lapseInvitations(latest)
}

// errNoVerdict says that a program is on trial, or has been refused.
var errNoVerdict = errors.New("the program has no verdict yet")

// judge gives a job its verdict, or refuses it. It fails only if the head can't be used any more. Devices send a
// transaction until it is answered, so if one could end the tenure it would end every other too.
func (h *head) judge(j *job) error {
	err := h.onRecord(j.from, j.tx.GetProgram(), func() error { return h.findVerdict(j) })
	if err == nil || j.committed || isDiskFault(err) {
		return err
	}
	if failure.IsShortage(err) {
		h.Short(err)
	} else {
		h.Logger.Warn("a transaction could not be judged, and was refused", "device", j.from, "error", err)
		err = failure.New(failure.Internal, "the leader could not judge the transaction: %v", err)
	}
	h.refuse(err, j)
	return nil
}

// isDiskFault reports whether another voter would do better at any job.
func isDiskFault(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	_, file := errors.AsType[*fs.PathError](err)
	return system || file || errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrClosed) || errors.Is(err, store.ErrSnapshotExpired)
}

// findVerdict finds the verdict that a transaction already has, or a new one.
func (h *head) findVerdict(j *job) error {
	if j.tx.GetOp() != nil && !j.tx.GetCancel() && roster.IsRedeem(j.tx.GetOp()) {
		if h.refuseIfShut(j) {
			return nil
		}
		// A stranger may leave no trace, and redeeming twice from one device does no harm.
		verdict, err := h.runOp(j)
		if errors.Is(err, errSweepFirst) {
			return h.sweepBeforeJoiner(j)
		} else if err == nil && verdict.GetFailure() == nil {
			err = h.sweepForJoiner(j)
		}
		return h.answer(j, verdict, err)
	}
	session, err := h.memory.load(sessionName{device: j.from, incarnation: j.submit.GetIncarnation()})
	if err != nil {
		return err
	}
	member, allowed, denial := h.roster.Authority(j.from)
	// Storage that is restored from such a copy must still get its seat, since the strand counts on it. No Op is ever queued.
	if device := h.roster.Devices.Get(j.from); denial == nil && j.submit.GetJoinedAt() < device.Since && (!device.Storage || j.tx.GetOp() == nil) {
		denial = protocol.ErrJoinedAgain
	}
	if session.share, err = h.memory.shareOf(member, allowed); err != nil {
		return err
	}
	j.maxPages = h.memory.maxPages(session.share)
	defer h.memory.charge(session.share, h.writer.Size())
	verdict, err := h.memory.recall(session, j, denial == nil)
	switch {
	case err != nil:
		return err
	case verdict != nil && denial != nil:
		verdict, err = h.recall(j, verdict, &ledger.Denial{Cause: denial}, member)
	case verdict != nil:
		verdict, err = h.recall(j, verdict, nil, member)
	case denial != nil:
		return h.deny(j, denial)
	case h.refuseIfShut(j):
		return nil
	case j.tx.GetQuestion() != nil:
		// Its device forgets it whatever the answer, so it leaves no trace.
		verdict, err = h.recall(j, nil, nil, member)
		h.open.uncertain = true
	default:
		var lacking error
		if lacking, err = h.lacksEarlierWrite(j); err != nil {
			return err
		}
		if reason := cmp.Or(lacking, h.stillness.refusal(j), session.admit(j), h.memory.roomForVerdict(session.share)); reason != nil {
			h.refuse(reason, j)
			return nil
		}
		verdict, err = h.runOnce(j, programs.Env{Device: j.from, Member: member, Caps: allowed})
		if errors.Is(err, errNoVerdict) {
			return nil
		}
		if err == nil && j.submit.GetOrdered() {
			err = h.memory.noteQueued(j, verdict.GetPosition(), session.share)
		}
		if err == nil {
			err = h.memory.record(session, j, verdict)
		}
	}
	return h.answer(j, verdict, err)
}

// answer hands a verdict on with its results, unless there was an error.
func (h *head) answer(j *job, verdict *wire.Verdict, err error) error {
	if err != nil {
		return err
	}
	h.markUndone(j, verdict)
	h.tellOfForgetting(j, verdict)
	if err := h.doubtIfAnothers(j, verdict); err != nil {
		return err
	}
	if j.submit.GetOrdered() && j.tx.GetCancel() {
		verdict.Results = nil
	} else if verdict.GetResultsLost() && !j.submit.GetOrdered() {
		if verdict.Results, err = h.findResults(j, verdict); isDiskFault(err) {
			return err
		}
		verdict.ResultsLost = verdict.GetResults() == nil && verdict.GetFailure() == nil // a rejection can do without
	}
	if verdict.GetResultsLost() && j.chain == nil && j.wantsResults() && h.SeekResults != nil {
		h.open.addLacking(j.from, j.label(verdict))
		return nil
	}
	h.hand(j, verdict)
	return nil
}

// hand puts a verdict with those that leave once the open batch has committed.
func (h *head) hand(j *job, verdict *wire.Verdict) {
	h.open.clock(j, verdict)
	if j.label(verdict); j.chain != nil {
		j.chain.add(j, verdict)
	} else {
		verdict.Contended = h.shouldLineUp(j, verdict)
		h.open.add(j.from, verdict)
	}
}

// label makes a verdict name the transaction, and returns it.
func (j *job) label(v *wire.Verdict) *wire.Verdict {
	v.Incarnation, v.Sequence, v.Cancel = j.submit.GetIncarnation(), j.tx.GetSequence(), j.tx.GetCancel()
	return v
}

func rejection(code failure.Code, message string) *wire.Verdict {
	return &wire.Verdict{Failure: &wire.Failure{Code: string(code), Message: message}}
}

// run runs a transaction that the ledger has found to be new.
func (h *head) run(j *job, env programs.Env) (*wire.Verdict, error) {
	if h.mayHaveExpired(j.tx) {
		h.giveRoomBack(j)
		h.refuse(errMayHaveExpired, j)
		return nil, errNoVerdict
	}
	if j.tx.GetOp() != nil {
		return h.runOp(j)
	}
	if engine.IsRestorePart(j.tx.GetProgram()) {
		return h.keepPart(j, env.Caps)
	}
	verdict, err := h.runProgram(j, env)
	if verdict.GetFailure() != nil {
		verdict.Position = cmp.Or(verdict.GetPosition(), h.position)
	}
	h.noteAttempt(j, verdict)
	return verdict, err
}

func (h *head) runProgram(j *job, env programs.Env) (*wire.Verdict, error) {
	env.Now, env.Position = h.open.now, h.position
	_, _ = h.seeds.Read(env.Seed[:]) // never fails
	if h.Oversized.holds(j) {
		return &wire.Verdict{Failure: wire.FailureOf(errOversized)}, nil
	}
	refusal, err := h.checkRestore(j)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(refusal, h.checkUndo(j)); err != nil {
		h.giveRoomBack(j)
		return h.conclude(engine.Outcome{Err: err})
	}
	if migration.Is(j.tx.GetProgram()) {
		permit, err := h.permitMigration(j.tx.GetProgram(), env.Caps)
		if err != nil {
			h.giveRoomBack(j)
			return h.conclude(engine.Outcome{Err: err})
		}
		j.permit, env.Caps = permit, permit.Caps
	}
	if err := h.sweep(j, sweepPages); err != nil {
		return nil, err
	}
	if h.yieldsToOverhaul(j) {
		return nil, errNoVerdict
	}
	if j.tried == nil && env.Caps.Has(caps.Admin) && engine.HasParts(j.tx.GetProgram()) {
		task.Locked(&h.mu, func() { h.leaveRound(j) })
		j.tried = &trial{outgrown: true}
	}
	if j.tried != nil {
		return h.runTried(j, env)
	}
	return h.runFirst(j, env)
}

// concludeProgram refuses a program for which this machine lacks the means. A verdict would be final, and ending the
// tenure would let any member that sorts much disturb all the others. A disk that fails does end it, so that another
// voter leads, unless there is none: the programs that need other pages can then still run.
func (h *head) concludeProgram(j *job, o engine.Outcome) (*wire.Verdict, error) {
	switch {
	case o.Fenced:
		h.turnAway(j)
		return nil, errNoVerdict
	case failure.IsShortage(o.Err):
		h.refuse(o.Err, j)
	case store.MayPass(o.Err) && len(council.Devices(h.Replica.State().Council())) == 1:
		h.refuse(failure.New(failure.Overloaded, "the strand's only storage device can't read its disk at present: %v", o.Err), j)
	default:
		j.committed = o.Wrote
		o = h.hideMigration(j, o)
		verdict, err := h.conclude(o)
		if err == nil && o.Err == nil {
			verdict.FailedPart = protocol.Brief(wire.FailureOf(programs.FirstFailure(o.Results)))
		}
		h.noteWakeUps(j, o.Notified)
		if err == nil && o.Undid != 0 {
			err = h.noteUndo(j, o.Undid)
		}
		if err == nil && o.Restored != nil {
			err = h.noteRestore(j, *o.Restored)
		}
		if err == nil && o.Wrote && j.permit != nil {
			err = h.noteMigration(*j.permit)
		}
		if err == nil && o.Wrote && j.isLarge(o.Results) {
			err = h.storeResults(o.Results, min(j.maxPages, h.Room.MaxPages()))
		}
		return verdict, err
	}
	h.Short(o.Err)
	return nil, errNoVerdict
}

func (h *head) runOp(j *job) (*wire.Verdict, error) {
	if h.lacksRoomToInvite(j) {
		return h.refuseForRoom(j)
	}
	earliest, latest := h.Now()
	if err := h.lapseInvitations(latest); err != nil {
		return nil, err
	}
	context := roster.Context{Strand: h.Strand, Actor: j.from, Now: h.open.now, Latest: latest, Position: h.position + 1, Seated: h.mayBeSeated, LevelOf: h.LevelOf}
	context.Earliest, context.Applied, context.History = earliest, h.Replica.State().Index, h.history()
	context.CanGoOnWith, context.JoinsWithoutCopy = h.CanGoOnWith, j.tx.GetRoomPages() == 0
	if h.SoleClock != nil {
		context.Sole, context.ActorsClock = h.SoleClock(), time.Unix(j.tx.GetClock(), 0)
	}
	muchToSweep, err := h.hasMuchToSweepFor(j)
	if err != nil {
		return nil, err
	}
	var done roster.Outcome
	err = h.writer.System(func(s programs.System) (err error) {
		done, err = h.roster.Apply(s, context, j.tx.GetOp())
		if err = cmp.Or(err, h.checkJoinersRoom(j, done)); err == nil && muchToSweep {
			return errSweepFirst
		}
		return err
	})
	if errors.Is(err, errSweepFirst) {
		return nil, err
	}
	if h.open.uncertain = true; err == nil {
		j.committed = true
		forgets := done.Roster.Forgettings.Horizon() != h.roster.Forgettings.Horizon()
		if h.changeRoster(done); forgets {
			if err := h.beginKeySweep(); err != nil {
				return nil, err
			}
		}
		if err := h.lapseInvitations(latest); err != nil { // which starts timing a new one
			return nil, err
		}
		if roster.IsTakeSeat(j.tx.GetOp()) {
			h.open.seats++
		}
	}
	return h.conclude(engine.Outcome{Wrote: !roster.IsClosing(j.tx.GetOp()), Results: done.Result, Err: err})
}

// lapseInvitations is a step of its own, since an Op that is refused is undone.
func (h *head) lapseInvitations(latest time.Time) error {
	lapsed := h.countdown.Lapsed(h.roster, h.open.now, latest)
	if len(lapsed) == 0 {
		return nil
	}
	return h.writer.System(func(s programs.System) error {
		done, err := h.roster.Lapse(s, lapsed)
		if err == nil {
			h.changeRoster(done)
		}
		return err
	})
}

func (h *head) changeRoster(done roster.Outcome) {
	b := h.open
	for _, d := range h.roster.Active(func(d roster.Device) bool { return d.Storage && !done.Roster.Devices.Get(d.ID).Storage }) {
		h.storedUntil[d.ID] = h.position + 1
	}
	h.roster, b.rosterIDs, b.rosterNarrowed = done.Roster, append(b.rosterIDs, done.Touched...), b.rosterNarrowed || !done.OnlyAdds
	b.rosterChanged = b.rosterNarrowed || len(b.rosterIDs) > 0
}

// mayBeSeated errs towards yes: a device may be given a seat until the loss of its storage has been applied.
func (h *head) mayBeSeated(d ids.Device) bool {
	state := h.Replica.State()
	return state.Position < h.storedUntil[d] || state.Roster.Devices.Get(d).Storage || h.Seated(d)
}

// isVerdict tells a transaction's own failure from a fault of this machine.
func isVerdict(err error) bool {
	e, ok := errors.AsType[*failure.Error](err)
	return ok && e.Code != failure.Internal
}

func (h *head) conclude(o engine.Outcome) (*wire.Verdict, error) {
	if o.Err != nil {
		if !isVerdict(o.Err) {
			return nil, o.Err
		}
		return &wire.Verdict{Failure: wire.FailureOf(o.Err), Results: o.Results}, nil
	}
	if !o.Wrote { // a repeat finds results by their position, and this one is another's commit
		return &wire.Verdict{Position: h.position}, nil
	}
	h.position++
	h.open.commits++
	h.open.keepResults(h.position, o.Results)
	h.memory.remember(h.position, o.Results)
	return &wire.Verdict{Position: h.position, Results: o.Results}, nil
}
