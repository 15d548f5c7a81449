package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

const (
	// The time allowed for a reply doubles each time that an attempt times out with nothing gained, for the sake of very slow links.
	firstPatience, maxPatience = 2 * time.Second, 8 * time.Second
	// askNextAfter is how long one storage member has to make an offer before the next is asked as well.
	askNextAfter = 400 * time.Millisecond
	// lagsPerOffer allows for opening a circuit, for the request and for a long reply.
	lagsPerOffer = 4
	forever      = 1000 * time.Hour
	// lookAgainEvery bounds a wait, since the lists of donors may change.
	lookAgainEvery = time.Second
	// Pages that took less than this to fetch are recent enough for the live feed to go on from.
	freshFor = 3 * time.Second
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
	// Referred, which may be nil, is told of devices that a storage member knows to be up to date. It must not block.
	Referred func([]ids.Device)
	// Spread, which may be nil, is told which of a donor's relays to use, by number. It must not block.
	Spread func(donor ids.Device, way int)
	// Arrived, which may be nil, counts the bytes that have come from a donor, those of unfinished replies included.
	Arrived func(donor ids.Device) int64
	// Failed, which may be nil, is called when a storage member has failed or is slow, since Trusted may then be out of date.
	Failed func()
	// Lag, which may be nil, is how long storage members have lately taken to answer anything.
	Lag func() time.Duration
	// Metered, which may be nil, reports whether bytes are too dear to spend on finding a faster donor.
	Metered func() bool
	// AtLeast is the lowest acceptable Mark.Index.
	AtLeast uint64
	// Replica, which may be nil, lets Fetch use the log: after the pages, and instead of them where that is less.
	Replica Replica
	// Await, which may be nil, is called before each attempt, and may hold it back.
	Await func(context.Context)
	// Reserve, which may be nil, can refuse a state for its size in bytes, or for that of its pages that are in use.
	Reserve func(bytes, used int64) error
	// Expendable, which may be nil, reports whether the present pages may be deleted to make room.
	Expendable func() bool
	// Vet, which may be nil, can refuse a state whose pages are all here, before they replace the present ones.
	// They have yet to be compared with the checksum.
	Vet func(ctx context.Context, staged pages.Source, mark store.Mark) error
	// Progress, which may be nil, is called a few times a second from Fetch's goroutine.
	Progress func(Progress)
}

func (o *Options) complete() {
	if o.Untrusted == nil {
		o.Untrusted = func() []ids.Device { return nil }
	}
	if o.Referred == nil {
		o.Referred = func([]ids.Device) {}
	}
	if o.Arrived == nil {
		o.Arrived = func(ids.Device) int64 { return 0 }
	}
	if o.Failed == nil {
		o.Failed = func() {}
	}
	if o.Metered == nil {
		o.Metered = func() bool { return false }
	}
	if o.Lag == nil {
		o.Lag = func() time.Duration { return 0 }
	}
	if o.Progress == nil {
		o.Progress = func(Progress) {}
	}
}

// Fetch brings p to a state that a storage member holds, and returns its mark. It keeps trying until that is installed
// or ctx ends. What it fetched is kept for the next call, in this process or another.
// Nobody else may advance p meanwhile.
func Fetch(ctx context.Context, p *store.Pages, o Options) (store.Mark, error) {
	f := newFetch(p, o)
	defer p.Repay()
	problem := errNoDonor
	for {
		if f.Await != nil {
			f.Await(ctx)
		}
		err := f.attempt(ctx)
		switch {
		case err == nil:
			f.meter.moving(0, time.Now())
			head := p.Head()
			defer head.Release()
			return head.Mark(), nil
		case errors.Is(err, store.ErrClosed):
			return store.Mark{}, err
		case ctx.Err() != nil:
			return store.Mark{}, fmt.Errorf("catch up: %w", ctx.Err())
		case !errors.Is(err, errNoDonor):
			problem = err
		}
		f.noteRoom(err)
		f.meter.waiting(f.remaining, problem, f.noRoom)
		f.pause(ctx, err)
	}
}

func newFetch(p *store.Pages, o Options) *fetch {
	o.complete()
	f := &fetch{Options: o, pages: p, meter: meter{report: o.Progress}, patience: firstPatience, records: map[ids.Device]*record{}}
	f.staging.turns = make(chan struct{}, maxUnpacking)
	f.scout = newScout(f)
	return f
}

