package sequencer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A change of schema that outgrows its trial commits as an [engine.Overhaul]. Its job comes back to the head for each step,
// and so is judged again each time: a cancellation, a removal or a loss of rights ends it like any other.

const (
	// overhaulFrom is how many pages it may change in memory, unless [Options.OverhaulFrom] says otherwise.
	overhaulFrom = 32 << 20 / pages.Size
	// The last of maxRuns closes every table.
	maxRuns = 4
	// It has [MaxSchemaTime] again for each pagesPerTime that the strand has in use.
	pagesPerTime = 256 << 20 / pages.Size
	// Its entries also tell the voters that it goes on, which spares a busy leader their challenges.
	reportEvery = 400 * time.Millisecond
	// A write that it turns away waits if the overhaul is younger than overhaulWait, since most are short.
	overhaulWait = 10 * time.Second
)

var errRestless = failure.New(failure.Overloaded, "the migration was not run, because the members or devices that it reads kept changing: try again")

// overhaul is the one that is under way. It belongs to the head.
type overhaul struct {
	*engine.Overhaul
	job   *job
	began time.Time
	ended chan struct{}
	runs  int
	// allowed is what the present run may do. ran is closed once that is over, and has filled in the job's trial and outcome.
	allowed caps.Set
	stop    context.CancelFunc
	ran     chan struct{}
	outcome engine.Outcome
	result  trial
	stride  stride
}

// Overhauling reports whether one is under way, and has yet to commit.
func (s *Sequencer) Overhauling() bool { return s.overhauling.Load() }

// runOverhaul takes a job that has outgrown its trial a step towards its verdict.
func (h *head) runOverhaul(j *job, env programs.Env) (*wire.Verdict, error) {
	if h.overhaul == nil || h.overhaul.job != j { // it needs nothing of its trial
		h.closeIndexBuilds(func(other *job) bool { return other == j })
		j.tried.memory.Release()
		j.setAside()
	}
	if h.overhaul == nil && h.writer.Progress().Parked == 0 && h.memory.scrub.resting() {
		h.overhaul = &overhaul{Overhaul: h.writer.BeginOverhaul(h.Temp), job: j, began: time.Now(), ended: make(chan struct{})}
		h.overhauling.Store(true)
		h.Logger.Info("a large migration has begun", "device", j.from)
		return h.beginRun(j, env)
	}
	o := h.overhaul
	if o == nil || o.job != j { // the last one's pages are being cleared, or it is still under way
		h.holdUntil(j, nil, reportEvery/2)
		return nil, errNoVerdict
	}
	select {
	case <-o.ran:
	default:
		if o.Broken() {
			o.stop()
		}
		if err := o.Report(); err != nil {
			return nil, err
		}
		h.holdUntil(j, o.ran, reportEvery)
		return nil, errNoVerdict
	}
	switch {
	case o.Broken() || o.allowed != env.Caps || errors.Is(o.outcome.Err, store.ErrSnapshotExpired):
		return h.beginRun(j, env)
	case o.result.failure != nil || o.result.shortage != nil || o.result.memoryTaken || o.result.noRoom:
		*j.tried = o.result
		h.endOverhaul()
		return h.runTried(j, env)
	case !o.outcome.Wrote:
	case o.Left() == 0:
		if err := o.Switch(); err != nil && o.Broken() {
			return h.beginRun(j, env)
		} else if err != nil {
			return nil, err
		}
		j.committed, h.open.paced = true, true
		h.endOverhaul()
		if err := o.Redate(h.position + 1); err != nil {
			return nil, err
		}
		return h.concludeProgram(j, o.outcome)
	case o.Needs() > 0 && h.hasLostRoom(j, env.Caps):
		j.tried.want = o.result.want
		return h.refuseForRoom(j)
	default:
		sources, err := o.Copy(o.stride.next())
		if err != nil {
			return nil, err
		}
		h.open.sources = sources
		h.holdDuring(j, h.pace(&o.stride))
		return nil, errNoVerdict
	}
	h.endOverhaul()
	return h.concludeProgram(j, o.outcome)
}

