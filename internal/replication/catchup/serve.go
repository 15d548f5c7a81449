package catchup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
	"github.com/strandline/strandline/internal/sql/engine"
)

const (
	// maxRequest is well above the size of any honest request.
	maxRequest = 4096
	// A request that has waited this long for its turn, while the link has run dry, shows that cores are the scarcer.
	// Its pages go uncompressed, which takes a quarter of the time.
	hurryAfter = 5 * time.Millisecond
	// While requests wait longer than noRoomAfter no transfer begins, so that those which have begun end, and no receiver
	// takes the wait for silence. Those that are put off come back returnGap apart.
	noRoomAfter, returnGap = askNextAfter / 4, 5 * time.Millisecond
)

var (
	errBadRequest = errors.New("malformed catch-up request")
	errDropped    = errors.New("the transfer was ended")
)

// Holdings is what a donor has of one strand.
type Holdings struct {
	// Head returns the latest snapshot, which Serve releases, or nil if the replica has none fit to give.
	Head func() *store.Snapshot
	// Since is the position at which the receiver joined. An earlier state may have rows that it must not see.
	Since uint64
	// Log may be nil.
	Log Log
	// Peers, which may be nil, picks a few up-to-date devices that the receiver might ask instead.
	Peers func() []ids.Device
	// Backlogged, which may be nil, reports whether earlier replies to the receiver are still waiting for the link.
	Backlogged func() bool
	// Pressing lets the receiver go ahead of those who wait, as a storage member should.
	Pressing bool
}

// Serve answers one request. It may block, so give it a goroutine. The caller checks that from is a member.
// A refusal is a reply. An error means that the request was bad, or that the device must get nothing.
func (d *Donor) Serve(ctx context.Context, from ids.Device, strand ids.Strand, h Holdings, request []byte) ([]byte, error) {
	r := new(catchuppb.Request)
	if len(request) > maxRequest || proto.Unmarshal(request, r) != nil {
		return nil, errBadRequest
	}
	if r.GetVersion() != version {
		return proto.Marshal(refuse(catchuppb.Refusal_OTHER_VERSION))
	}
	if !wellFormed(r) {
		return nil, errBadRequest
	}
	j := newJob(h, r)
	defer j.recycle()
	reply, err := d.serve(ctx, visitor{strand, from}, h, j)
	switch {
	case errors.Is(err, store.ErrSnapshotExpired), errors.Is(err, errLogGone):
		reply = refuse(catchuppb.Refusal_GONE)
	case errors.Is(err, store.ErrDamaged):
		if reply = refuse(catchuppb.Refusal_DAMAGED); d.OnDamage != nil {
			d.OnDamage(strand)
		}
	case err != nil:
		return nil, fmt.Errorf("serve catch-up: %w", err)
	}
	return proto.Marshal(reply)
}

func wellFormed(r *catchuppb.Request) bool {
	switch kind := r.GetKind().(type) {
	case *catchuppb.Request_Open:
		return r.GetState() == nil
	case *catchuppb.Request_Compare:
		size := len(kind.Compare.GetDigests())
		return r.GetState() != nil && size%pages.DigestSize == 0 && size <= maxCompare*pages.DigestSize
	case *catchuppb.Request_Tail:
		return r.GetState() == nil && kind.Tail.GetLength() > 0 && kind.Tail.GetLength() <= maxGet*logBytesPerPage
	case *catchuppb.Request_Get:
		count := len(kind.Get.GetPages())
		return count <= maxGet && (r.GetState() != nil || len(kind.Get.GetPrefixes()) == count)
	}
	return false
}

func refuse(reason catchuppb.Refusal_Reason) *catchuppb.Reply {
	return &catchuppb.Reply{Kind: &catchuppb.Reply_Refusal{Refusal: &catchuppb.Refusal{Reason: reason}}}
}

func busy(wait time.Duration) *catchuppb.Reply {
	reply := refuse(catchuppb.Refusal_BUSY)
	reply.GetRefusal().RetryAfterMs = uint32(max(wait, minReturnIn).Milliseconds()) + 1
	return reply
}

// putOff returns how long a receiver should stay away, so that a crowd comes back as a trickle.
func (d *Donor) putOff(now time.Time) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	wait := max(d.lastReturn.Sub(now), minReturnIn) + returnGap
	if wait > timing.BackgroundRetry {
		return timing.BackgroundRetry + rand.N(timing.BackgroundRetry)
	}
	d.lastReturn = now.Add(wait)
	return wait
}

// job is an admitted request, and what it is about.
type job struct {
	request  *catchuppb.Request
	log      Log
	since    uint64
	demand   demand
	visit    *visit
	snapshot *store.Snapshot // retained
	tail     *tail
	// contents holds the reply's bulk until that has been encoded. A job has none while it waits.
	contents *pageBuffer
}