// fetch is what outlasts an attempt.
type fetch struct {
	Options
	room
	pages     *store.Pages
	staging   staging
	meter     meter
	scout     *scout
	remaining int // the last estimate, in pages
	patience  time.Duration
	fruitful  bool // the latest attempt got more than an offer
	records   map[ids.Device]*record
	noRoom    error // what Reserve last said
	way       way
	helped    bool // by a peer, when the latest attempt began

	// incumbent is the storage member that has proved fastest, or was sending until it fell silent. This device's own link may be at fault,
	// so it is asked first, and for the same state: on a busy strand a newer one undoes much of the work.
	incumbent  ids.Device
	unfinished *transfer
	offered    time.Time // when its state first was
	// partial is the start of the next entry, as the incumbent sent it.
	partial []byte
}

// attempt catches up with one storage member.
func (f *fetch) attempt(ctx context.Context) (err error) {
	f.fruitful = false
	if f.refused > 0 && f.borrow(f.refused) != nil { // no donor need hold a state meanwhile
		return errNoTurn
	}
	donors := f.whomToAsk()
	if len(donors) == 0 {
		return errNoDonor
	}
	if f.staging.Staging, err = f.pages.Stage(); err != nil {
		return err
	}
	f.AtLeast = max(f.AtLeast, f.applied()) // an earlier attempt may have got further than the next donor
	anchor, offer, err := f.open(ctx, donors, f.openRequest())
	if err != nil {
		return err
	}
	if anchor != f.incumbent {
		f.partial = nil
	}
	f.incumbent = ids.Device{}
	err = f.take(ctx, anchor, offer)
	f.scout.rest()
	if faster, ok := errors.AsType[fasterError](err); ok {
		f.incumbent, f.partial = faster.donor, nil
		return f.attempt(ctx)
	}
	if errors.Is(err, pages.ErrHeavy) {
		// The log may have brought the replica past this offer, so the pages need another.
		f.way, f.AtLeast, f.unfinished, f.partial = byPages, max(f.AtLeast, f.applied()+1), nil, nil
		return f.attempt(ctx)
	}
	if failure, ok := errors.AsType[*donorError](err); !ok {
		f.unfinished, f.partial = nil, nil // whatever failed here may have lost some of it
	} else {
		f.blame(failure, false)
	}
	if err != nil {
		return errors.Join(err, f.staging.Flush())
	}
	return nil
}

// take acts on an offer.
func (f *fetch) take(ctx context.Context, anchor ids.Device, offer *catchuppb.Offer) error {
	count := int64(offer.GetCount())
	if f.strandBytes = (count - int64(offer.GetFree())) * pages.Size; f.Reserve != nil {
		if f.noRoom = f.Reserve(count*pages.Size, f.strandBytes); f.noRoom != nil {
			return &donorError{donor: anchor, err: f.noRoom} // so that it is asked less and less often
		}
	}
	if err := f.checkRoom(anchor); err != nil {
		return err
	}
	if !proto.Equal(offer.GetState(), f.unfinishedState()) {
		f.unfinished, f.offered = nil, time.Now()
	}
	if err := f.chooseWay(ctx, anchor, offer); err != nil {
		return err
	}
	if f.way == byLog && offer.LogBytes != nil {
		return newReplay(f, anchor, offer.GetLogBytes()).run(ctx)
	}
	if err := f.copyPages(ctx, anchor, offer); err != nil || f.Replica == nil {
		return err
	}
	if err := f.Replica.Installed(); err != nil || time.Since(f.offered) < freshFor {
		return err
	}
	// Comparing pages again might never overtake a busy strand. Its log is a tenth of the size.
	f.way = byLog
	return newReplay(f, anchor, 0).run(ctx)
}

func (f *fetch) copyPages(ctx context.Context, anchor ids.Device, offer *catchuppb.Offer) (err error) {
	if len(offer.GetContents()) > 0 {
		err = f.stageInline(anchor, offer)
	} else {
		err = f.transferOf(anchor, offer).run(ctx)
	}
	if err != nil {
		return err
	}
	f.unfinished, f.partial = nil, nil
	state := offer.GetState()
	mark := store.Mark{
		Index: state.GetIndex(), Term: offer.GetTerm(), Position: offer.GetPosition(),
		Checksum: pages.Checksum(state.GetChecksum()), Meta: offer.GetMeta(),
	}
	if f.Vet != nil {
		if err := f.Vet(ctx, stagedState{f.staging.Staging, offer.GetCount()}, mark); err != nil {
			return err
		}
	}
	err = f.staging.Install(mark, offer.GetCount())
	if errors.Is(err, store.ErrWrongChecksum) {
		return &donorError{donor: anchor, err: err}
	}
	return err
}

