package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/catchup/catchuppb"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/store"
)

const (
	// The time allowed for a reply doubles each time that a whole attempt times out, for the sake of very slow links.
	firstPatience, maxPatience = 2 * time.Second, 8 * time.Second
	// askNextAfter is how long one storage member has to make an offer before the next is asked as well.
	askNextAfter = 400 * time.Millisecond
	// A storage member that fails is left alone for a time that doubles from firstPause to maxPause.
	firstPause, maxPause = 100 * time.Millisecond, 10 * time.Second
	// A peer that fails is left alone for longer, since there are others.
	peerPause = time.Minute
	forever   = 1000 * time.Hour
	// lookAgainEvery bounds a wait, since the lists of donors may change.
	lookAgainEvery = time.Second
)

var (
	errNoDonor  = errors.New("no storage member is known yet")
	errBadReply = errors.New("the donor sent wrong pages or a malformed reply")
)

// Options configures [Fetch].
type Options struct {
	Call Call
	// Trusted lists storage members, best first. One of them names the state and vouches for every page of it.
	Trusted func() []ids.Device
	// Untrusted, which may be nil, lists other devices that are likely to be up to date, best first.
	// They are preferred for the pages of a large transfer.
	Untrusted func() []ids.Device
	// AtLeast is the lowest acceptable Mark.Index.
	AtLeast uint64
	// Progress, which may be nil, is called a few times a second from Fetch's goroutine.
	Progress func(Progress)
}

// Fetch brings p to a state that a storage member holds, and returns its mark. It keeps trying until that is installed
// or ctx ends. What it fetched is kept for the next call, in this process or another. p must not advance meanwhile.
func Fetch(ctx context.Context, p *store.Pages, o Options) (store.Mark, error) {
	if o.Untrusted == nil {
		o.Untrusted = func() []ids.Device { return nil }
	}
	if o.Progress == nil {
		o.Progress = func(Progress) {}
	}
	f := &fetch{Options: o, pages: p, meter: meter{report: o.Progress}, patience: firstPatience, records: map[ids.Device]*record{}}
	f.staging.turns = make(chan struct{}, maxUnpacking)
	problem := errNoDonor
	for {
		m, err := f.attempt(ctx)
		switch {
		case err == nil:
			f.meter.moving(0, time.Now())
			return m, nil
		case errors.Is(err, store.ErrClosed):
			return store.Mark{}, err
		case ctx.Err() != nil:
			return store.Mark{}, fmt.Errorf("catch up: %w", ctx.Err())
		case !errors.Is(err, errNoDonor):
			problem = err
		}
		f.meter.waiting(f.remaining, problem)
		f.pause(ctx, err)
	}
}

// fetch is what outlasts an attempt.
type fetch struct {
	Options
	pages     *store.Pages
	staging   staging
	meter     meter
	remaining int // the last estimate, in pages
	patience  time.Duration
	records   map[ids.Device]*record
}

// record is how a donor has behaved.
type record struct {
	notBefore time.Time
	pause     time.Duration
	// window is where the next transfer from it starts. It is lower after one that timed out.
	window float64
}

// donorError is a failure that is a donor's rather than this device's.
type donorError struct {
	donor   ids.Device
	refusal *catchuppb.Refusal // or else err
	err     error
}

var refusals = map[catchuppb.Refusal_Reason]string{
	catchuppb.Refusal_BUSY:          "is busy with other devices; waiting for a turn",
	catchuppb.Refusal_BEHIND:        "is not up to date itself",
	catchuppb.Refusal_GONE:          "has moved on to a newer state",
	catchuppb.Refusal_DAMAGED:       "has a damaged copy",
	catchuppb.Refusal_OTHER_VERSION: "runs another version of Strandline",
}

func (e *donorError) Error() string {
	if why, ok := refusals[e.refusal.GetReason()]; ok {
		return fmt.Sprintf("device %s %s", e.donor.Short(), why)
	}
	if errors.Is(e.err, context.DeadlineExceeded) {
		return fmt.Sprintf("device %s didn't answer", e.donor.Short())
	}
	return fmt.Sprintf("device %s: %v", e.donor.Short(), e.err)
}

func (e *donorError) busy() bool { return e.refusal.GetReason() == catchuppb.Refusal_BUSY }

// lost reports that no reply came at all.
func (e *donorError) lost() bool { return e.refusal == nil && !errors.Is(e.err, errBadReply) }

// attempt brings the pages to one state of one storage member.
func (f *fetch) attempt(ctx context.Context) (m store.Mark, err error) {
	if f.staging.Staging, err = f.pages.Stage(); err != nil {
		return m, err
	}
	anchor, offer, err := f.open(ctx)
	if err != nil {
		return m, err
	}
	state := offer.GetState()
	m = store.Mark{
		Index: state.GetIndex(), Term: offer.GetTerm(), Position: offer.GetPosition(),
		Checksum: pages.Checksum(state.GetChecksum()), Meta: offer.GetMeta(),
	}
	if len(offer.GetContents()) > 0 {
		err = f.stageInline(anchor, offer)
	} else {
		err = newTransfer(f, anchor, offer).run(ctx)
	}
	if err == nil {
		err = f.staging.Install(m, offer.GetCount())
	}
	if errors.Is(err, store.ErrWrongChecksum) {
		err = &donorError{donor: anchor, err: err}
	}
	if failure, ok := errors.AsType[*donorError](err); ok {
		f.blame(failure, false)
	}
	if err != nil {
		return m, errors.Join(err, f.staging.Flush())
	}
	return m, nil
}

