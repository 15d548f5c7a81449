package loop

import (
	"container/heap"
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
	l.firesAt = never
	for len(l.timed) > 0 && l.timed[0].due <= now {
		heap.Pop(&l.timed).(*Task).kick(now)
	}
	l.staff(now)
	if len(l.timed) > 0 {
		l.fireBy(l.timed[0].due)
	}
	if len(l.runners) > 0 {
		l.watch(now)
	}
	switch {
	case l.parked == nil:
	case now < l.parked.began+parkedFor:
		l.fireBy(l.parked.began + parkedFor)
	default:
		l.dismiss()
	}
}

// byDue is a heap of tasks. It repeats their times, so that comparing them touches no task's cold memory.
type byDue []timedTask

type timedTask struct {
	due time.Duration
	*Task
}

func (h *byDue) Len() int           { return len(*h) }
func (h *byDue) Less(i, j int) bool { return (*h)[i].due < (*h)[j].due }

func (h *byDue) Swap(i, j int) {
	tasks := *h
	tasks[i], tasks[j] = tasks[j], tasks[i]
	tasks[i].place, tasks[j].place = i, j
}

func (h *byDue) Push(task any) {
	t := task.(*Task)
	t.place, *h = len(*h), append(*h, timedTask{t.due, t})
}

func (h *byDue) Pop() any {
	last := len(*h) - 1
	t := (*h)[last].Task
	(*h)[last], *h, t.due = timedTask{}, (*h)[:last], never
	return t
}