func newJob(h Holdings, r *catchuppb.Request) *job {
	weight := len(r.GetGet().GetPages()) + logWeight(uint64(r.GetTail().GetLength()))
	return &job{request: r, log: h.Log, since: h.Since, demand: demand{weight, r.GetRemaining(), h.Pressing}}
}

func (j *job) recycle() {
	if j.contents != nil {
		buffers.Put(j.contents)
	}
}

// suits reports whether a state is new enough to be offered.
func (j *job) suits(s *store.Snapshot) bool {
	return s.Mark().Index >= j.request.GetOpen().GetAtLeast() && s.Mark().Position >= j.since
}

func (d *Donor) serve(ctx context.Context, who visitor, h Holdings, j *job) (reply *catchuppb.Reply, err error) {
	r := j.request
	// A strand waits for its storage members, and a person for a first copy. The rest have a replica that can be read meanwhile.
	class := loop.Copies
	if h.Pressing || r.GetOpen().GetEmpty() {
		class = loop.AwaitedCopies
	} else if r.GetOpen() != nil && r.GetOpen().GetResume() == nil && d.budget.LagOf(class) >= noRoomAfter {
		return busy(d.putOff(time.Now())), nil
	}
	if refusal := d.receive(who, h, j); refusal != nil {
		return j.refer(refusal, h), nil
	}
	defer j.snapshot.Release()

	if reply, err = d.answerInTurn(ctx, class, h, j); err == nil {
		j.refer(reply, h)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.queued--; d.visits[who.strand][who.device] != j.visit {
		return nil, errDropped
	}
	if err != nil {
		return nil, err
	}
	if j.visit.seated {
		reply.Way = new(j.visit.way)
	}
	if piece := reply.GetPiece(); piece != nil && len(piece.GetData()) < int(r.GetTail().GetLength()) {
		j.visit.finish()
	}
	return reply, nil
}

func (d *Donor) answerInTurn(ctx context.Context, class loop.Class, h Holdings, j *job) (*catchuppb.Reply, error) {
	queued := time.Now()
	done, err := d.budget.Turn(ctx, class)
	if err != nil {
		return nil, err
	}
	defer done()
	return j.answer(time.Since(queued) > hurryAfter && (h.Backlogged == nil || !h.Backlogged()))
}

// receive admits a job, against the present head if it names no state.
func (d *Donor) receive(who visitor, h Holdings, j *job) (refusal *catchuppb.Reply) {
	r := j.request
	if r.GetState() != nil {
		return d.admit(who, nil, j)
	}
	if r.GetOpen() != nil {
		defer d.holdLog(who.strand)()
	}
	head := h.Head()
	if head != nil {
		defer head.Release()
	}
	if head == nil || !j.suits(head) || head.Mark().Index < r.GetTail().GetAfter() {
		return refuse(catchuppb.Refusal_BEHIND)
	}
	if open := r.GetOpen(); open.GetHelped() {
		j.demand.remaining = 0
	} else if open != nil && r.GetRemaining() == 0 {
		j.demand.remaining = estimate(head, h.Log, open)
	}
	return d.admit(who, head, j)
}

// estimate guesses how many pages a receiver needs, so that one that must wait hears so before it has compared any.
func estimate(head *store.Snapshot, log Log, open *catchuppb.Open) uint32 {
	count := head.Count()
	if log == nil || open.GetApplied() == 0 {
		return count - min(count, open.GetExtent())
	}
	if size, ok := log.SizeAfter(open.GetApplied()); ok {
		return min(count, uint32(logWeight(size)))
	}
	return count
}

// refer adds peers to the answer to an Open for a large transfer. A receiver with no pages has no roster to call them by.
func (j *job) refer(reply *catchuppb.Reply, h Holdings) *catchuppb.Reply {
	if j.request.GetOpen().GetExtent() > 0 && j.demand.remaining > smallTransfer && h.Peers != nil {
		for _, peer := range h.Peers() {
			reply.Peers = append(reply.Peers, peer[:])
		}
	}
	return reply
}

// admit queues a job and fills it in, or else returns a refusal.
func (d *Donor) admit(who visitor, head *store.Snapshot, j *job) (refusal *catchuppb.Reply) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return refuse(catchuppb.Refusal_BEHIND)
	}
	now, r := time.Now(), j.request
	v := d.arrive(who, now)
	if r.GetState() != nil && !v.holds(r.GetState()) {
		return refuse(catchuppb.Refusal_GONE)
	}
	if v.seated && !v.size.isSmall() {
		d.seats.capacity.pages += int(min(r.GetArrived(), maxCredit))
	}
	// Digests are never rationed, since they let the receiver take its pages from someone else.
	wait, admitted := minReturnIn, d.queued < maxQueued
	if admitted && r.GetCompare() == nil {
		wait, admitted = d.seats.admit(&v.ticket, j.demand, now)
	} else if admitted && v.seated {
		v.ticket.last = now // comparing is part of the transfer for which it has the seat
	}
	switch {
	case r.GetOpen() != nil:
		if v.tail = nil; !v.holds(r.GetOpen().GetResume()) || !j.suits(v.pin.snapshot) {
			v.pin = nil
		}
		if admitted && v.pin == nil {
			v.pin = d.pinFor(who.strand, head, j.suits, now)
		}
		admitted = admitted && v.pin != nil
	case r.GetTail() != nil && admitted && (v.tail == nil || v.tail.after != r.GetTail().GetAfter()):
		v.pin, v.tail = nil, &tail{after: r.GetTail().GetAfter()}
	}
	if !admitted {
		return busy(wait)
	}
	if j.visit, j.tail, j.snapshot = v, v.tail, head; r.GetOpen() != nil || r.GetState() != nil {
		j.snapshot, v.pin.used = v.pin.snapshot, now
	}
	j.snapshot.Retain()
	d.queued++
	return nil
}

