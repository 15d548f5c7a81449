package engine

import (
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/basics/task"
)

// maxIdleWindows bounds those that wait to be used again. A window is held only while a statement runs.
const maxIdleWindows = 1 + 31*is64Bit

// windowPool holds a node's idle windows. Unused, it soon holds none and runs no timer. It is safe for concurrent use.
type windowPool struct {
	spareDir string

	mu     sync.Mutex
	idle   []*window // the least lately used first
	unused int       // so many of the first have not been used since the last sweep
	sweep  *time.Timer
	closed bool
}

func (p *windowPool) take(granted *panes) (w *window, _ error) {
	task.Locked(&p.mu, func() {
		for i, idle := range slices.Backward(p.idle) {
			if idle.frame == granted.frame {
				w = p.remove(i)
				return
			}
		}
	})
	if w != nil {
		return w, nil
	}
	return openWindow(granted, p.spareDir)
}

func (p *windowPool) remove(i int) *window {
	w := p.idle[i]
	if p.idle = slices.Delete(p.idle, i, i+1); i < p.unused {
		p.unused--
	}
	return w
}

func (p *windowPool) keep(w *window) {
	invariant.Check(w.visit == nil && w.lender == nil, "an idle window keeps nothing of its last member")
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idle = append(p.idle, w); p.closed || len(p.idle) > maxIdleWindows {
		p.remove(0).close()
	}
	if p.sweep == nil && !p.closed {
		p.sweep = time.AfterFunc(maxIdleTime, p.closeUnused)
	}
}

func (p *windowPool) closeUnused() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.unused > 0 {
		p.remove(0).close()
	}
	if p.unused = len(p.idle); p.unused > 0 {
		p.sweep.Reset(maxIdleTime)
	} else {
		p.sweep = nil
	}
}

func (p *windowPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.closed = true; len(p.idle) > 0; {
		p.remove(0).close()
	}
}
