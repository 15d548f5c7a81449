package engine

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// One commit can wake any number of live queries, and each run holds a connection with its cache. So only a few run at
// once. They wait in lanes by how long they take, so that the few places are not all held by slow ones.

// lane has places for the runs that end within its allowance.
type lane struct {
	places *semaphore.Weighted
	// next takes a run that outstays the allowance. The last lane has neither.
	allowance time.Duration
	next      *lane
}

// laneWidth is a lane's number of places.
const laneWidth = 1 + 7*is64Bit

// lanes keeps first runs apart, so that a crowd of new queries can't delay those that are known to be quick.
type lanes struct{ first, quick *lane }

func newLanes() lanes {
	of := func(allowance time.Duration, next *lane) *lane {
		return &lane{semaphore.NewWeighted(laneWidth), allowance, next}
	}
	slower := of(2*time.Second, of(0, nil))
	return lanes{first: of(100*time.Millisecond, slower), quick: of(100*time.Millisecond, slower)}
}

var errOutstayedLane = errors.New("the live query has been stopped, to wait among slower ones")

// LiveQuery gives the runs of one live query their places. One goroutine at a time uses it.
type LiveQuery struct {
	pool *Pool
	lane *lane
}

// NewLiveQuery returns one that has yet to run.
func (p *Pool) NewLiveQuery() *LiveQuery { return &LiveQuery{p, p.lanes.first} }

// Run calls fn, which opens one transaction at a time, once it has a place, and returns how long that call took.
// A call that proves slow, while the slower lane is full, is cancelled and made again later.
func (q *LiveQuery) Run(ctx context.Context, fn func(context.Context) error) (took time.Duration, err error) {
	for again := true; again; {
		if err := q.lane.places.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		began := time.Now()
		again, err = q.runInPlace(ctx, fn)
		took = time.Since(began)
	}
	for q.lane = q.pool.lanes.quick; q.lane.next != nil && took >= q.lane.allowance; {
		q.lane = q.lane.next
	}
	return took, err
}

// runInPlace gives up the place that the run has by its end.
func (q *LiveQuery) runInPlace(ctx context.Context, fn func(context.Context) error) (again bool, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	ended := make(chan struct{})
	var watching sync.WaitGroup
	watching.Go(func() {
		held := q.lane
		defer func() { <-ended; held.places.Release(1) }()
		for held.next != nil {
			select {
			case <-ended:
				return
			case <-time.After(held.allowance):
			}
			if q.lane = held.next; !q.lane.places.TryAcquire(1) {
				stop(errOutstayedLane)
				return
			}
			held.places.Release(1)
			held = q.lane
		}
	})
	defer watching.Wait()
	defer close(ended)
	err = fn(InBackground(ctx))
	return err != nil && errors.Is(context.Cause(ctx), errOutstayedLane), err
}
