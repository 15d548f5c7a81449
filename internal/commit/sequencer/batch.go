package sequencer

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/waits"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/trust/roster"
)

const (
	maxBatchVerdicts = 512
	maxBatchPages    = 512
	// A batch also ends once it has bulkyPages more than pagesPerVerdict for each, as payments never do. Those pages are
	// likely to be new bytes, and other strands' entries can't overtake one that has begun to cross a link.
	bulkyPages, pagesPerVerdict = 32, 4
	// maxKeptResults bounds the results of one write that a batch carries for the next leader. So many end the batch.
	maxKeptResults = 256 << 10

	// Batches are spaced so that about batchesPerTrip are in flight: more would cost messages, syncs and bytes
	// on every replica, and fewer would add to each commit's wait.
	batchesPerTrip = 8
	maxSpacing     = 10 * time.Millisecond

	// maxPagesProposedInPlace bounds what the task that runs SQL encodes itself.
	maxPagesProposedInPlace = 64

	// maxBatchAge bounds how far a transaction's time, which is its batch's, lags while that can't be cut.
	maxBatchAge = time.Second

	maxFlights     = 256
	maxFlightPages = 32_000
)

// batch is a run of transactions that share one log entry.
type batch struct {
	opened  time.Time
	now     time.Time // the strand's time for all of them
	latest  time.Time // how late it may really be
	commits uint64
	seats   uint64 // of the commits
	// leap is how many positions it passes over. It then has no commit.
	leap          uint64
	rosterChanged bool
	rosterIDs     []string
	// rosterNarrowed says that someone may have lost something by the last change of roster.
	rosterNarrowed bool
	roundEnded     bool
	// endsKeys says that a key has got its outcome without a commit.
	endsKeys bool
	// uncertain says that a verdict rests on this member still being the leader, though no page changed.
	uncertain bool

	// bulky says that it holds a large write that wasn't staged. Whatever was ordered behind it, even before it reached the
	// links, could get no answer until it had crossed them.
	bulky bool

	// paced says that it has a step of an overhaul, or of clearing up after one.
	paced   bool
	sources []uint32 // as in [pages.Encoder]

	// lastTried is its last program that had a trial. No other can be large.
	lastTried *jobID
	verdicts  map[ids.Device]*wire.Verdicts
	// lacking holds the verdicts whose results must be sought first.
	lacking     map[ids.Device]*wire.Verdicts
	count       int
	answerBytes int
	results     wire.Results
	timelines   []waits.Timeline
	wakeUps     []roster.PushAddress
	hurried     []string
	// claims give back the memory of its large writes.
	claims []func()
	recording

	base    layers // the state before it
	changes pages.Changes
	// parcel, unless nil, opens the bytes that were staged for its last write.
	parcel func() (*pages.Parcel, error)
	tables []string
	owners engine.Owners
	cutAt  time.Time
	// bytes is the size of its delta, once that has been encoded.
	bytes  int
	index  uint64
	landed chan struct{} // nil unless someone waits for it
}

func newBatch(opened, now time.Time) *batch {
	return &batch{opened: opened, now: now, verdicts: map[ids.Device]*wire.Verdicts{}}
}

func (b *batch) add(to ids.Device, v *wire.Verdict) { b.addTo(b.verdicts, to, v) }

func (b *batch) addLacking(to ids.Device, v *wire.Verdict) {
	if b.lacking == nil {
		b.lacking = map[ids.Device]*wire.Verdicts{}
	}
	b.addTo(b.lacking, to, v)
}

func (b *batch) addTo(lists map[ids.Device]*wire.Verdicts, to ids.Device, v *wire.Verdict) {
	list := lists[to]
	if list == nil {
		list = new(wire.Verdicts)
		lists[to] = list
	}
	list.Verdicts = append(list.Verdicts, v)
	b.count++
	b.answerBytes += len(v.GetResults())
}

// whenLanded returns a channel that is closed once the batch has committed.
func (b *batch) whenLanded() <-chan struct{} {
	if b.landed == nil {
		b.landed = make(chan struct{})
	}
	return b.landed
}

func (b *batch) keepResults(position uint64, results []byte) {
	if len(results) == 0 || len(results) > maxKeptResults {
		return
	}
	b.results.Positions, b.results.Results = append(b.results.Positions, position), append(b.results.Results, results)
}

// full reports that nothing more may join. A removal ends its batch, so that it has an exact place.
// A round's commits get their verdicts only at its end.
func (b *batch) full(w *engine.Writer) bool {
	return b.rosterNarrowed || b.leap != 0 || b.roundEnded || b.parcel != nil || b.bulky || b.paced || b.count >= maxBatchVerdicts || time.Since(b.opened) > maxBatchAge ||
		w.Dirty() >= min(maxBatchPages, bulkyPages+pagesPerVerdict*max(b.count, int(b.commits))) || b.answerBytes > maxKeptResults
}

