package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/failure"
)

const (
	// maxWait is how long a socket that is ready may wait to be read before new work is refused.
	maxWait = 100 * time.Millisecond
	// minQueue is how many requests must have gone ahead of that socket too. With fewer, the machine is slow for
	// another reason, and refusing would not help.
	minQueue = 32
	// probeEvery spaces the probes of a node that keeps up.
	probeEvery = 5 * time.Millisecond
	// A refusal costs about a fifth of a payment, so a flood could take all the time by being refused. Each probe lets
	// out refusalsPerAdmission for each request that was admitted during it, and minRefusals more.
	refusalsPerAdmission = 1
	minRefusals          = 16
	// comeBackAfter is the least time that a refused client is told to stay away. Jitter adds up to as much again.
	comeBackAfter = 500 * time.Millisecond
)

// admission refuses new work while the node has more than it can do.
//
// A node that is short of processor time has its queue where no handler can see it: among the sockets that are ready,
// which the runtime reads in turn. The sockets on which verdicts arrive wait in that queue too. So admission puts a probe
// in it, a byte through a pipe, and admits work only while that has not waited long.
type admission struct {
	in, out *os.File

	mu sync.Mutex
	// sent is when the latest probe left, and probing says that it has not come back.
	sent     time.Time
	probing  bool
	admitted int // since then
	// refused are the requests that wait to be told so, oldest first. Each is a connection's only one.
	refused []chan struct{}
}

func newAdmission() (*admission, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	a := &admission{in: in, out: out}
	go a.receiveProbes()
	return a, nil
}

func (a *admission) close() error { return errors.Join(a.in.Close(), a.out.Close()) }

// admit returns nil at once, or an overloaded error in its turn.
func (a *admission) admit(ctx context.Context) error {
	turn := a.decide(time.Now())
	if turn == nil {
		return nil
	}
	select {
	case <-turn:
	case <-ctx.Done():
	}
	return &failure.Error{
		Code: failure.Overloaded, Message: "this node has more requests than it can serve; nothing was run",
		RetryAfter: comeBackAfter + rand.N(comeBackAfter),
	}
}

// decide returns nil to admit a request, and otherwise a channel that is closed when it may be refused.
func (a *admission) decide(now time.Time) <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	waited := now.Sub(a.sent)
	if !a.probing && waited > probeEvery {
		a.sendProbe(now)
	} else if a.probing && waited > maxWait && a.admitted >= minQueue {
		turn := make(chan struct{})
		a.refused = append(a.refused, turn)
		return turn
	}
	a.admitted++
	return nil
}

func (a *admission) sendProbe(now time.Time) {
	_, err := a.in.Write([]byte{0})
	a.sent, a.probing, a.admitted = now, err == nil, 0
}

func (a *admission) receiveProbes() {
	for probe := make([]byte, 1); ; {
		if _, err := a.out.Read(probe); err != nil {
			return
		}
		a.probeReturned(time.Now())
	}
}

func (a *admission) probeReturned(now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	n := min(len(a.refused), minRefusals+a.admitted*refusalsPerAdmission)
	for _, turn := range a.refused[:n] {
		close(turn)
	}
	a.refused, a.probing = a.refused[n:], false
	if len(a.refused) > 0 {
		a.sendProbe(now)
	}
}
