package loop

import (
	"container/heap"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Task is a function that its loop runs after each kick, never concurrently with itself. Other tasks may run beside it.
// Its methods may be called from any goroutine, and only Close blocks.
type Task struct {
	loop  *Loop
	queue *queue
	run   func()
	owner *Owner
	class Class
	// granted is set in place of run for a [Loop.Turn], and closed when that has come.
	granted chan struct{}

	// The rest is guarded by the loop's lock. The task is in its queue exactly if it is kicked and has no runner.
	kicked          atomic.Bool // may be read without it
	closed          bool
	runner          *runner
	next            *Task
	kickedAt, began time.Duration
	// due is never, unless the task is in the loop's heap of timers, under ticket.
	due    time.Duration
	ticket int
}

// Owner is what the tasks of one strand have in common.
type Owner struct {
	// Strand is zero for the node's own tasks.
	Strand ids.Strand
	// Panicked is as in [task.Report].
	Panicked func(error)
	// Frozen keeps the tasks from running.
	Frozen atomic.Bool
}

// NewTask returns a task that has not been kicked.
func (l *Loop) NewTask(run func()) *Task { return l.NewTaskOf(&l.owner, run) }

// NewTaskOf is NewTask for a task that works for one strand.
func (l *Loop) NewTaskOf(owner *Owner, run func()) *Task {
	return &Task{loop: l, queue: &l.classes[Consensus].queue, run: run, owner: owner, due: never}
}

// In gives a new task another class than [Consensus], and returns it.
func (t *Task) In(c Class) *Task {
	t.class, t.queue = c, &t.loop.classes[c].queue
	return t
}

// NewFlush returns a task that runs at the end of a turn, for work that is cheaper done once for all the other tasks.
func (l *Loop) NewFlush(run func()) *Task {
	return &Task{loop: l, queue: &l.flushes, run: run, owner: &l.owner, due: never}
}

// NewLastFlush is NewFlush for a task that other flushes leave work for.
func (l *Loop) NewLastFlush(run func()) *Task {
	return &Task{loop: l, queue: &l.lastFlushes, run: run, owner: &l.owner, due: never}
}

// Kick asks for a run. Kicks that come before it has begun share it. A task that has more to do kicks itself and returns,
// which gives the others their turn.
func (t *Task) Kick() {
	// Most kicks of a busy node are repeats. Those need the lock only now and then, to look for steps that are stuck.
	l, now := t.loop, t.loop.now()
	if t.kicked.Load() && now-time.Duration(l.staffedAt.Load()) < patience/4 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	t.kick(now)
	l.staff(now)
}

func (t *Task) kick(now time.Duration) {
	if t.kicked.Load() || t.closed {
		return
	}
	t.kicked.Store(true)
	if t.runner == nil {
		t.queue.push(t, now)
	}
}

// KickAt asks for a kick no later than a time. A task has one such time, so the earliest stands until it has come.
// The time must have its monotonic reading, or it would be off by all that the machine has slept.
func (t *Task) KickAt(at time.Time) {
	l := t.loop
	due := at.Sub(l.born)
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.closed || due >= t.due {
		return
	}
	t.cancel()
	l.timed.add(t, due)
	l.fireBy(due)
}

// Cancel withdraws KickAt.
func (t *Task) Cancel() {
	t.loop.mu.Lock()
	defer t.loop.mu.Unlock()
	t.cancel()
}

func (t *Task) cancel() {
	if t.due != never {
		heap.Remove(&t.loop.timed, t.loop.timed.places[t.ticket])
	}
}

// Detach lets the loop go on without the run that is in progress, if there is one, so that this may wait or take long.
func (t *Task) Detach() {
	l := t.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.runner != nil && (l.letGo(t) || t.runner.attached) {
		l.detach(t.runner)
		l.staff(l.now())
	}
}

// Detach is [Task.Detach] for whichever of a strand's tasks are running. It suits code that doesn't know who has called it.
func (l *Loop) Detach(strand ids.Strand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.detachIf(func(r *runner) bool { return r.task.owner.Strand == strand }) {
		l.staff(l.now())
	}
}

// Close waits for the run in progress, and for one that Kick has asked for. There are no more after it returns.
// The task itself must not call it.
func (t *Task) Close() {
	l := t.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	t.closed = true
	t.cancel()
	if urgent := &l.classes[Consensus].queue; t.class != Consensus { // anything may be waiting for the caller
		if now := l.now(); t.kicked.Load() && t.runner == nil {
			t.queue.remove(t)
			t.class = Consensus
			urgent.push(t, now)
			l.staff(now)
		}
		t.queue = urgent
	}
	for t.kicked.Load() || t.runner != nil {
		l.ended.Wait()
	}
}
