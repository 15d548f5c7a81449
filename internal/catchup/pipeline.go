package catchup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/catchup/catchuppb"
	"github.com/strandline/strandline/internal/ids"
)

// A donor is given up after maxSilences rounds of requests in a row go unanswered.
const maxSilences = 3

// source is a donor while pages or log are flowing from it.
type source struct {
	device ids.Device
	peer   bool // untrusted
	window
	proven   bool // it has answered
	seatings uint32
	silences int
	silentAt time.Time // requests sent before this belong to a round that has been counted
}

// sourceFor starts on a storage member that has made an offer.
func (f *fetch) sourceFor(anchor ids.Device) *source {
	r := f.recordOf(anchor)
	return &source{device: anchor, window: window{size: r.window, opening: r.opening}, proven: true}
}

// giveUp remembers a window that had shrunk, so that the next attempt doesn't swamp the same slow link.
func (f *fetch) giveUp(s *source) { f.recordOf(s.device).window = min(s.size, firstWindow) }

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

// noteSilence backs off after a lost request, once for each round of them. It reports whether to give up.
func (s *source) noteSilence(sent time.Time) bool {
	if !sent.Before(s.silentAt) {
		s.halve()
		s.silentAt = time.Now()
		s.next = s.silentAt.Add(firstPause << s.silences)
		s.silences++
	}
	return s.silences >= maxSilences
}

// pipeline runs exchanges with results of type T on their own goroutines, within their sources' windows.
// Its fields belong to the one goroutine that starts them and receives their outcomes.
type pipeline[T any] struct {
	*fetch
	calls    *sync.WaitGroup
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
	return pipeline[T]{fetch: f, calls: new(sync.WaitGroup), outcomes: make(chan outcome[T])}
}

func (p *pipeline[T]) start(ctx context.Context, s *source, weight int, now time.Time, exchange func(asker) (T, error)) {
	s.sent(weight, now)
	o, patience := outcome[T]{from: s, weight: weight, sent: now}, p.patienceWith(s)
	p.pending++
	p.calls.Go(func() {
		o.result, o.err = exchange(func(request *catchuppb.Request) (*catchuppb.Reply, error) {
			began := time.Now()
			reply, err := p.asker(ctx, s.device, patience)(request)
			o.roundTrip, o.seatings = time.Since(began), reply.GetSeatings()
			return reply, err
		})
		if errors.Is(o.err, errBadReply) {
			o.err = &donorError{donor: s.device, err: errBadReply}
		}
		select {
		case p.outcomes <- o:
		case <-ctx.Done():
		}
	})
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

// patienceWith gives a peer no more time for being slow, since it could then hold up the last pages.
func (f *fetch) patienceWith(s *source) time.Duration {
	switch {
	case s.peer:
		return firstPatience
	case s.roundTrip() == 0:
		return f.patience << s.silences
	}
	return (firstPatience + 4*s.roundTrip()) << s.silences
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
	s.proven, s.silences = true, 0
}
