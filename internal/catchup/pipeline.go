package catchup

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/catchup/catchuppb"
	"github.com/strandline/strandline/internal/ids"
)

// silence is how long a donor may send nothing at all before the others are asked.
const silence = firstPatience / 2

// source is a donor while pages or log are flowing from it.
type source struct {
	device ids.Device
	peer   bool // untrusted
	window
	seatings uint32
	heard    time.Time
	halved   time.Time // requests sent before this belong to a round whose loss has been counted
}

// sourceFor starts on a storage member that has made an offer.
func (f *fetch) sourceFor(anchor ids.Device) *source {
	r := f.recordOf(anchor)
	s := &source{device: anchor, window: newWindow()}
	s.size, s.opening, s.jitter = min(s.size, cmp.Or(r.window, s.size)), r.opening, r.jitter
	return s
}

// giveUp remembers a window that had shrunk, so that the next attempt doesn't swamp the same slow link.
func (f *fetch) giveUp(s *source) {
	r := f.recordOf(s.device)
	r.window, r.jitter = s.size, s.jitter
}

// fill calls send for as long as a request is due and it sends one. It returns wake, or when the next is due if sooner.
func (s *source) fill(now, wake time.Time, send func() bool) time.Time {
	for s.hasRoom() {
		if s.next.After(now) && s.next.Before(wake) {
			return s.next
		}
		if s.next.After(now) || !send() {
			break
		}
	}
	return wake
}

// onlyLost reports whether a request went astray while its donor answered others, and backs off once for each round.
func (s *source) onlyLost(failure *donorError, sent time.Time) bool {
	if failure.lost() && !sent.Before(s.halved) {
		s.halve()
		s.halved = time.Now()
		s.next = s.halved.Add(firstPause)
	}
	return failure.lost() && time.Since(s.heard) < silence+leeway(s.jitter)
}

// pipeline runs exchanges with results of type T on their own goroutines, within their sources' windows.
// Its fields belong to the one goroutine that starts them and receives their outcomes.
type pipeline[T any] struct {
	*fetch
	pending  int
	outcomes chan outcome[T]
}

type outcome[T any] struct {
	from      *source
	weight    int // in the window
	sent      time.Time
	roundTrip time.Duration
	seatings  uint32
	result    T
	err       error
}

func newPipeline[T any](f *fetch) pipeline[T] {
	return pipeline[T]{fetch: f, outcomes: make(chan outcome[T])}
}

func (p *pipeline[T]) start(ctx context.Context, s *source, weight int, now time.Time, exchange func(asker) (T, error)) {
	s.sent(weight, now)
	o, patience := outcome[T]{from: s, weight: weight, sent: now}, p.patienceWith(s)
	p.pending++
	go func() {
		o.result, o.err = exchange(func(request *catchuppb.Request) (*catchuppb.Reply, error) {
			began := time.Now()
			reply, err := p.asker(ctx, s.device, patience)(request)
			o.roundTrip, o.seatings = time.Since(began), reply.GetSeatings()
			return reply, err
		})
		if errors.Is(o.err, errBadReply) {
			o.err = &donorError{donor: s.device, err: errBadReply}
		}
		p.outcomes <- o
	}()
}

// drain passes on the outcomes of all that is in flight, whose context must have ended.
func (p *pipeline[T]) drain(settle func(outcome[T]) error) {
	for p.pending > 0 {
		_ = settle(<-p.outcomes) // the run already has its error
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

// leeway is the time to add for jitter, beyond what any wait allows.
func leeway(jitter time.Duration) time.Duration { return max(8*jitter-silence, 0) }

// patienceWith gives a peer no more time for being slow, since it could then hold up the last pages.
func (f *fetch) patienceWith(s *source) time.Duration {
	switch {
	case s.peer:
		return firstPatience
	case s.roundTrip() == 0:
		return f.patience + leeway(s.jitter)
	}
	return f.patience/2 + 4*s.roundTrip() + leeway(s.jitter)
}

// landed lets the source's window learn from an outcome.
func (p *pipeline[T]) landed(o outcome[T]) {
	s := o.from
	if p.pending--; o.err != nil {
		s.inFlight -= o.weight
		return
	}
	if s.answered(o.weight, o.roundTrip, time.Now()); o.seatings > s.seatings {
		s.drain()
		s.seatings = o.seatings
	}
	if s.heard = time.Now(); !s.peer {
		p.proved(s.device)
	}
}
