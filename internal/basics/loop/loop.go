// Package loop runs the short steps of a node's many strands one after another, on as few goroutines as keep up with them.
//
// A turn runs every [Task] that has been kicked, and then the flushes, which send and sync what those have left for them.
// So the strands of one turn share packets and a sync, and no step wakes another core.
//
// The loop is also the node's budget of processor time: see [Class].
//
// One strand must not stall the others. A step that is about to wait says so with [Task.Detach], and keeps its goroutine
// while the turn goes on in another. A step that takes long without saying so is detached all the same.
package loop

import (
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/observe"
	"github.com/strandline/strandline/internal/basics/task"
)

const (
	// A step is detached once it has held the loop for patience. That is noticed at the next kick, or else within watchEvery.
	// Looking more often would wake a quiet node for nothing.
	patience, watchEvery = 2 * time.Millisecond, 20 * time.Millisecond
	// The loop takes another core, if there is one, when a task has waited for behind.
	behind = 500 * time.Microsecond
	// longestTurn is how long a flush waits for the other tasks to run out.
	longestTurn = 2 * time.Millisecond
	// parkedFor is how long a goroutine outlives its last step. A busy host's cores and detached steps take about maxParked,
	// and a new one would have to grow its stack to SQLite's depth.
	parkedFor, maxParked = time.Second, 8

	never = time.Duration(math.MaxInt64)
)

// Loop is safe for concurrent use. An idle one has no goroutine, and no timer unless a task is due.
type Loop struct {
	// born is what all the durations below are counted from.
	born  time.Time
	owner Owner
	// staffedAt is when a kick or a timer last looked at the runners.
	staffedAt atomic.Int64
	beating   beating

	mu sync.Mutex
	// While any task may begin, runners is not empty.
	budget
	flushes, lastFlushes queue
	// runners are the goroutines that work through the queues. One that has been detached is not among them.
	runners []*runner
	// oldestStep is no later than any of them began its present step. It spares a kick the look at each, and there may be thousands.
	oldestStep time.Duration
	// jammedSince is when the first step began that was found stuck since a detached one last ended, or never.
	jammedSince time.Duration
	// parked are idle goroutines, kept for their stacks. The last to have run comes last.
	parked []*runner
	closed bool
	// ended is broadcast when a closed task has run for the last time.
	ended sync.Cond
	timers
}

// runner is one of the loop's goroutines.
type runner struct {
	// task is the one that it has been running since began, or nil.
	task     *Task
	began    time.Duration
	attached bool
	// returned says that it only waits for the lock. Another runner in its place would lengthen that line.
	returned atomic.Bool
	// wake is closed to end a parked runner.
	wake chan struct{}
}

// New returns a loop with no tasks.
func New() *Loop {
	l := &Loop{born: time.Now(), jammedSince: never, timers: timers{firesAt: never}}
	l.ended.L, l.cores = &l.mu, runtime.GOMAXPROCS(0)
	return l
}

// Close ends the parked goroutines at once. Tasks still run, so their owners may be closed in any order.
func (l *Loop) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.dismiss(never)
}

// dismiss ends the parked goroutines whose last step began by a time.
func (l *Loop) dismiss(by time.Duration) {
	l.parked = slices.DeleteFunc(l.parked, func(r *runner) bool {
		if r.began <= by {
			close(r.wake)
		}
		return r.began <= by
	})
}

func (l *Loop) now() time.Duration { return time.Since(l.born) }

// The methods from here on are called with l.mu held, except for work.

// staff makes sure that a runner is getting on with whatever waits.
func (l *Loop) staff(now time.Duration) {
	l.staffedAt.Store(int64(now))
	stuck := now-l.oldestStep >= patience && l.detachStuck(now)
	if len(l.runners) > 0 {
		l.reinforce(now)
		return
	}
	if l.nextQueue(now).first == nil {
		l.awaitSpareCore(now)
		return
	}
	l.addRunner()
	// What stopped one step, such as a hung disk, may stop a thousand. Finding each out in turn would take seconds.
	// But steps that only wait for a busy lock or core keep ending, and more goroutines would lengthen the line for it.
	jam := stuck && l.jammedSince <= now-watchEvery
	for c := Consensus; jam && !c.isSpare(); c++ {
		for t := l.classes[c].first; t != nil; t = t.next {
			l.addRunner()
		}
	}
}

// reinforce takes another core, if there is one, for work that has waited, or that would wait behind spare work.
func (l *Loop) reinforce(now time.Duration) {
	urgent := l.classes[Consensus].first != nil || l.classes[Arrivals].first != nil || l.classes[Payments].first != nil
	onlySpare := len(l.runners) == 1 && l.runners[0].task != nil && l.runners[0].task.class.isSpare()
	if (urgent && onlySpare || l.nextQueue(now).waited(now) >= behind) && len(l.runners) < l.cores {
		l.addRunner()
	}
}

// awaitSpareCore sets the timer for spare work that can't begin yet.
func (l *Loop) awaitSpareCore(now time.Duration) {
	if l.hasSpareWork() {
		l.fireBy(l.spareAt(now))
	}
}

