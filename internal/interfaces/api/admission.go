package api

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// startsPerCore is how many requests may start in one round: a few milliseconds' worth of payments.
	startsPerCore = 48
	// Even a refusal costs a seventh of a payment, so a flood could take all the time just by being refused. A round gives
	// refusalsPerCore, and refusalsPerStart more for each start that it can spare. Beyond those it gives only as many as
	// must be if none is to be late, so a client that keeps on sending waits ever longer to be told.
	refusalsPerCore, refusalsPerStart = startsPerCore / 2, 2
	// Taking connectionsPerStart connections displaces one start, down to leastStarts on each core. A connection that
	// waits in the kernel until its client gives up is as dear, comes back as another, and might be a quiet strand's.
	connectionsPerStart, leastStarts = 2, startsPerCore / 8
	// longLine is how many requests may wait on each core before the gate takes connections back.
	longLine = 8 * startsPerCore
	// rememberedKeys is the size of the table of refused keys, in which a newer one may replace an older.
	rememberedKeys = 1 << 14
)

// admission starts requests no faster than the processor finishes them, and refuses those that wait too long.
//
// Left alone, a node that is short of processor time has its queue where no handler can see it: among the sockets that
// are ready, which the runtime serves in turn. The socket on which verdicts arrive waits in that queue too. So admission
// works in rounds. A round ends when a byte that it sent through a pipe comes back, which is once the runtime has run all
// that was ready before. Each starts only a few requests, so rounds stay short and the queue is here.
type admission struct {
	// The pipes take turns. A goroutine that read back its own byte would find it there without waiting for its turn.
	pipes [2]struct{ in, out *os.File }

	mu sync.Mutex
	// cores is as of the last round's end, and started counts the requests since. The byte leaves when half have started.
	cores, started int
	inPipe         bool
	// connected counts the connections taken since then.
	connected int
	rounds    int
	// Each strand with requests that have yet to start has a line, and the lines take turns. waiting counts those requests.
	lines   []*line
	waiting int
	// refused are the requests that have yet to be told that they will never start.
	// With the lines, it holds at most one request of each connection.
	refused     refusedRequests
	lastRefusal time.Time
	// toldAway holds the keys of refused requests, and until when their callers were told to stay away.
	toldAway *[rememberedKeys]absence
}

// plea is what admission goes by.
type plea struct {
	// These are hashes of the strand that a request names, and of its idempotency key. That is 0 if it has none.
	strand, key uint64
	// patience is how long its client will wait, or 0 if it hasn't said. It may have waited for a part of that already.
	patience, waited time.Duration
	// stale says that nobody knows how long it has waited.
	stale bool
	// caller is nil unless a hang-up can be seen.
	caller interface{ hungUp() bool }
	// queues says that it only queues a write, which is the way out of an overload. It waits its turn, however long.
	queues bool
}

type waiter struct {
	plea
	since time.Time
	// answer is called once, under the lock.
	answer func(admitted bool)
}

// line is one strand's waiting requests, oldest first: those that queue, or all the others.
type line struct {
	strand  uint64
	queues  bool
	waiters []*waiter
}

type absence struct {
	key   uint64
	until time.Time
}

func newAdmission() (*admission, error) {
	a := &admission{cores: runtime.GOMAXPROCS(0)}
	for i := range a.pipes {
		out, in, err := os.Pipe()
		if err != nil {
			return nil, errors.Join(err, a.close())
		}
		a.pipes[i].in, a.pipes[i].out = in, out
		go a.awaitBytes(out)
	}
	return a, nil
}

// close refuses whatever is waiting.
func (a *admission) close() (err error) {
	for _, p := range a.pipes {
		err = errors.Join(err, p.in.Close(), p.out.Close())
	}
	return err
}

// admit waits until a request may start, and reports false if it is refused.
func (a *admission) admit(c plea) bool {
	answer := make(chan bool, 1)
	return a.arrive(time.Now(), c, func(admitted bool) { answer <- admitted }) || <-answer
}

func (a *admission) noteConnection() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.inPipe {
		a.connected++
	}
}

// isSwamped reports whether a new request is likely to be refused.
func (a *admission) isSwamped() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.waiting > longLine*a.cores || a.refused.len() > 0 || a.isRefusing(time.Now())
}

