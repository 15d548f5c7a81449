package outbox

import (
	"cmp"
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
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
			rest += restPerWrite + time.Duration(programs.SizeOf(w.abridged))*restPerByte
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

// Await returns a write once it has its verdict, even if the disk has lost it. Other writes' changes don't wake it.
func (o *Outbox) Await(ctx context.Context, id string) (Write, error) {
	t, ok := parseTicket(id)
	if !ok {
		return Write{}, notFound(id)
	}
	if err := o.awaitEntry(ctx, t); err != nil {
		return Write{}, err
	}
	o.lookForRepeat(ctx, t)
	ordinal, w, err := o.awaitListed(ctx, t)
	if err != nil {
		return Write{}, err
	}
	if w != nil {
		err = o.loadParts(ordinal, w)
		return o.show(w), err
	}
	if lost := o.relisted(id); lost != nil {
		return showLost(lost), nil
	}
	w, err = o.awaitMissing(ctx, t)
	if w == nil || err != nil {
		return Write{}, cmp.Or(err, notFound(id))
	}
	return o.describeMissing(w), nil
}

// awaitEntry waits for the disk to take a write whose ticket is out already. Until then it can't be found, and yet may commit.
func (o *Outbox) awaitEntry(ctx context.Context, t ticket) error {
	if doubt := o.standIn(t); t.unrecorded && doubt != nil && !doubt.GetOrdered() {
		return o.settleUnrecorded(ctx, doubt)
	}
	o.mu.Lock()
	entering, entered := t.ID == o.entering, o.entered.Next()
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

// awaitListed returns a ticket's entry once that has its verdict, or nil if the outbox lacks it.
func (o *Outbox) awaitListed(ctx context.Context, t ticket) (uint64, *wire.QueuedWrite, error) {
	for {
		ordinal, w, err := o.withID(t.ID)
		if err != nil || !t.names(w) {
			return 0, nil, err
		}
		settled := o.expect(ordinal)
		_, w, err = o.withID(t.ID) // the verdict may have come in between
		if w == nil || err != nil || !awaitsVerdict(w) {
			o.wake(ordinal)
			return ordinal, w, err
		}
		if err := wait(ctx, o, settled); err != nil {
			return 0, nil, err
		}
	}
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
		return kv.ErrClosed
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