// untilCut says whether a batch is open, and how long to wait before cutting it or else before going idle.
func (h *head) untilCut(busy bool) (wait time.Duration, open bool) {
	if h.open == nil {
		return idleAfter, false
	}
	flying, dirty, trip := h.flights.load()
	spacing := min(trip/batchesPerTrip, maxSpacing)
	switch {
	case flying >= maxFlights || dirty >= maxFlightPages:
		return idleAfter, true // a landing wakes the sequencer
	case h.open.full(h.writer):
		return 0, true
	case h.round.left > 0: // a round in one entry reaches its devices soonest
		return maxSpacing - time.Since(h.open.opened), true
	case busy && h.open.count < h.backlog/2: // the queue is the wait, and fewer batches shorten it
		return maxSpacing/2 - time.Since(h.open.opened), true
	case busy:
		return max(spacing, timing.Granularity/2) - time.Since(h.open.opened), true
	case flying == 0 || spacing < timing.Granularity && flying < 2:
		// A timer can't keep so short a spacing, so the return of a batch is used in its place.
		return 0, true
	default:
		return max(spacing, timing.Granularity) - time.Since(h.lastCut), true
	}
}

// cut hands the open batch to the pipeline. The next is built on top of it at once.
func (h *head) cut() error {
	h.settleClaims()
	b := h.open
	h.open = nil
	h.batching.Store(false)
	h.closeIndexBuilds(h.isGone)
	h.endOverhaulIfGone()
	if err := h.signTenure(); err != nil {
		return err
	}
	if err := h.nameLeader(b); err != nil {
		return err
	}
	if err := h.memory.save(); err != nil {
		return err
	}
	b.changes, b.tables = h.writer.Cut()
	b.owners = h.writer.TakeOwners(h.Replica.Followed())
	b.steps, b.position = h.writer.TakeSteps(), h.position
	if len(b.changes.Pages) == 0 && !b.uncertain && h.flights.count() == 0 {
		h.announce(b, h.Replica.State().Index) // these verdicts were all committed before
		return nil
	}
	h.lastCut = time.Now()
	b.base, b.cutAt = *h.pages, h.lastCut
	*h.pages = layers{count: b.changes.Count}
	// Handing a small batch over would only add a waking, unless there is SQL to run meanwhile.
	if b.rosterChanged && h.RosterAhead != nil {
		h.RosterAhead(h.roster)
	}
	small := len(b.changes.Pages) <= maxPagesProposedInPlace && !b.paced
	if h.flights.takeOff(b, small && !h.heavy) {
		h.propose(b)
	} else {
		h.proposer.Kick()
	}
	return nil
}

// proposals is what each entry takes over from the one before. It belongs to whoever proposes the next batch.
type proposals struct {
	sum   pages.Checksum
	named []string
}

func (h *head) proposeCuts() {
	b, more := h.flights.nextCut()
	if more {
		h.proposer.Kick()
	}
	if b == nil {
		return
	}
	if len(b.changes.Pages) > maxBatchPages || b.paced {
		h.proposer.Detach()
	}
	h.propose(b)
}

func (b *batch) encode(before pages.Checksum) (delta []byte, after pages.Checksum, err error) {
	var parcel *pages.Parcel
	if b.parcel != nil {
		if parcel, err = b.parcel(); err != nil {
			return nil, 0, err
		}
		b.parcel = nil // which holds as much memory as the write
	}
	return (&pages.Encoder{Sources: b.sources}).EncodeWith(parcel, &b.base, before, b.changes)
}

// propose encodes the next batch and appends it to the log.
func (h *head) propose(b *batch) {
	delta, after, err := b.encode(h.sum)
	if err == nil && b.recorded {
		err = b.encodeRecord(len(delta))
	}
	// Until the batch is known by its index, this keeps the replica from recycling its pages: see [head.readPages].
	base := b.base
	b.base = layers{}
	defer base.release()
	entry := &wire.Batch{Before: uint64(h.sum), After: uint64(after), Commits: b.commits + b.leap, Seats: b.seats + b.leap, Delta: delta}
	entry.RosterChanged, entry.RosterIds, entry.EndsKeys = b.rosterChanged, b.rosterIDs, b.endsKeys && b.commits == b.seats
	if tables := applicationTables(b.tables); len(tables) > 0 && !slices.Equal(tables, h.named) {
		entry.Tables, h.named = tables, tables
	}
	if errors.Is(err, pages.ErrTooLarge) {
		h.Oversized.last.Store(b.lastTried)
	}
	var index uint64
	if err == nil && h.ctx.Err() == nil {
		h.Replica.Prepare(h.sum, after, b.changes, b.owners)
		index, err = h.Propose(wire.MarshalEntry(entry, &b.results))
	}
	if err != nil && h.ctx.Err() == nil {
		h.Logger.Warn("a batch could not be proposed, so the sequencer is starting over", "error", err)
	}
	if err != nil || index == 0 {
		h.Stop()
		return
	}
	h.sum, b.bytes = after, len(delta)
	h.sendEarly(b, index, after)
	h.flights.proposed(b, index)
	base.release()
	h.Applied()
}

