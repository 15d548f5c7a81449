package catchup

import (
	"context"
	"encoding/binary"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

// Replica is the owner of the pages that [Fetch] works on. It is called from Fetch's goroutine.
type Replica interface {
	// Applied returns the index of the present state, or 0 if entries can't be applied to it.
	Applied() uint64
	// Apply advances through the next entries, as a donor's [Log] encoded them. It must not keep the slices.
	Apply(entries [][]byte) error
	// Installed says that the pages have been replaced.
	Installed() error
}

func (f *fetch) applied() uint64 {
	if f.Replica == nil {
		return 0
	}
	return f.Replica.Applied()
}

// way is how a gap is filled. It is chosen once, and byLog gives way to pages only where the log is gone.
type way int

const (
	undecided way = iota
	byLog
	byPages
)

const (
	// A log of up to shortLog bytes is taken without asking what the pages would cost.
	shortLog      = 1 << 20
	sampledGroups = 8
	// pageCost is a guess at a page's bytes on the wire, with its share of the digests.
	pageCost = 3000
)

// chooseWay compares the log's size with that of the pages that differ, going by a sample of groups.
func (f *fetch) chooseWay(ctx context.Context, anchor ids.Device, offer *catchuppb.Offer) error {
	if f.way != undecided || offer.LogBytes == nil {
		return nil
	}
	count := offer.GetCount()
	held := min(count, f.staging.Extent())
	differing := float64(count - held)
	if offer.GetLogBytes() > shortLog && differing*pageCost < float64(offer.GetLogBytes()) {
		share, err := f.sample(ctx, anchor, offer.GetState(), held, count)
		if err != nil {
			return err
		}
		if (differing+share*float64(held))*pageCost < float64(offer.GetLogBytes()) {
			f.way = byPages
			return nil
		}
	}
	f.way = byLog
	return nil
}

// sample returns about what share of the first held pages differ.
func (f *fetch) sample(ctx context.Context, anchor ids.Device, state *catchuppb.State, held, count uint32) (float64, error) {
	groups := (held + groupPages - 1) / groupPages
	differing, compared := make([]int, min(groups, sampledGroups)), 0
	calls, ctx := errgroup.WithContext(ctx)
	for i := range differing {
		group := uint32((2*i + 1) * int(groups) / (2 * len(differing)))
		from, to := groupRange(group, count)
		compared += int(to - from)
		calls.Go(func() error {
			return task.Guard(func() error {
				wants, err := findDifferences(f.asker(ctx, anchor, f.patience), f.staging, state, count, span{group, 1})
				differing[i] = len(wants)
				return err
			})
		})
	}
	err, total := calls.Wait(), 0
	task.Repanic(err)
	for _, n := range differing {
		total += n
	}
	return float64(total) / float64(max(compared, 1)), err
}

// replay applies a storage member's log until it reaches the end.
type replay struct {
	pipeline[piece]
	anchor *source
	after  uint64

	asked, received uint64           // offsets in the stream; all before received has arrived
	size            uint64           // the donor's estimate of where it ends
	early           map[uint64]piece // arrived out of turn
	ended           bool
}

type piece struct {
	offset uint64
	length uint32
	*catchuppb.Piece
}

func newReplay(f *fetch, anchor ids.Device, size uint64) *replay {
	held := uint64(len(f.partial))
	return &replay{
		pipeline: newPipeline[piece](f), anchor: f.sourceFor(anchor), after: f.applied(),
		asked: held, received: held, size: size, early: map[uint64]piece{},
	}
}

func (r *replay) run(ctx context.Context) error {
	defer r.drain(func(o outcome[piece]) error { r.landed(o); return nil })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ticker := time.NewTicker(timing.Progress)
	defer ticker.Stop()

	for !r.ended && r.applied() > 0 {
		now, rest := time.Now(), max(r.size, r.received)-r.received
		r.remaining = logWeight(rest)
		if err := r.borrow(store.LogCost(int64(min(rest, maxOfferedPages*pages.Size)))); err != nil {
			return err
		}
		r.meter.moving(int(rest/pages.Size)+1, now)
		for r.anchor.hasRoom() && r.asked-r.received < maxAhead {
			r.ask(ctx)
		}
		if err := r.await(ctx, r.anchor, ticker.C, r.settle); err != nil {
			return err
		}
	}
	return nil
}

// ask requests the next piece. The end is known only when a piece comes back short, so some requests lie beyond it.
func (r *replay) ask(ctx context.Context) {
	weight := r.anchor.chunk()
	// A short log is over too soon to need steady replies. A whole crowd asks for one after it has dozed through an
	// overload, by the link that was overloaded.
	if r.size <= shortLog {
		weight = min(2*weight, maxGet)
	}
	p := piece{offset: r.asked, length: uint32(weight * logBytesPerPage)}
	r.asked += uint64(p.length)
	request := &catchuppb.Request{
		Remaining: uint32(max(1, r.remaining)), // the donor frees the seat when the stream ends
		Kind:      &catchuppb.Request_Tail{Tail: &catchuppb.Tail{After: r.after, Offset: p.offset, Length: p.length}},
	}
	r.start(ctx, r.anchor, weight, func(ask asker) (piece, error) {
		reply, err := ask(request)
		if p.Piece = reply.GetPiece(); err == nil && (p.Piece == nil || len(p.GetData()) > int(p.length)) {
			err = errBadReply
		}
		return p, err
	})
}

func (r *replay) settle(o outcome[piece]) error {
	r.landed(o)
	p := o.result
	if o.err != nil {
		return o.err
	}
	if r.early[p.offset] = p; len(p.GetData()) > 0 {
		r.size = p.offset + uint64(len(p.GetData())) + p.GetRest()
	}
	before := r.received
	for p, ok := r.early[r.received]; ok && !r.ended; p, ok = r.early[r.received] {
		delete(r.early, p.offset)
		r.partial = append(r.partial, p.GetData()...)
		r.received += uint64(len(p.GetData()))
		r.ended = len(p.GetData()) < int(p.length)
	}
	r.meter.done += int(r.received/pages.Size - before/pages.Size)
	return r.applyWhole()
}

// applyWhole applies the entries that have arrived in full.
func (r *replay) applyWhole() error {
	var entries [][]byte
	for {
		length, n := binary.Uvarint(r.partial)
		if n <= 0 || length > uint64(len(r.partial)-n) {
			break
		}
		entries, r.partial = append(entries, r.partial[n:][:length]), r.partial[n+int(length):]
	}
	if len(entries) == 0 {
		return nil
	}
	return r.Replica.Apply(entries)
}
