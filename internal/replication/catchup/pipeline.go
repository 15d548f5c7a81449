package catchup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

// source is a donor while pages or log are flowing from it.
type source struct {
	device ids.Device
	peer   bool // untrusted
	credit
	// heard is when it last sent anything, or was asked something after it had answered everything.
	heard time.Time
	// inflow is what it has sent since its last reply, or since it was so asked.
	inflow inflow
	// arrived counts the pages that it has not been told of.
	arrived int
}

// sourceFor starts on a storage member that has made an offer.
func (f *fetch) sourceFor(anchor ids.Device) *source {
	r := f.recordOf(anchor)
	return &source{device: anchor, credit: credit{size: cmp.Or(r.credit, firstCredit), opening: r.opening}, inflow: f.inflowFrom(anchor)}
}

// pipeline runs exchanges with results of type T on their own goroutines, within their sources' credit.
// Its fields belong to the one goroutine that starts them and receives their outcomes.
type pipeline[T any] struct {
	*fetch
	pending  int
	outcomes chan outcome[T]
}

type outcome[T any] struct {
	from          *source
	weight        int // in pages
	ahead         int
	roundTrip     time.Duration
	result        T
	err, panicked error
}

func newPipeline[T any](f *fetch) pipeline[T] {
	return pipeline[T]{fetch: f, outcomes: make(chan outcome[T])}
}

func (p *pipeline[T]) start(ctx context.Context, s *source, weight int, exchange func(asker) (T, error)) {
	if s.inFlight == 0 {
		s.heard, s.inflow = time.Now(), p.inflowFrom(s.device)
	}
	s.inFlight += weight
	o, patience := outcome[T]{from: s, weight: weight, ahead: s.inFlight}, forever
	if s.peer {
		patience = timing.Answer // or a slow peer could hold the last pages up
	}
	arrived := uint32(s.arrived)
	p.pending, s.arrived = p.pending+1, 0
	go func() {
		o.panicked = task.Catch(func() {
			o.result, o.err = exchange(func(request *catchuppb.Request) (*catchuppb.Reply, error) {
				request.Arrived = arrived
				defer func(began time.Time) { o.roundTrip = max(time.Since(began), 1) }(time.Now())
				return p.asker(ctx, s.device, patience)(request)
			})
		})
		if errors.Is(o.err, errBadReply) {
			o.err = &donorError{donor: s.device, err: errBadReply}
		}
		p.outcomes <- o
	}()
}

// await passes on the next outcome, or returns nil when it is time to look around.
// It fails if the anchor is silent, or another has proved faster.
func (p *pipeline[T]) await(ctx context.Context, anchor *source, tick <-chan time.Time, settle func(outcome[T]) error) error {
	select {
	case o := <-p.outcomes:
		return p.pass(o, settle)
	case now := <-tick:
		return cmp.Or(p.checkSilence(anchor, now), p.scout.look(ctx, anchor, now))
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *pipeline[T]) pass(o outcome[T], settle func(outcome[T]) error) error {
	if o.panicked != nil {
		p.pending--
		task.Repanic(o.panicked)
	}
	return settle(o)
}

// drain passes on the outcomes of all that is in flight, whose context must have ended.
func (p *pipeline[T]) drain(settle func(outcome[T]) error) {
	for p.pending > 0 {
		_ = p.pass(<-p.outcomes, settle) // the run already has its error
	}
}

func (f *fetch) asker(ctx context.Context, donor ids.Device, patience time.Duration) asker {
	return func(request *catchuppb.Request) (*catchuppb.Reply, error) {
		request.Version = version
		reply, err := f.call(ctx, donor, request, patience)
		if err != nil {
			return nil, err
		}
		return reply, nil
	}
}

// landed returns an outcome's credit to its source.
func (p *pipeline[T]) landed(o outcome[T]) {
	s := o.from
	if o.err == nil {
		s.answered(o.weight, o.ahead, o.roundTrip)
		s.replied(time.Now())
		s.arrived += o.weight
		s.heard, s.inflow = time.Now(), p.inflowFrom(s.device)
		if !s.peer {
			p.proved(s.device)
		}
	}
	p.pending--
	s.inFlight -= o.weight
}
