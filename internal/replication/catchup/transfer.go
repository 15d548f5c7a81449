package catchup

import (
	"context"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

const (
	// flushEvery is the most work that a phone loses if its system ends the process, as it may after each background task.
	flushEvery = timing.Progress
	// maxComparing bounds the comparisons in flight, which also read the receiver's own pages.
	maxComparing = 8
	// The storage member helps with pages that a peer has too, while peers send under slowPeer pages a second.
	peerTrial, slowPeer = time.Second, 32
)

// transfer stages the pages of one offered state. Its fields belong to the goroutine that calls run.
type transfer struct {
	pipeline[pageOutcome]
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
}

// pageOutcome is what came of a Compare or a Get.
type pageOutcome struct {
	span  span   // compared
	asked []want // got
	// wants are the pages that a comparison found to differ, or that the donor lacked.
	wants []want
}

// transferOf starts on an offer, or goes on with the unfinished transfer of it.
func (f *fetch) transferOf(anchor ids.Device, offer *catchuppb.Offer) *transfer {
	if f.unfinished == nil {
		f.unfinished = &transfer{
			pipeline: newPipeline[pageOutcome](f),
			state:    offer.GetState(),
			survey:   survey{count: offer.GetCount(), extent: f.staging.Extent(), groupsDiffering: 1},
		}
	}
	f.unfinished.anchor, f.unfinished.anchorBusy = f.sourceFor(anchor), nil
	return f.unfinished
}

func (f *fetch) unfinishedState() *catchuppb.State {
	if f.unfinished == nil {
		return nil
	}
	return f.unfinished.state
}

// run returns once every page is staged, or the anchor can't go on.
func (t *transfer) run(ctx context.Context) error {
	defer t.drain(t.settle)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker, flushed := time.NewTicker(timing.Progress), time.Now()
	defer ticker.Stop()

	for t.pending > 0 || t.survey.hasMore() || len(t.wanted)+len(t.peersLack) > 0 {
		now := time.Now()
		t.remaining = t.unasked() + t.getting
		if err := t.borrow(int64(t.remaining) * pages.Size); err != nil {
			return err
		}
		t.meter.moving(max(1, t.remaining), now)
		t.choosePeer(now)
		t.judgePeers(now)
		if t.pending == 0 && t.isAnchorBusy(now) && (t.peer == nil || len(t.wanted) == 0 && !t.survey.hasMore()) {
			return t.anchorBusy
		}
		for _, s := range []*source{t.peer, t.anchor} {
			for s != nil && s.hasRoom() && t.sendOne(ctx, s, now) {
			}
		}
		if err := t.await(ctx, t.anchor, ticker.C, t.settle); err != nil {
			return err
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
		if t.peer = (&source{device: device, peer: true, credit: credit{size: firstCredit}}); t.peersSince.IsZero() {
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

// sendOne sends s the most useful request, if there is any for it.
func (t *transfer) sendOne(ctx context.Context, s *source, now time.Time) bool {
	isPeer, busy := s == t.peer, t.isAnchorBusy(now)
	switch {
	case isPeer:
		return t.get(ctx, s, &t.wanted, t.unasked())
	case t.shouldCompare(busy):
		t.compare(ctx)
		return true
	case busy:
		return false
	case t.peer != nil && !t.peersSlow:
		return t.get(ctx, s, &t.peersLack, len(t.peersLack))
	}
	return t.get(ctx, s, &t.peersLack, t.unasked()) || t.get(ctx, s, &t.wanted, t.unasked())
}

// shouldCompare keeps enough pages known to differ for the credit to be spent.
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
	return t.survey.hasMore() && t.survey.asking < maxComparing && queued < 2*size
}

func (t *transfer) compare(ctx context.Context) {
	sp, weight := t.survey.take(t.anchor.chunk())
	staging, state, count := t.staging, t.state, t.survey.count
	t.start(ctx, t.anchor, weight, func(ask asker) (pageOutcome, error) {
		wants, err := findDifferences(ask, staging, state, count, sp)
		return pageOutcome{span: sp, wants: wants}, err
	})
}

// get asks s for the first pages of a queue, unless it is empty. They count among the remaining ones.
func (t *transfer) get(ctx context.Context, s *source, queue *[]want, remaining int) bool {
	n := min(len(*queue), s.chunk())
	if n == 0 {
		return false
	}
	asked, staging, state := (*queue)[:n:n], t.staging, t.state
	if *queue = (*queue)[n:]; s != t.anchor {
		state = nil
	}
	t.getting += n
	t.start(ctx, s, n, func(ask asker) (pageOutcome, error) {
		lacked, err := getPages(ask, staging, state, asked, remaining-n)
		return pageOutcome{asked: asked, wants: lacked}, err
	})
	return true
}

// settle takes in an outcome. An error ends the transfer.
func (t *transfer) settle(o outcome[pageOutcome]) error {
	t.landed(o)
	t.getting -= len(o.result.asked)
	if o.result.asked == nil {
		t.survey.settle(o.result.span, o.result.wants, o.err == nil)
	}
	if o.err != nil {
		t.wanted = append(t.wanted, o.result.asked...)
		return t.settleFailure(o)
	}
	if o.result.asked == nil {
		t.wanted = append(t.wanted, o.result.wants...)
		return nil
	}
	staged := len(o.result.asked) - len(o.result.wants)
	t.meter.done += staged
	if o.from != t.anchor {
		t.peersLack = append(t.peersLack, o.result.wants...)
		t.meter.fromPeers += staged
		t.fromPeers += staged
	}
	return nil
}

func (t *transfer) settleFailure(o outcome[pageOutcome]) error {
	failure, theirs := errors.AsType[*donorError](o.err)
	s := o.from
	switch {
	case !theirs:
		return o.err
	case errors.Is(failure.err, context.Canceled):
	case s != t.anchor:
		if t.blame(failure, true); s == t.peer {
			t.peer, t.lookedAt = nil, time.Time{}
		}
	case failure.busy():
		t.blame(failure, false)
		t.anchorBusy = failure
	default:
		return failure
	}
	return nil
}