func (l *Loop) detachStuck(now time.Duration) (found bool) {
	l.oldestStep = now
	return l.detachIf(func(r *runner) bool {
		stuck := now-r.began >= patience && !r.returned.Load()
		if !stuck {
			l.oldestStep = min(l.oldestStep, r.began)
		} else {
			l.jammedSince = min(l.jammedSince, r.began)
		}
		return stuck
	})
}

func (l *Loop) addRunner() {
	var r *runner
	if last := len(l.parked) - 1; last < 0 {
		r = &runner{wake: make(chan struct{}, 1)}
		go l.work(r)
	} else {
		r, l.parked = l.parked[last], l.parked[:last]
		r.wake <- struct{}{}
	}
	l.attach(r)
}

func (l *Loop) attach(r *runner) { r.attached, l.runners = true, append(l.runners, r) }

func (l *Loop) detach(r *runner) {
	if r.attached {
		i := slices.Index(l.runners, r)
		r.attached, l.runners = false, slices.Delete(l.runners, i, i+1)
	}
}

// detachIf detaches some of the runners that are in a step, and reports whether there were any.
func (l *Loop) detachIf(chosen func(*runner) bool) (found bool) {
	l.runners = slices.DeleteFunc(l.runners, func(r *runner) bool {
		if r.task != nil && chosen(r) {
			r.attached, found = false, true
		}
		return !r.attached
	})
	return found
}

// work is a runner's goroutine.
func (l *Loop) work(r *runner) {
	for wanted := true; wanted; _, wanted = <-r.wake {
		l.mu.Lock()
		for r.attached {
			if l.step(r) {
				// On one core, the goroutines that read packets and sync would otherwise wait for the loop to be idle. The flush
				// has been let go first: a busy node may be long in coming back here, and could send nothing meanwhile.
				l.mu.Unlock()
				runtime.Gosched()
				l.mu.Lock()
			}
		}
		kept := len(l.parked) < maxParked && !l.closed
		if kept {
			l.parked = append(l.parked, r)
			l.fireBy(r.began + parkedFor)
		}
		l.mu.Unlock()
		if !kept {
			return
		}
	}
}

// step runs the next task without the lock, or detaches the runner if there is none.
// It reports whether that was a flush which cut a turn short.
func (l *Loop) step(r *runner) (cutsTurnShort bool) {
	now := l.now()
	from := l.nextQueue(now)
	t := from.pop()
	if t == nil {
		l.detach(r)
		l.awaitSpareCore(now)
		return false
	}
	if t.kicked.Store(false); t.granted != nil {
		if !t.closed {
			l.begin(t, now)
			close(t.granted)
		}
		return false
	}
	cutsTurnShort = l.isFlush(from) && !l.isFlush(l.nextQueue(now))
	l.begin(t, now)
	t.runner, r.task, r.began = r, t, now
	l.reinforce(now)
	l.watch(now)
	waited := now - t.kickedAt

	l.mu.Unlock()
	if !t.owner.Frozen.Load() {
		observe.Step(t.run, t.owner.Strand, waited, func() { task.Report(t.owner.Panicked, t.run) })
	}
	r.returned.Store(true)
	l.mu.Lock()
	r.returned.Store(false)

	now = l.now()
	l.finish(t, now)
	t.runner, r.task = nil, nil
	if t.kicked.Load() {
		t.queue.push(t, now)
	} else if t.closed {
		l.ended.Broadcast()
	}
	if !r.attached {
		l.jammedSince = never
	}
	if len(l.runners) == 0 {
		l.attach(r)
	} else if len(l.runners) > 1 && len(l.runners) > l.cores && !l.isFlush(l.nextQueue(now)) {
		// A busy loop never runs dry, so those that a jam has added would stay for good.
		// One that ends a turn stays for the flushes, since all the others may be stuck.
		l.detach(r)
	}
	return cutsTurnShort
}

func (l *Loop) isFlush(q *queue) bool { return q == &l.flushes || q == &l.lastFlushes }

// nextQueue returns the one that has the next step. It is empty if none can begin.
func (l *Loop) nextQueue(now time.Duration) *queue {
	// Spare work must not make packets faster than they leave.
	c, turn := l.choose(now), longestTurn
	if c != nil && c.first.class.isSpare() {
		turn = behind
	}
	switch {
	case c != nil && max(l.flushes.waited(now), l.lastFlushes.waited(now)) < turn:
		return &c.queue
	case l.flushes.first != nil:
		return &l.flushes
	default:
		return &l.lastFlushes
	}
}

// queue holds tasks in the order of their kicks.
type queue struct{ first, last *Task }

func (q *queue) push(t *Task, now time.Duration) {
	t.kickedAt = now
	if q.first == nil {
		q.first = t
	} else {
		q.last.next = t
	}
	q.last = t
}

// waited returns how long the first task has, or 0.
func (q *queue) waited(now time.Duration) time.Duration {
	if q.first == nil {
		return 0
	}
	return now - q.first.kickedAt
}

func (q *queue) pop() *Task {
	t := q.first
	if t == q.last {
		*q = queue{}
	} else {
		q.first, t.next = t.next, nil
	}
	return t
}

func (q *queue) remove(t *Task) {
	if q.first == t {
		q.pop()
		return
	}
	before := q.first
	for before.next != t {
		before = before.next
	}
	if before.next, t.next = t.next, nil; q.last == t {
		q.last = before
	}
}
