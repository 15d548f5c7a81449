package localtxn

import (
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// pending holds a few of the device's writes that its replica doesn't have yet, oldest first. The zero value is empty.
type pending struct {
	answered task.Signal

	mu         sync.Mutex
	writes     []*pendingWrite
	inFlight   int
	overlapped time.Time
}

type pendingWrite struct {
	program []byte
	index   uint64 // 0 until it has committed
}

// add notes a write that is about to be sent. The caller must pass it to settle.
func (p *pending) add(program []byte) *pendingWrite {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.inFlight++; p.inFlight > 1 {
		p.overlapped = time.Now()
	}
	w := &pendingWrite{program: program}
	if len(program) > 0 && len(program) <= maxForeseenBytes && len(p.writes) <= maxForeseen {
		p.writes = append(p.writes, w)
	}
	return w
}

// settle notes where a write committed, or with 0 that it is not known to have. applied is the replica's index.
func (p *pending) settle(w *pendingWrite, index, applied uint64) {
	defer p.answered.Broadcast()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inFlight--
	w.index = index
	p.writes = slices.DeleteFunc(p.writes, func(other *pendingWrite) bool {
		return other.index <= applied && (other == w || other.index != 0)
	})
}

// after returns the programs that are not in the log up to applied, and the highest index that is known, or applied.
func (p *pending) after(applied uint64) (programs [][]byte, latest uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	latest = applied
	for _, w := range p.writes {
		if w.index == 0 || w.index > applied {
			programs, latest = append(programs, w.program), max(latest, w.index)
		}
	}
	return programs, latest
}

func (p *pending) overlapping() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.overlapped) < timing.LoadMemory
}