func (j *job) answer(hurried bool) (*catchuppb.Reply, error) {
	j.contents = buffers.Get().(*pageBuffer)
	switch r, s, room := j.request, j.snapshot, j.contents[:0]; {
	case r.GetOpen() != nil:
		offer, err := offer(room, s, j.log, r.GetOpen())
		return &catchuppb.Reply{Kind: &catchuppb.Reply_Offer{Offer: offer}}, err
	case r.GetCompare() != nil:
		differences, err := compare(s, r.GetCompare())
		return &catchuppb.Reply{Kind: &catchuppb.Reply_Differences{Differences: differences}}, err
	case r.GetTail() != nil:
		piece, err := j.tail.read(room, j.log, s.Mark().Index, r.GetTail().GetOffset(), r.GetTail().GetLength())
		return &catchuppb.Reply{Kind: &catchuppb.Reply_Piece{Piece: piece}}, err
	default:
		found, err := get(room, s, r.GetGet(), hurried)
		return &catchuppb.Reply{Kind: &catchuppb.Reply_Pages{Pages: found}}, err
	}
}

func offer(room []byte, s *store.Snapshot, log Log, open *catchuppb.Open) (o *catchuppb.Offer, err error) {
	m := s.Mark()
	o = &catchuppb.Offer{
		State: &catchuppb.State{Index: m.Index, Checksum: uint64(m.Checksum)},
		Term:  m.Term, Position: m.Position, Meta: m.Meta, Count: s.Count(), Free: engine.FreePages(s),
	}
	if log != nil && open.GetApplied() > 0 && open.GetApplied() <= m.Index {
		if size, ok := log.SizeAfter(open.GetApplied()); ok {
			o.LogBytes = &size
		}
	}
	if open.GetEmpty() && s.Count() <= inlinePages {
		all := make([]uint32, s.Count())
		for n := range all {
			all[n] = uint32(n)
		}
		o.Contents, err = pack(room, s, all)
	}
	return o, err
}

func compare(s *store.Snapshot, c *catchuppb.Compare) (*catchuppb.Differences, error) {
	differences, group := new(catchuppb.Differences), c.GetFirstGroup()
	for theirs := range slices.Chunk(c.GetDigests(), pages.DigestSize) {
		digests, err := appendDigests(make([]byte, 0, groupPages*pages.DigestSize), group, s.Count(), s.Digest)
		if err != nil {
			return nil, err
		}
		if pages.DigestOf(digests) == pages.Digest(theirs) {
			digests = nil
		}
		differences.Groups = append(differences.Groups, digests)
		group++
	}
	return differences, nil
}

func get(room []byte, s *store.Snapshot, g *catchuppb.Get, plain bool) (found *catchuppb.Pages, err error) {
	found = &catchuppb.Pages{Plain: plain}
	var present []uint32
	for i, n := range g.GetPages() {
		has := n < s.Count()
		if has && i < len(g.GetPrefixes()) {
			digest, err := s.Digest(n)
			if err != nil {
				return nil, err
			}
			has = prefix(digest) == g.GetPrefixes()[i]
		}
		if has {
			present = append(present, n)
		} else {
			found.Lacking = append(found.Lacking, n)
		}
	}
	if plain {
		found.Contents, err = readInto(room[:cap(room)], s, present)
	} else {
		found.Contents, err = pack(room, s, present)
	}
	return found, err
}

// pack appends some pages, compressed.
func pack(dst []byte, s *store.Snapshot, numbers []uint32) ([]byte, error) {
	buffer := buffers.Get().(*pageBuffer)
	defer buffers.Put(buffer)
	plain, err := readInto(buffer[:], s, numbers)
	return pages.Compress(dst, plain), err
}

// readInto returns the part of buffer that it has filled with some pages.
func readInto(buffer []byte, s *store.Snapshot, numbers []uint32) ([]byte, error) {
	for i, n := range numbers {
		if err := s.Read(n, (*pages.Page)(buffer[i*pages.Size:])); err != nil {
			return nil, err
		}
	}
	return buffer[:len(numbers)*pages.Size], nil
}