// beginRun runs the program beside the sequencer, on the state after the open batch.
func (h *head) beginRun(j *job, env programs.Env) (*wire.Verdict, error) {
	o := h.overhaul
	invariant.Check(o.ran == nil || task.IsClosed(o.ran), "an overhaul's runs never overlap")
	if o.runs++; o.runs > maxRuns {
		h.endOverhaul()
		h.giveRoomBack(j)
		h.refuse(errRestless, j)
		return nil, errNoVerdict
	}
	o.Ready(o.runs > 2 || errors.Is(o.outcome.Err, store.ErrSnapshotExpired) || programs.IsRestore(j.program()))
	h.claimMemory(j, env.Member)
	budget, landed := j.budget(), h.open.whenLanded()
	budget.Claim, budget.SchemaTime = j.tried.memory, h.overhaulTime()
	budget.Parts, _ = h.parts.folder(h.Temp, false) // which then can't fail
	ctx, stop := context.WithCancel(h.ctx)
	o.allowed, o.stop, o.ran, o.result = env.Caps, stop, make(chan struct{}), trial{}
	program := j.program()
	h.beside(func() {
		defer close(o.ran)
		defer stop()
		defer budget.Claim.Release()
		select {
		case <-landed:
			h.runBeside(ctx, o, env, program, budget)
			h.askForRoom(o, env.Caps, budget.MaxPages)
		case <-ctx.Done():
			o.outcome = engine.Outcome{Err: ctx.Err()}
		}
	})
	h.holdUntil(j, o.ran, reportEvery)
	return nil, errNoVerdict
}

// overhaulTime bounds a run, by the size of the strand and of the parts that a restore has sent.
func (h *head) overhaulTime() time.Duration {
	return MaxSchemaTime * time.Duration(1+(h.inUse()+h.parts.pages.Load())/pagesPerTime)
}

func (s *Sequencer) runBeside(ctx context.Context, o *overhaul, env programs.Env, program []byte, budget engine.Budget) {
	committed, err := s.Replica.Head()
	if o.outcome = (engine.Outcome{Err: err}); err != nil {
		return
	}
	defer committed.Release()
	env.Position, o.result.position = committed.Position, committed.Position
	o.outcome = o.Run(ctx, committed, env, program, budget)
	o.result.note(o.outcome)
}

// askForRoom precedes the first page. The old pages and the new must fit side by side.
func (s *Sequencer) askForRoom(o *overhaul, allowed caps.Set, most uint32) {
	if !o.outcome.Wrote || o.Needs() == 0 {
		return
	}
	size, used := s.Replica.Pages().Count(), uint32(s.Replica.UsedBytes()/pages.Size)+o.Needs()
	o.result.want = quota.Want{Used: used}
	if used > size {
		o.result.want.Pages = used
	}
	s.Room.Refresh(s.ctx, o.result.want)
	switch {
	case used > size && used > most:
		o.result.failure = failure.New(failure.TooLarge, "the migration needs room for its %s of new pages beside the old, which would pass the strand's size limit, "+
			"which for this member is %s: delete something first", megabytes(o.Needs()), megabytes(most))
	case used > size && used > s.roomFor(allowed):
		o.result.noRoom = true
	case used > size && used > s.ownRoom():
		s.Room.MakeWay(s.ctx, 0)
		o.result.noRoom = true
	default:
		o.result.noRoom = s.lacksDisk(&o.result, true)
	}
}

// hasLostRoom reports whether other writes, of this strand or another, have taken what [Sequencer.askForRoom] found.
func (h *head) hasLostRoom(j *job, allowed caps.Set) bool {
	most := min(j.maxPages, h.roomFor(allowed), h.ownRoom())
	return !h.disksHold(h.inUse()+maxStride) || h.inUse()+h.overhaul.Needs() > max(h.writer.Size(), most)
}

