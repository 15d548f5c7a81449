package catchup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/catchup/catchuppb"
	"github.com/strandline/strandline/internal/ids"
)

const (
	flushEvery = 2 * time.Second
	// A donor is given up after this many rounds of requests in a row go unanswered.
	maxSilences = 3
	// maxComparing bounds the comparisons in flight, which also read the receiver's own pages.
	maxComparing = 8
	// The storage member helps with pages that a peer has too, while peers send under slowPeer pages a second.
	peerTrial, slowPeer = time.Second, 32
)

// source is a donor during one transfer.
type source struct {
	device ids.Device
	window
	proven   bool // it has answered
	seatings uint32
	silences int
	silentAt time.Time // requests sent before this belong to a round that has been counted
}

// transfer stages the pages of one offered state. Its fields belong to the goroutine that calls run.
type transfer struct {
	*fetch
	state  *catchuppb.State
	survey survey
	// anchor made the offer. peer, if there is one, is asked for pages first.
	anchor, peer *source
	anchorBusy   *donorError // its last refusal of pages
	wanted       []want
	peersLack    []want
	getting      int // pages requested and not yet staged

	lookedAt time.Time // when a peer was last looked for
	// Peers have sent fromPeers pages in the period that began at peersSince. In the last one they were peersSlow.
	peersSince time.Time
	fromPeers  int
	peersSlow  bool

	calls    sync.WaitGroup
	pending  int
	outcomes chan outcome
}

// outcome is what came of one request.
type outcome struct {
	from      *source
	weight    int // in the window
	sent      time.Time
	roundTrip time.Duration
	seatings  uint32
	err       error

	span  span   // compared
	asked []want // got
	// wants are the pages that a comparison found to differ, or that the donor lacked.
	wants []want
}

func newTransfer(f *fetch, anchor ids.Device, offer *catchuppb.Offer) *transfer {
	return &transfer{
		fetch:    f,
		state:    offer.GetState(),
		survey:   survey{count: offer.GetCount(), extent: f.staging.Extent(), groupsDiffering: 1},
		anchor:   &source{device: anchor, window: window{size: f.recordOf(anchor).window}, proven: true},
		outcomes: make(chan outcome),
	}
}

