package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/catchup/catchuppb"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/store"
)

// maxRequest is well above the size of any honest request.
const maxRequest = 4096

var (
	errBadRequest = errors.New("malformed catch-up request")
	errDropped    = errors.New("the transfer was ended")
)

// Serve answers one request. It may block, so give it a goroutine. The caller checks that from is a member.
// head returns the strand's latest snapshot, which Serve releases, or nil if the replica has none fit to give.
// A refusal is a reply. An error means that nothing should be sent.
func (d *Donor) Serve(ctx context.Context, from ids.Device, strand ids.Strand, head func() *store.Snapshot, request []byte) ([]byte, error) {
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
	reply, err := d.serve(ctx, visitor{strand, from}, head, r)
	switch {
	case errors.Is(err, store.ErrSnapshotExpired):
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
	case *catchuppb.Request_Get:
		count := len(kind.Get.GetPages())
		return count <= maxGet && (r.GetState() != nil || len(kind.Get.GetPrefixes()) == count)
	}
	return false
}

func refuse(reason catchuppb.Refusal_Reason) *catchuppb.Reply {
	return &catchuppb.Reply{Kind: &catchuppb.Reply_Refusal{Refusal: &catchuppb.Refusal{Reason: reason}}}
}

func (d *Donor) serve(ctx context.Context, who visitor, head func() *store.Snapshot, r *catchuppb.Request) (*catchuppb.Reply, error) {
	var latest *store.Snapshot
	if r.GetState() == nil {
		if latest = head(); latest != nil {
			defer latest.Release()
		}
		if latest == nil || latest.Mark().Index < r.GetOpen().GetAtLeast() {
			return refuse(catchuppb.Refusal_BEHIND), nil
		}
	}
	v, s, refusal := d.admit(who, latest, r)
	if refusal != nil {
		return refusal, nil
	}
	defer s.Release()

	var reply *catchuppb.Reply
	var err error
	select {
	case d.workers <- struct{}{}:
		reply, err = answer(s, r)
		<-d.workers
	case <-ctx.Done():
		err = ctx.Err()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.queued--; d.visits[who] != v {
		return nil, errDropped
	}
	if err != nil {
		return nil, err
	}
	reply.Seatings = d.seats.seatings
	return reply, nil
}

// admit queues a request and returns the snapshot that it is about, retained, or else refuses it.
func (d *Donor) admit(who visitor, head *store.Snapshot, r *catchuppb.Request) (*visit, *store.Snapshot, *catchuppb.Reply) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.closed {
		return nil, nil, refuse(catchuppb.Refusal_BEHIND)
	}
	now := time.Now()
	v := d.arrive(who, now)
	if r.GetState() != nil && (v.pin == nil || !v.pin.is(r.GetState())) {
		return nil, nil, refuse(catchuppb.Refusal_GONE)
	}
	// Digests are never rationed, since they let the receiver take its pages from someone else.
	admitted := d.queued < maxQueued &&
		(r.GetCompare() != nil || d.seats.admit(&v.ticket, len(r.GetGet().GetPages()), r.GetRemaining(), now))
	if open := r.GetOpen(); open != nil {
		if v.pin = nil; admitted {
			v.pin = d.pinFor(who.strand, head, open.GetAtLeast(), now)
		}
		admitted = v.pin != nil
	}
	if !admitted {
		busy := refuse(catchuppb.Refusal_BUSY)
		busy.GetRefusal().RetryAfterMs = uint32(d.seats.returnIn(&v.ticket, now).Milliseconds()) + 1
		return nil, nil, busy
	}
	d.queued++
	if r.GetGet() != nil && r.GetState() == nil {
		return v, head.Retain(), nil
	}
	return v, v.pin.snapshot.Retain(), nil
}

func answer(s *store.Snapshot, r *catchuppb.Request) (*catchuppb.Reply, error) {
	switch {
	case r.GetOpen() != nil:
		offer, err := offer(s, r.GetOpen())
		return &catchuppb.Reply{Kind: &catchuppb.Reply_Offer{Offer: offer}}, err
	case r.GetCompare() != nil:
		differences, err := compare(s, r.GetCompare())
		return &catchuppb.Reply{Kind: &catchuppb.Reply_Differences{Differences: differences}}, err
	default:
		found, err := get(s, r.GetGet())
		return &catchuppb.Reply{Kind: &catchuppb.Reply_Pages{Pages: found}}, err
	}
}

func offer(s *store.Snapshot, open *catchuppb.Open) (o *catchuppb.Offer, err error) {
	m := s.Mark()
	o = &catchuppb.Offer{
		State: &catchuppb.State{Index: m.Index, Checksum: uint64(m.Checksum)},
		Term:  m.Term, Position: m.Position, Meta: m.Meta, Count: s.Count(),
	}
	if open.GetEmpty() && s.Count() <= inlinePages {
		all := make([]uint32, s.Count())
		for n := range all {
			all[n] = uint32(n)
		}
		o.Contents, err = pack(s, all)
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

func get(s *store.Snapshot, g *catchuppb.Get) (found *catchuppb.Pages, err error) {
	found = new(catchuppb.Pages)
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
	found.Contents, err = pack(s, present)
	return found, err
}

// pack returns some pages, compressed.
func pack(s *store.Snapshot, numbers []uint32) ([]byte, error) {
	buffer := buffers.Get().(*pageBuffer)
	defer buffers.Put(buffer)
	for i, n := range numbers {
		if err := s.Read(n, (*pages.Page)(buffer[i*pages.Size:])); err != nil {
			return nil, err
		}
	}
	size := len(numbers) * pages.Size
	return pages.Compress(make([]byte, 0, size*3/4), buffer[:size]), nil
}
