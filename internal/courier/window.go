package courier

import "time"

const (
	firstWindow, minWindow = 32, 4
	// queueTarget is how long verdicts may spend in queues, wherever those are. A path that is slower even when empty
	// may double its time.
	queueTarget = 150 * time.Millisecond
	// rebaseAfter is how long the window stays at its least before the delay is taken to be the path's own.
	rebaseAfter = 10 * time.Second

	// While the path is congested a transaction waits burstWait for room. Once one has waited that long in vain,
	// the line is a standing one, and the rest wait only standingWait.
	burstWait, standingWait = 400 * time.Millisecond, 50 * time.Millisecond
)

// window bounds the transactions in flight. It needn't know whether the bottleneck is the leader, a relay or a link:
// each shows as a longer wait for verdicts. Once a round trip, it is scaled to what would make that wait the target,
// by Little's law, and grows by one, which evens out the devices' shares.
type window struct {
	size, used int
	// base is the shortest wait seen on the present route.
	base time.Duration

	// A period lasts until something that was sent in it has been answered. It is judged by its shortest wait,
	// so that a lost packet or a passing stall counts for nothing.
	periodBegan time.Time
	shortest    time.Duration
	mostUsed    int
	refused     bool

	// The path has been congested since congestedSince, and counts as such until congestedUntil.
	congestedSince, congestedUntil time.Time
	leastSince                     time.Time
}

func (w *window) hasRoom() bool { return w.used < w.size }

func (w *window) take() {
	w.used++
	w.mostUsed = max(w.mostUsed, w.used)
}

func (w *window) target() time.Duration { return max(queueTarget, w.base) }

// answered takes the wait for a verdict.
func (w *window) answered(now, sent time.Time) {
	wait := max(now.Sub(sent), 1)
	if w.base == 0 || wait < w.base {
		w.base = wait
	}
	if w.shortest == 0 || wait < w.shortest {
		w.shortest = wait
	}
	w.endPeriod(now, sent)
}

// overloaded takes the leader's refusal of a transaction, or its caller's giving up after a long wait.
func (w *window) overloaded(now, sent time.Time) {
	w.refused = true
	w.endPeriod(now, sent)
}

func (w *window) endPeriod(now, sent time.Time) {
	if sent.Before(w.periodBegan) {
		return
	}
	scale := 0.5
	if !w.refused {
		scale = min(max(float64(w.base+w.target())/float64(w.shortest), 0.5), 2)
	}
	if scale < 1 {
		w.size = min(w.size, w.mostUsed)
	}
	// Room that isn't used proves nothing about the path.
	w.size = min(max(int(float64(w.size)*scale+1), minWindow), max(firstWindow, 2*w.mostUsed))

	if congested := w.refused || w.shortest > w.base+w.target()/2; !congested {
		w.congestedUntil = time.Time{}
	} else {
		if !w.isCongested(now) {
			w.congestedSince = now
		}
		w.congestedUntil = now.Add(freshFor + 2*w.shortest)
	}
	switch {
	case w.size > minWindow || w.refused:
		w.leastSince = now
	case now.Sub(w.leastSince) > rebaseAfter:
		w.base, w.leastSince = w.shortest, now
	}
	w.periodBegan, w.shortest, w.mostUsed, w.refused = now, 0, w.used, false
}

func (w *window) isCongested(now time.Time) bool { return now.Before(w.congestedUntil) }