// run returns once every page is staged, or the anchor can't go on.
func (t *transfer) run(ctx context.Context) error {
	defer t.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer, flushed := time.NewTimer(0), time.Now()
	defer timer.Stop()

	for t.pending > 0 || t.survey.hasMore() || len(t.wanted)+len(t.peersLack) > 0 {
		now := time.Now()
		t.remaining = t.unasked() + t.getting
		t.meter.moving(max(1, t.remaining), now)
		t.choosePeer(now)
		t.judgePeers(now)
		if t.pending == 0 && t.isAnchorBusy(now) && (t.peer == nil || len(t.wanted) == 0 && !t.survey.hasMore()) {
			return t.anchorBusy
		}
		timer.Reset(t.dispatch(ctx, now).Sub(now))
		select {
		case o := <-t.outcomes:
			if err := t.settle(o); err != nil {
				return err
			}
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		if now.Sub(flushed) > flushEvery {
			if err := t.staging.Flush(); err != nil {
				return err
			}
			flushed = time.Now()
		}
	}
	return nil
}

// unasked estimates the pages that have yet to be requested.
func (t *transfer) unasked() int { return t.survey.undiscovered() + len(t.wanted) + len(t.peersLack) }

func (t *transfer) isAnchorBusy(now time.Time) bool {
	return t.anchorBusy != nil && t.recordOf(t.anchor.device).notBefore.After(now)
}

// choosePeer looks for a peer if the transfer is large enough to be worth the risk of a slow one.
func (t *transfer) choosePeer(now time.Time) {
	if t.peer != nil || t.remaining <= smallTransfer || now.Before(t.lookedAt.Add(lookAgainEvery)) {
		return
	}
	t.lookedAt = now
	for _, device := range t.available(t.Untrusted()) {
		if device == t.anchor.device {
			continue
		}
		if t.peer = (&source{device: device, window: window{size: firstWindow}}); t.peersSince.IsZero() {
			t.peersSince = now
		}
		return
	}
	t.peersSince, t.fromPeers, t.peersSlow = time.Time{}, 0, false
}

func (t *transfer) judgePeers(now time.Time) {
	if period := now.Sub(t.peersSince); t.peer != nil && period >= peerTrial {
		t.peersSlow = float64(t.fromPeers) < slowPeer*period.Seconds()
		t.peersSince, t.fromPeers = now, 0
	}
}

// dispatch sends every request that is due, and returns when to look again.
func (t *transfer) dispatch(ctx context.Context, now time.Time) (wake time.Time) {
	wake = now.Add(reportEvery)
	for _, s := range []*source{t.peer, t.anchor} {
		for s != nil && s.hasRoom() {
			if s.next.After(now) {
				if s.next.Before(wake) {
					wake = s.next
				}
				break
			}
			if !t.sendOne(ctx, s, now) {
				break
			}
		}
	}
	return wake
}

// sendOne sends s the most useful request, if there is any for it.
func (t *transfer) sendOne(ctx context.Context, s *source, now time.Time) bool {
	isPeer, busy := s == t.peer, t.isAnchorBusy(now)
	switch {
	case isPeer:
		return t.get(ctx, s, &t.wanted, t.unasked(), now)
	case t.shouldCompare(busy):
		t.compare(ctx, now)
		return true
	case busy:
		return false
	case t.peer != nil && !t.peersSlow:
		return t.get(ctx, s, &t.peersLack, len(t.peersLack), now)
	}
	return t.get(ctx, s, &t.peersLack, t.unasked(), now) || t.get(ctx, s, &t.wanted, t.unasked(), now)
}

// shouldCompare keeps a few windows' worth of pages queued.
func (t *transfer) shouldCompare(anchorBusy bool) bool {
	queued, size := len(t.wanted)+t.survey.expected(), t.anchor.size
	if t.peer != nil {
		size += t.peer.size
	} else if anchorBusy {
		return false
	}
	if !anchorBusy {
		queued += len(t.peersLack)
	}
	return t.survey.hasMore() && t.survey.asking < maxComparing && float64(queued) < 4*size
}

// start runs an exchange on its own goroutine.
func (t *transfer) start(ctx context.Context, o outcome, exchange func(ask asker) ([]want, error)) {
	o.from.sent(o.weight, o.sent)
	patience := t.patienceWith(o.from)
	t.pending++
	t.calls.Go(func() {
		o.wants, o.err = exchange(func(request *catchuppb.Request) (*catchuppb.Reply, error) {
			request.Version = version
			began := time.Now()
			reply, err := t.call(ctx, o.from.device, request, patience)
			if o.roundTrip = time.Since(began); err != nil {
				return nil, err
			}
			o.seatings = reply.GetSeatings()
			return reply, nil
		})
		if errors.Is(o.err, errBadReply) {
			o.err = &donorError{donor: o.from.device, err: errBadReply}
		}
		select {
		case t.outcomes <- o:
		case <-ctx.Done():
		}
	})
}

// patienceWith gives a peer no more time for being slow, since it could then hold up the last pages.
func (t *transfer) patienceWith(s *source) time.Duration {
	switch {
	case s != t.anchor:
		return firstPatience
	case s.roundTrip() == 0:
		return t.patience << s.silences
	}
	return (firstPatience + 4*s.roundTrip()) << s.silences
}

func (t *transfer) compare(ctx context.Context, now time.Time) {
	sp, weight := t.survey.take(t.anchor.chunk())
	staging, state, count := t.staging, t.state, t.survey.count
	t.start(ctx, outcome{from: t.anchor, weight: weight, sent: now, span: sp}, func(ask asker) ([]want, error) {
		return findDifferences(ask, staging, state, count, sp)
	})
}

// get asks s for the first pages of a queue, unless it is empty. They count among the remaining ones.
func (t *transfer) get(ctx context.Context, s *source, queue *[]want, remaining int, now time.Time) bool {
	n := min(len(*queue), s.chunk())
	if n == 0 {
		return false
	}
	asked, staging, state := (*queue)[:n:n], t.staging, t.state
	if *queue = (*queue)[n:]; s != t.anchor {
		state = nil
	}
	t.getting += n
	t.start(ctx, outcome{from: s, weight: n, sent: now, asked: asked}, func(ask asker) ([]want, error) {
		return getPages(ask, staging, state, asked, remaining-n)
	})
	return true
}

// settle takes in an outcome. An error ends the transfer.
func (t *transfer) settle(o outcome) error {
	t.pending--
	t.getting -= len(o.asked)
	if o.asked == nil {
		t.survey.settle(o.span, o.wants, o.err == nil)
	}
	if o.err != nil {
		o.from.inFlight -= o.weight
		t.wanted = append(t.wanted, o.asked...)
		return t.settleFailure(o)
	}
	o.from.answered(o.weight, o.roundTrip, time.Now())
	if o.seatings > o.from.seatings {
		o.from.drain()
		o.from.seatings = o.seatings
	}
	o.from.proven, o.from.silences = true, 0
	if o.asked == nil {
		t.wanted = append(t.wanted, o.wants...)
		return nil
	}
	staged := len(o.asked) - len(o.wants)
	t.meter.done += staged
	if o.from == t.anchor {
		t.recordOf(t.anchor.device).pause = 0
	} else {
		t.peersLack = append(t.peersLack, o.wants...)
		t.meter.fromPeers += staged
		t.fromPeers += staged
	}
	return nil
}

func (t *transfer) settleFailure(o outcome) error {
	failure, theirs := errors.AsType[*donorError](o.err)
	s := o.from
	switch {
	case !theirs:
		return o.err
	case failure.lost() && s.proven && (s == t.anchor || !t.peersSlow) && !s.noteSilence(o.sent):
	case s != t.anchor:
		if t.blame(failure, true); s == t.peer {
			t.peer, t.lookedAt = nil, time.Time{}
		}
	case failure.busy():
		t.blame(failure, false)
		t.anchorBusy, s.next = failure, time.Now().Add(firstPause)
	default:
		t.recordOf(s.device).window = min(s.size, firstWindow)
		return failure
	}
	return nil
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
