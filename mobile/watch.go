package mobile

import (
	"context"
	"iter"

	"github.com/strandline/strandline"
)

// ResultListener follows a query. After OnError nothing more is called.
type ResultListener interface {
	OnResult(result *Result)
	OnError(text string)
}

// OutboxListener follows an outbox. After OnError nothing more is called.
type OutboxListener interface {
	OnOutbox(outbox *Outbox)
	OnError(text string)
}

// Subscription calls a listener, from one thread at a time, until it is cancelled or the node closes.
type Subscription struct{ cancel context.CancelFunc }

// Cancel ends the subscription. It doesn't wait for a call that is under way, so a listener may use it.
func (s *Subscription) Cancel() { s.cancel() }

// Watch gives listener a query's result at once, and again whenever it changes. A slow listener skips to the latest.
func (s *Strand) Watch(query *Statement, listener ResultListener) (*Subscription, error) {
	return s.watch(query, listener)
}

// WatchWithQueued is Watch at the level ReadWithQueued.
func (s *Strand) WatchWithQueued(query *Statement, listener ResultListener) (*Subscription, error) {
	return s.watch(query, listener, strandline.WithQueued())
}

func (s *Strand) watch(query *Statement, listener ResultListener, opts ...strandline.Option) (*Subscription, error) {
	if query == nil || listener == nil {
		return nil, missing("statement or listener")
	}
	ctx, cancel := context.WithCancel(s.node.open)
	go deliver(ctx, s.strand.Watch(ctx, query.statement, opts...), func(r *strandline.Result) { listener.OnResult(&Result{r}) }, listener.OnError)
	return &Subscription{cancel}, nil
}

// WatchOutbox gives listener the outbox at once, and again whenever it changes.
func (s *Strand) WatchOutbox(listener OutboxListener) (*Subscription, error) {
	if listener == nil {
		return nil, missing("listener")
	}
	ctx, cancel := context.WithCancel(s.node.open)
	go deliver(ctx, s.strand.WatchOutbox(ctx), func(w []strandline.Write) { listener.OnOutbox(&Outbox{w}) }, listener.OnError)
	return &Subscription{cancel}, nil
}

func deliver[T any](ctx context.Context, values iter.Seq2[T, error], onValue func(T), onError func(string)) {
	for v, err := range values {
		switch {
		case ctx.Err() != nil:
			return
		case err != nil:
			onError(coded(err).Error())
		default:
			onValue(v)
		}
	}
}