func megabytes(count uint32) string { return fmt.Sprintf("%.0f MB", float64(count)*pages.Size/1e6) }

// endOverhaul leaves whatever is parked to [head.clearParked].
func (h *head) endOverhaul() {
	o := h.overhaul
	h.overhaul = nil
	h.overhauling.Store(false)
	o.End()
	o.stop()
	close(o.ended)
	h.beside(func() {
		<-o.ran
		if err := o.Close(); err != nil {
			h.Logger.Warn("a migration's temporary file could not be deleted", "error", err)
		}
	})
}

func (h *head) endOverhaulIfGone() {
	if h.overhaul != nil && h.isGone(h.overhaul.job) {
		h.endOverhaul()
		h.task.Kick()
	}
}

// setAside gives a job that may take minutes a line of its own, so that its member can go on. Queued writes keep their order.
func (j *job) setAside() {
	if !j.submit.GetOrdered() && !j.line.aside {
		j.line = &line{aside: true, spent: j.line.spent}
	}
}

// holdUntil holds a job for a time, or until a channel is closed.
func (s *Sequencer) holdUntil(j *job, closed <-chan struct{}, longest time.Duration) {
	s.holdDuring(j, func() {
		select {
		case <-closed:
		case <-time.After(longest):
		case <-s.ctx.Done():
		}
	})
}

// yieldsToOverhaul has another member's copy of a migration wait for the verdict, as it would behind a small one.
func (h *head) yieldsToOverhaul(j *job) bool {
	if h.overhaul == nil || h.overhaul.job == j || j.permit == nil {
		return false
	}
	task.Locked(&h.mu, func() { h.leaveRound(j) })
	j.setAside()
	h.holdUntil(j, h.overhaul.ended, reportEvery)
	return true
}

// turnAway follows a write that the overhaul has kept from committing.
func (h *head) turnAway(j *job) {
	o, detail := h.overhaul, ""
	if closed := o.Closed(); !h.roster.IsConfined(j.from) {
		if detail = fmt.Sprintf(" (%s)", h.writer.Progress()); len(closed) > 0 {
			detail = fmt.Sprintf(" (%s, and uses %s)", h.writer.Progress(), failure.Shorten(strings.Join(closed, ", "), 200))
		}
	}
	reason := &failure.Error{
		Code: failure.Overloaded, RetryAfter: time.Second,
		Message: "a large migration or restore is under way" + detail + ". This transaction had to wait for it, and was not run",
	}
	wait := time.Until(o.began.Add(overhaulWait))
	if deadline := j.submit.GetDeadlineMs(); deadline != 0 { // its caller is to hear the reason
		wait = min(wait, time.Duration(deadline-h.ClockMs())*time.Millisecond-4*sweepEvery)
	}
	if wait <= sweepEvery || j.tried != nil {
		h.giveRoomBack(j)
		h.refuse(reason, j)
		return
	}
	task.Locked(&h.mu, func() {
		h.leaveRound(j)
		j.line.turnedAway = reason
	})
	h.holdUntil(j, o.ended, wait)
}

// clearing is the blanking of parked pages, a step at a time.
type clearing struct {
	stride   stride
	inFlight atomic.Bool
}

func (h *head) hasParked() bool {
	return h.overhaul == nil && h.writer.Progress() != (engine.Progress{})
}

func (h *head) mayClearParked() bool { return h.hasParked() && !h.clearing.inFlight.Load() }

// clearParked takes a step, unless the last has yet to commit.
func (h *head) clearParked() error {
	if !h.mayClearParked() {
		return nil
	}
	c := &h.clearing
	most, awaitLanding := c.stride.next(), h.pace(&c.stride)
	c.inFlight.Store(true)
	h.beside(func() {
		awaitLanding()
		c.inFlight.Store(false)
		h.task.Kick()
	})
	return h.writer.ClearParked(most)
}
