package loop

import (
	"container/heap"
	"runtime"
	"time"
)

// timers is the loop's one timer, and the tasks that wait for it. It also serves to look for steps that are stuck.
type timers struct {
	timer *time.Timer
	// firesAt is no later than any task is due, and no later than watchEvery after an attached runner began its step.
	firesAt time.Duration
	timed   byDue
}

func (l *Loop) watch(now time.Duration) { l.fireBy(now + watchEvery) }

func (l *Loop) fireBy(at time.Duration) {
	if at >= l.firesAt {
		return
	}
	l.firesAt = at
	now := l.now()
	// Resetting a timer that is still set has the runtime go through all of its timers, of which a host may have thousands.
	if l.timer != nil {
		l.timer.Stop()
	}
	l.timer = time.AfterFunc(max(at, now)-now, l.fire)
}

func (l *Loop) fire() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.now()
	l.firesAt, l.cores = never, runtime.GOMAXPROCS(0)
	for l.timed.Len() > 0 && l.timed.tasks[0].due <= now {
		heap.Pop(&l.timed).(*Task).kick(now)
	}
	l.staff(now)
	if l.timed.Len() > 0 {
		l.fireBy(l.timed.tasks[0].due)
	}
	if len(l.runners) > 0 {
		l.watch(now)
	}
	l.dismiss(now - parkedFor)
	for _, r := range l.parked {
		l.fireBy(r.began + parkedFor)
	}
}

// byDue is a heap of tasks. It repeats their times, and lists their places itself, so that sorting them touches no task's cold memory.
type byDue struct {
	tasks []timedTask
	// places has the place of each ticket's task, and spare the tickets that none holds.
	places, spare []int
}

type timedTask struct {
	due    time.Duration
	ticket int
	task   *Task
}

func (h *byDue) Len() int           { return len(h.tasks) }
func (h *byDue) Less(i, j int) bool { return h.tasks[i].due < h.tasks[j].due }

func (h *byDue) Swap(i, j int) {
	h.tasks[i], h.tasks[j] = h.tasks[j], h.tasks[i]
	h.places[h.tasks[i].ticket], h.places[h.tasks[j].ticket] = i, j
}

func (h *byDue) add(t *Task, due time.Duration) {
	if last := len(h.spare) - 1; last >= 0 {
		t.ticket, h.spare = h.spare[last], h.spare[:last]
	} else {
		t.ticket, h.places = len(h.places), append(h.places, 0)
	}
	t.due = due
	heap.Push(h, t)
}

func (h *byDue) Push(task any) {
	t := task.(*Task)
	h.places[t.ticket], h.tasks = len(h.tasks), append(h.tasks, timedTask{t.due, t.ticket, t})
}

func (h *byDue) Pop() any {
	last := len(h.tasks) - 1
	t := h.tasks[last].task
	h.tasks[last], h.tasks, h.spare, t.due = timedTask{}, h.tasks[:last], append(h.spare, t.ticket), never
	return t
}