// stagedState is a [pages.Source] of what is about to be installed.
type stagedState struct {
	*store.Staging
	count uint32
}

func (s stagedState) Count() uint32 { return s.count }

// maxOfferedPages is twice the largest strand. Pages that hold nothing don't travel, so a few bytes can offer any number.
const maxOfferedPages = 16 << 30 / pages.Size

// open returns the first offer from a storage member. It doesn't wait long for one that may be dead.
func (f *fetch) open(ctx context.Context, donors []ids.Device, request *catchuppb.Request) (anchor ids.Device, offer *catchuppb.Offer, err error) {
	type answer struct {
		from  ids.Device
		offer *catchuppb.Offer
		err   *donorError
		took  time.Duration
	}
	var calls task.Group
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	// An offer may hold a whole strand, so asking twice adds much to the work of members that are only slow.
	slack := lagsPerOffer * max(f.Lag()-askNextAfter/2, 0)
	patience := f.patience + slack
	answers := make(chan answer, len(donors))
	for asked, answered := 0, 0; answered < len(donors); {
		var next <-chan time.Time
		if asked < len(donors) {
			donor := donors[asked]
			asked++
			next = time.After(askNextAfter + slack)
			calls.Go(func() {
				began, got := time.Now(), answer{from: donor}
				defer func() { answers <- got }()
				reply, err := f.call(ctx, donor, request, patience)
				if err == nil && (reply.GetOffer() == nil || reply.GetOffer().GetState().GetIndex() < f.AtLeast || reply.GetOffer().GetCount() > maxOfferedPages) {
					err = &donorError{donor: donor, err: errBadReply}
				}
				got = answer{donor, reply.GetOffer(), err, time.Since(began)}
			})
		}
		select {
		case a := <-answers:
			if r := f.recordOf(a.from); a.err == nil || a.err.busy() {
				r.opening = min(a.took, cmp.Or(r.opening, a.took))
			}
			if a.err == nil {
				return a.from, a.offer, nil
			}
			if ctx.Err() != nil {
				return ids.Device{}, nil, ctx.Err() // no donor is to blame
			}
			answered, err = answered+1, a.err
			f.blame(a.err, false)
		case <-next:
		}
	}
	return ids.Device{}, nil, err
}

// whomToAsk lists the storage members to ask for an offer now. A receiver that a new peer can help needn't wait for a seat.
func (f *fetch) whomToAsk() (donors []ids.Device) {
	trusted := f.Trusted()
	helped := f.hasPeer()
	if helped && !f.helped {
		for _, d := range trusted {
			if r := f.recordOf(d); r.queueing {
				r.notBefore = time.Time{}
			}
		}
	}
	f.helped, donors = helped, f.available(trusted)
	if i := slices.Index(donors, f.incumbent); i > 0 {
		donors = slices.Insert(slices.Delete(donors, i, i+1), 0, f.incumbent)
	}
	return donors
}

func (f *fetch) openRequest() *catchuppb.Request {
	extent := f.staging.Extent()
	return &catchuppb.Request{Version: version, Remaining: uint32(f.remaining), Kind: &catchuppb.Request_Open{Open: &catchuppb.Open{
		AtLeast: f.AtLeast, Applied: f.applied(), Resume: f.unfinishedState(), Extent: extent, Helped: f.helped,
		// After a timeout the link may be too slow for a whole strand in one reply.
		Empty: extent == 0 && f.patience == firstPatience,
	}}}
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

// pause waits after a failed attempt, until another is worth making.
func (f *fetch) pause(ctx context.Context, cause error) {
	wait := lookAgainEvery
	failure, theirs := errors.AsType[*donorError](cause)
	if theirs && failure.timedOut() && !f.fruitful {
		f.patience = min(2*f.patience, maxPatience)
	}
	if theirs || errors.Is(cause, errNoDonor) {
		donors := f.Trusted()
		if len(donors) == 0 {
			wait = timing.FirstRetry
		} else if !slices.ContainsFunc(donors, func(d ids.Device) bool { return !f.recordOf(d).queueing }) {
			wait = maxReturnIn // listing donors may probe them, and a crowd that came together would do so together
		}
		for _, d := range donors {
			wait = min(wait, time.Until(f.recordOf(d).notBefore))
		}
	}
	for wait > 0 && task.Sleep(ctx, min(wait, lookAgainEvery)) && f.hasPeer() == f.helped {
		wait -= lookAgainEvery
	}
}

func (f *fetch) hasPeer() bool { return f.way != byLog && len(f.available(f.Untrusted())) > 0 }
