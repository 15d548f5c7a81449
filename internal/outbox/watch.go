package outbox

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/task"
)

// A watcher is given the whole list each time, so one that was told of every change would cost the square of the writes.
// It rests after each list for about twenty times what the list cost, and changes meanwhile share the next.
const restPerWrite, restPerByte = 200 * time.Microsecond, 100 * time.Nanosecond

// Watch calls show with the list at once, and again after changes, until that returns false.
func (o *Outbox) Watch(ctx context.Context, show func([]Write) bool) error {
	for {
		changed := o.changed.Next()
		writes, err := o.List()
		var rest time.Duration
		for _, w := range writes {
			rest += restPerWrite + time.Duration(len(w.Program))*restPerByte
		}
		rested := time.Now().Add(rest)
		if err != nil || !show(writes) {
			return err
		}
		if err := wait(ctx, o, changed); err != nil {
			return err
		}
		if err := wait(ctx, o, time.After(time.Until(rested))); err != nil {
			return err
		}
	}
}

// Await returns a write once it has its verdict. Other writes' changes don't wake it.
func (o *Outbox) Await(ctx context.Context, id string) (Write, error) {
	if doubt := parseUnrecorded(id); doubt != nil {
		if err := o.settleUnrecorded(ctx, doubt); err != nil {
			return Write{}, err
		}
	} else if err := o.awaitEntry(ctx, id); err != nil {
		return Write{}, err
	}
	for {
		w, settled, err := o.follow(id)
		if settled == nil {
			return w, err
		}
		if err := wait(ctx, o, settled); err != nil {
			return Write{}, err
		}
	}
}

// awaitEntry waits while the disk is taking a write. Until then it can't be found, and yet may commit.
func (o *Outbox) awaitEntry(ctx context.Context, text string) error {
	id, ok := ParseID(text)
	o.mu.Lock()
	entering, entered := ok && id.Sequence != 0 && id == o.entering, o.entered.Next()
	o.mu.Unlock()
	if !entering {
		return nil
	}
	return wait(ctx, o, entered)
}

func (o *Outbox) setEntering(id ID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.entering = id
	o.entered.Broadcast()
}

// follow returns a write and, if it is still queued, a channel that is closed when it no longer is.
func (o *Outbox) follow(id string) (Write, <-chan struct{}, error) {
	ordinal, w, err := o.find(id)
	if err == nil && awaitsVerdict(w) {
		settled := o.expect(ordinal)
		if _, w, err = o.find(id); err == nil && awaitsVerdict(w) { // the verdict may have come in between
			return describe(w), settled, nil
		}
		o.wake(ordinal)
	}
	if err != nil {
		return Write{}, nil, err
	}
	err = o.loadParts(ordinal, w)
	return describe(w), nil, err
}

// expect returns a channel that wake closes.
func (o *Outbox) expect(ordinal uint64) <-chan struct{} {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.awaited[ordinal] == nil {
		o.awaited[ordinal] = new(task.Signal)
	}
	return o.awaited[ordinal].Next()
}

// wake tells those who await a write that it has its verdict.
func (o *Outbox) wake(ordinal uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if signal := o.awaited[ordinal]; signal != nil {
		delete(o.awaited, ordinal)
		signal.Broadcast()
	}
}

func wait[T any](ctx context.Context, o *Outbox, event <-chan T) error {
	select {
	case <-event:
		return nil
	case <-o.ctx.Done():
		return store.ErrClosed
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