// Oversized remembers a transaction whose delta would not fit in an entry, although it did in its trial. That shows
// only once later batches have been built on it, so the head is thrown away, and the transaction is rejected when its device sends it again.
// A batch ends with any large transaction, so the last one is to blame.
type Oversized struct{ last atomic.Pointer[jobID] }

func (o *Oversized) holds(j *job) bool {
	last := o.last.Load()
	return last != nil && *last == j.id()
}

// Applied releases the verdicts of every batch that the replica has applied.
func (s *Sequencer) Applied() {
	state := s.Replica.State()
	if state.Term != s.Term {
		return // another leader's entries may have replaced this one's
	}
	landed := s.flights.land(state.Index)
	for _, b := range landed {
		s.announce(b, b.index)
	}
	if len(landed) > 0 && s.batching.Load() || slices.ContainsFunc(landed, isBulky) {
		s.task.Kick()
	}
}

func (s *Sequencer) announce(b *batch, index uint64) {
	now := s.Time()
	for _, release := range b.claims {
		release()
	}
	if b.landed != nil {
		close(b.landed)
	}
	for _, list := range b.verdicts {
		list.Index, list.TimeMs = index, now.UnixMilli()
	}
	s.account(b)
	if s.tell(b.verdicts); b.lacking != nil {
		s.seekResults(b.lacking, index)
	}
	s.Replica.Name(b.hurried)
	for _, address := range b.wakeUps {
		s.WakeUp(s.Strand, address)
	}
}

// flights are the batches that have been cut and not yet applied, oldest first.
type flights struct {
	mu      sync.Mutex
	batches []*batch
	// cuts are the last of them, which the proposer has yet to take.
	cuts  []*batch
	dirty int
	trip  time.Duration // from cut to commit, smoothed
}

func (f *flights) load() (count, dirty int, trip time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.batches), f.dirty, f.trip
}

func (f *flights) count() int {
	count, _, _ := f.load()
	return count
}

func isBulky(b *batch) bool { return b.bulky }

func (f *flights) hasBulky() bool { return f.has(isBulky) }

func (f *flights) has(matches func(*batch) bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.batches, matches)
}

// takeOff adds a batch. The caller may propose it if it wants to, and all before it have been. Otherwise the proposer will.
func (f *flights) takeOff(b *batch, wanted bool) (mayPropose bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	mayPropose = wanted && (len(f.batches) == 0 || f.batches[len(f.batches)-1].index != 0)
	if !mayPropose {
		f.cuts = append(f.cuts, b)
	}
	f.batches, f.dirty = append(f.batches, b), f.dirty+len(b.changes.Pages)
	return mayPropose
}

func (f *flights) nextCut() (b *batch, more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.cuts) > 0 {
		b = f.cuts[0]
		f.cuts = slices.Delete(f.cuts, 0, 1)
	}
	return b, len(f.cuts) > 0
}

func (f *flights) list() []*batch {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.batches)
}

// changesAfter returns those of the listed batches that a replica lacks at an index.
func (f *flights) changesAfter(listed []*batch, applied uint64) (lacking []pages.Changes) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range listed {
		if b.index == 0 || b.index > applied {
			lacking = append(lacking, b.changes)
		}
	}
	return lacking
}

func (f *flights) proposed(b *batch, index uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	b.index = index
}

func (f *flights) land(applied uint64) (landed []*batch) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(f.batches) > 0 && f.batches[0].index != 0 && f.batches[0].index <= applied {
		b := f.batches[0]
		f.batches[0], f.batches, f.dirty = nil, f.batches[1:], f.dirty-len(b.changes.Pages)
		f.trip += (time.Since(b.cutAt) - f.trip) / 8
		landed = append(landed, b)
	}
	return landed
}

// layers is a committed snapshot with the batches in flight on top. It is a [pages.Source].
type layers struct {
	base  replica.Snapshot
	above []pages.Changes // oldest first
	count uint32
}

func (l *layers) isHeld() bool { return l.base.Snapshot != nil }

// release leaves only the count.
func (l *layers) release() {
	if l.isHeld() {
		l.base.Release()
		*l = layers{count: l.count}
	}
}

func (l *layers) Count() uint32 { return l.count }

func (l *layers) Read(n uint32, dst *pages.Page) error {
	if page := l.Lend(n); page != nil {
		*dst = *page
		return nil
	}
	return l.base.Read(n, dst)
}

var unwritten pages.Page

func (l *layers) Lend(n uint32) *pages.Page {
	for _, layer := range slices.Backward(l.above) {
		if page := layer.Pages[n]; page != nil {
			return page
		}
		if n >= layer.Count {
			return &unwritten
		}
	}
	if n >= l.base.Count() {
		return &unwritten
	}
	return l.base.Lend(n)
}
