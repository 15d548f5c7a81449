package txn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/state/member"
)

// whileQuorum returns a context that also ends, with the reason, if a long wait turns out to have no majority behind it.
func (m *Manager) whileQuorum(ctx context.Context) (_ context.Context, stop func()) {
	return WhileAnswered(ctx, m.strand, time.Now(), m.copy.ReadIndex)
}

// WhileAnswered is whileQuorum for a wait that began earlier, and any way of asking the voters.
func WhileAnswered[T any](ctx context.Context, s *member.Strand, began time.Time, ask func(context.Context) (T, error)) (_ context.Context, stop func()) {
	const late = 500 * time.Millisecond // which leaves a search time to fail within five seconds
	ctx, cancel := context.WithCancelCause(ctx)
	s.Go(func() {
		for wait := late - time.Since(began); task.Sleep(ctx, wait); wait = late {
			if _, err := ask(ctx); err != nil {
				cancel(err)
			}
		}
	})
	return ctx, func() { cancel(nil) }
}
