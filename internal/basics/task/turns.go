package task

import (
	"context"
	"sync"
)

// Turns bounds how many jobs run at once, in all and for each owner. An owner's further jobs wait behind its own,
// so one that sends many can't keep the others out.
type Turns[Owner comparable] struct {
	running  chan struct{}
	perOwner int

	mu    sync.Mutex
	lines map[Owner]*line
}

// line holds one owner's jobs.
type line struct {
	running chan struct{}
	jobs    int // waiting ones too
}

// NewTurns returns Turns with the given bounds.
func NewTurns[Owner comparable](inAll, perOwner int) *Turns[Owner] {
	return &Turns[Owner]{running: make(chan struct{}, inAll), perOwner: perOwner, lines: map[Owner]*line{}}
}

// Do runs job in its turn, unless ctx ends first.
func (t *Turns[Owner]) Do(ctx context.Context, owner Owner, job func() error) error {
	own := t.count(owner, 1)
	defer t.count(owner, -1)
	return holding(ctx, own, func() error { return holding(ctx, t.running, job) })
}

func (t *Turns[Owner]) count(owner Owner, change int) chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.lines[owner]
	if l == nil {
		l = &line{running: make(chan struct{}, t.perOwner)}
		t.lines[owner] = l
	}
	if l.jobs += change; l.jobs == 0 {
		delete(t.lines, owner)
	}
	return l.running
}

func holding(ctx context.Context, places chan struct{}, job func() error) error {
	select {
	case places <- struct{}{}:
		defer func() { <-places }()
		return job()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
