package api

import (
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/task"
)

const (
	// startsPerCore is how many requests may start in one round: a few milliseconds' worth of payments.
	startsPerCore = 48
	// maxWait is how long a request may wait to start before it is refused.
	maxWait = 200 * time.Millisecond
	// A refusal costs up to half as much as a payment, so a flood could take all the time just by being refused.
	// A round therefore answers only so many, and a client that keeps on sending waits ever longer to be told.
	refusalsPerCore = 16
	// comeBackAfter is the least time that a refused client is told to stay away. Jitter adds up to as much again.
	comeBackAfter = 500 * time.Millisecond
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
	ended task.Signal

	mu sync.Mutex
	// cores is as of the last round's end, and started counts the requests since. The byte leaves when half have started.
	cores, started int
	inPipe         bool
	rounds         int
	// waiting are the requests that have yet to start, and refused those that have yet to be told that they never will.
	// Both are oldest first, and hold at most one request of each connection.
	waiting, refused []*waiter
	lastRefusal      time.Time
}

type waiter struct {
	since    time.Time
	admitted chan bool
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

// pacedListener takes one connection a round while refusals wait. Clients that get no answer open more connections,
// and each costs more than a payment.
type pacedListener struct {
	net.Listener
	admission *admission
}

func (l pacedListener) Accept() (net.Conn, error) {
	a := l.admission
	ended := a.ended.Next()
	a.mu.Lock()
	behind := len(a.refused) > 0
	a.mu.Unlock()
	if behind {
		<-ended
	}
	return l.Listener.Accept()
}

// admit returns nil once a request may start, or else an overloaded error.
func (a *admission) admit() error {
	if w := a.arrive(time.Now()); w == nil || <-w.admitted {
		return nil
	}
	return &failure.Error{
		Code: failure.Overloaded, Message: "this node has more requests than it can serve; nothing was run",
		RetryAfter: comeBackAfter + rand.N(comeBackAfter),
	}
}

// arrive returns nil if a request may start at once.
func (a *admission) arrive(now time.Time) *waiter {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.inPipe && a.started >= startsPerCore*a.cores {
		w := &waiter{now, make(chan bool, 1)}
		a.waiting = append(a.waiting, w)
		return w
	}
	a.started++
	a.sendByte()
	return nil
}

func (a *admission) sendByte() {
	if !a.inPipe && (a.started >= startsPerCore*a.cores/2 || len(a.refused) > 0) {
		_, err := a.pipes[a.rounds%2].in.Write([]byte{0})
		a.inPipe = err == nil
	}
}

func (a *admission) awaitBytes(pipe *os.File) {
	defer a.ended.Broadcast()
	for b := make([]byte, 1); ; {
		if _, err := pipe.Read(b); err != nil {
			break
		}
		a.endRound(time.Now(), runtime.GOMAXPROCS(0))
		a.ended.Broadcast()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, w := range append(a.waiting, a.refused...) {
		w.admitted <- false
	}
	a.waiting, a.refused, a.inPipe = nil, nil, false
}

func (a *admission) endRound(now time.Time, cores int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.cores, a.inPipe, a.rounds = cores, false, a.rounds+1
	a.started = min(len(a.waiting), startsPerCore*cores)
	var starting []*waiter
	if rest := len(a.waiting) - a.started; now.Sub(a.lastRefusal) < maxWait {
		// Some will be refused whatever the order, so those that are served may as well be served at once.
		a.waiting, starting = a.waiting[:rest], a.waiting[rest:]
	} else {
		starting, a.waiting = a.waiting[:a.started], a.waiting[a.started:]
	}
	for _, w := range starting {
		w.admitted <- true
	}
	for len(a.waiting) > 0 && now.Sub(a.waiting[0].since) > maxWait {
		a.refused, a.waiting, a.lastRefusal = append(a.refused, a.waiting[0]), a.waiting[1:], now
	}
	told := min(len(a.refused), refusalsPerCore*cores)
	for _, w := range a.refused[:told] {
		w.admitted <- false
	}
	a.refused = a.refused[told:]
	a.sendByte()
}