func (a *admission) isRefusing(now time.Time) bool {
	return now.Sub(a.lastRefusal) < timing.StandingWait
}

// arrive reports whether a request may start at once. If not, answer is called later, and must not block.
func (a *admission) arrive(now time.Time, c plea, answer func(admitted bool)) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	early := !c.queues && a.isEarly(now, c.key)
	if !a.inPipe || a.started < startsPerCore*a.cores && (!early || a.refused.len() == 0) {
		a.started++
		a.sendByte()
		return true
	}
	w := &waiter{plea: c, since: now, answer: answer}
	if early {
		a.refused.add(now, w)
		return false
	}
	i := slices.IndexFunc(a.lines, func(l *line) bool { return l.strand == c.strand && l.queues == c.queues })
	if i < 0 {
		i, a.lines = len(a.lines), append(a.lines, &line{strand: c.strand, queues: c.queues})
	}
	a.lines[i].waiters, a.waiting = append(a.lines[i].waiters, w), a.waiting+1
	return false
}

// isEarly reports whether a refused request has come back sooner than it was told to. It gets no place in a line:
// that would reward ignoring the advice, and serve callers who have waited for seconds in place of new ones.
func (a *admission) isEarly(now time.Time, key uint64) bool {
	if key == 0 || a.toldAway == nil {
		return false
	}
	told := a.toldAway[key%rememberedKeys]
	return told.key == key && now.Before(told.until)
}

func (a *admission) sendByte() {
	if !a.inPipe && (a.started >= startsPerCore*a.cores/2 || a.refused.len() > 0) {
		_, err := a.pipes[a.rounds%2].in.Write([]byte{0})
		a.inPipe = err == nil
	}
}

func (a *admission) awaitBytes(pipe *os.File) {
	for b := make([]byte, 1); ; {
		if _, err := pipe.Read(b); err != nil {
			break
		}
		a.endRound(time.Now(), runtime.GOMAXPROCS(0))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	for _, l := range a.lines {
		for _, w := range l.waiters {
			a.refused.add(now, w)
		}
	}
	a.tellRefused(now, a.refused.len())
	a.lines, a.waiting, a.inPipe = nil, 0, false
}

func (a *admission) endRound(now time.Time, cores int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.cores, a.inPipe, a.rounds = cores, false, a.rounds+1
	a.started, a.connected = min(a.connected/connectionsPerStart, (startsPerCore-leastStarts)*cores), 0
	for ; a.started < startsPerCore*cores && a.waiting > 0; a.started++ {
		a.takeTurn(now).answer(true)
	}
	a.lines = slices.DeleteFunc(a.lines, func(l *line) bool {
		for !l.queues && len(l.waiters) > 0 && now.Sub(l.waiters[0].since) > timing.StandingWait {
			a.refused.add(now, l.waiters[0])
			l.waiters, a.waiting, a.lastRefusal = l.waiters[1:], a.waiting-1, now
		}
		return len(l.waiters) == 0
	})
	a.tellRefused(now, refusalsPerCore*cores+refusalsPerStart*(startsPerCore*cores-a.started))
	a.sendByte()
}

// takeTurn takes a request from the first line, which then goes to the back.
func (a *admission) takeTurn(now time.Time) (w *waiter) {
	l := a.lines[0]
	if last := len(l.waiters) - 1; !l.queues && a.isRefusing(now) {
		// Some will be refused whatever the order, so those that are served may as well be served at once.
		w, l.waiters = l.waiters[last], l.waiters[:last]
	} else {
		w, l.waiters = l.waiters[0], l.waiters[1:]
	}
	if a.lines, a.waiting = a.lines[1:], a.waiting-1; len(l.waiters) > 0 {
		a.lines = append(a.lines, l)
	}
	return w
}

// tellRefused gives the n refusals that are due first, and any more that are due now.
func (a *admission) tellRefused(now time.Time, n int) {
	a.refused.take(now, n, func(w *waiter) {
		if a.toldAway == nil {
			a.toldAway = new([rememberedKeys]absence)
		}
		a.toldAway[w.key%rememberedKeys] = absence{w.key, now.Add(timing.StayAway)}
		w.answer(false)
	})
}