// open returns the first offer from a storage member. It doesn't wait long for one that may be dead.
func (f *fetch) open(ctx context.Context) (anchor ids.Device, offer *catchuppb.Offer, err error) {
	type answer struct {
		from  ids.Device
		offer *catchuppb.Offer
		err   *donorError
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	donors, request, patience := f.available(f.Trusted()), f.openRequest(), f.patience
	answers := make(chan answer, len(donors))
	err = errNoDonor
	for asked, answered := 0, 0; answered < len(donors); {
		var next <-chan time.Time
		if asked < len(donors) {
			donor := donors[asked]
			asked++
			next = time.After(askNextAfter)
			calls.Go(func() {
				reply, err := f.call(ctx, donor, request, patience)
				if err == nil && (reply.GetOffer() == nil || reply.GetOffer().GetState().GetIndex() < f.AtLeast) {
					err = &donorError{donor: donor, err: errBadReply}
				}
				answers <- answer{donor, reply.GetOffer(), err}
			})
		}
		select {
		case a := <-answers:
			if a.err == nil {
				return a.from, a.offer, nil
			}
			answered, err = answered+1, a.err
			f.blame(a.err, false)
		case <-next:
		}
	}
	return ids.Device{}, nil, err
}

func (f *fetch) openRequest() *catchuppb.Request {
	// After a timeout the link may be too slow for a whole strand in one reply.
	open := &catchuppb.Open{AtLeast: f.AtLeast, Empty: f.staging.Extent() == 0 && f.patience == firstPatience}
	request := &catchuppb.Request{Version: version, Kind: &catchuppb.Request_Open{Open: open}}
	if len(f.available(f.Untrusted())) == 0 {
		// There is no point in comparing anything without a seat.
		request.Remaining = uint32(f.remaining)
	}
	return request
}

func (f *fetch) stageInline(anchor ids.Device, offer *catchuppb.Offer) error {
	err := f.staging.unpack(offer.GetContents(), int(min(offer.GetCount(), inlinePages)), func(i int, page *pages.Page) error {
		f.meter.done++
		return f.staging.Write(uint32(i), page)
	})
	if errors.Is(err, errBadReply) {
		return &donorError{donor: anchor, err: err}
	}
	return err
}

// call makes one request, and turns a refusal into an error. It may be used from any goroutine.
func (f *fetch) call(ctx context.Context, donor ids.Device, request *catchuppb.Request, patience time.Duration) (*catchuppb.Reply, *donorError) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	encoded, err := proto.Marshal(request)
	if err == nil {
		encoded, err = f.Call(ctx, donor, encoded)
	}
	if err != nil {
		if ctx.Err() != nil {
			err = ctx.Err()
		}
		return nil, &donorError{donor: donor, err: err}
	}
	reply := new(catchuppb.Reply)
	if proto.Unmarshal(encoded, reply) != nil {
		return nil, &donorError{donor: donor, err: errBadReply}
	}
	if refusal := reply.GetRefusal(); refusal != nil {
		return nil, &donorError{donor, refusal, errors.New("refused")}
	}
	return reply, nil
}

func (f *fetch) recordOf(donor ids.Device) *record {
	if f.records[donor] == nil {
		f.records[donor] = &record{window: firstWindow}
	}
	return f.records[donor]
}

// blame decides how long to leave a donor alone.
func (f *fetch) blame(e *donorError, peer bool) {
	r := f.recordOf(e.donor)
	var wait time.Duration
	switch {
	case e.busy():
		wait = min(max(time.Duration(e.refusal.GetRetryAfterMs())*time.Millisecond, firstPause), maxReturnIn)
	case peer && errors.Is(e.err, errBadReply):
		wait = forever
	case peer:
		wait = peerPause
	default:
		r.pause = min(max(2*r.pause, firstPause), maxPause)
		wait = r.pause
	}
	if until := time.Now().Add(wait); until.After(r.notBefore) {
		r.notBefore = until
	}
}

// available returns the donors that may be asked now.
func (f *fetch) available(donors []ids.Device) []ids.Device {
	now := time.Now()
	return slices.DeleteFunc(slices.Clone(donors), func(d ids.Device) bool { return f.recordOf(d).notBefore.After(now) })
}

// pause waits after a failed attempt, until another is worth making.
func (f *fetch) pause(ctx context.Context, cause error) {
	wait := lookAgainEvery
	failure, theirs := errors.AsType[*donorError](cause)
	if theirs && errors.Is(failure.err, context.DeadlineExceeded) {
		f.patience = min(2*f.patience, maxPatience)
	}
	if theirs || errors.Is(cause, errNoDonor) {
		donors := f.Trusted()
		if len(donors) == 0 {
			wait = firstPause
		}
		for _, d := range donors {
			wait = min(wait, time.Until(f.recordOf(d).notBefore))
		}
	}
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
}
