package rendezvous

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/fairshare"
)

// Records travel in requests and replies that each fit one packet and are safe to repeat. So the device does all the
// resending, and a relay holds nothing for it.

// MaxRequest is the size of the largest request or reply.
const MaxRequest = 1100

const (
	opPut = iota
	opGet
	opSwap
	opPutGated
	opRead

	// A put lists filings, as an answer does: a tag, a size and the sealed record. Its reply counts those refused.
	// One that a [Version] follows replaces no other record than that, and the reply then ends with the one in its way.
	filingHeader = len(Tag{}) + 2
	// A get is an offset and some tags. Its reply is the version and size of the whole answer, and a page of it.
	searchTags = 3
	pageSize   = MaxRequest - 8 - 4
	maxAnswer  = searchTags * MaxPerTag * (filingHeader + MaxSealed)
	// together is how many requests a device has under way at one relay.
	together = 16
)

var (
	errMalformed = errors.New("the relay's answer about rendezvous records makes no sense")
	errChanged   = errors.New("the rendezvous records changed while they were being sent")
)

// Ask sends a request to a relay, as often as it takes, and returns the reply.
type Ask func(ctx context.Context, request []byte) (reply []byte, err error)

// Put files records at a relay, and returns how many it had no room for.
func Put(ctx context.Context, ask Ask, batch []Filing) (refused int, err error) {
	var requests [][]byte
	last := map[byte]int{} // the request of each kind that is being filled
	for _, f := range batch {
		op := f.op()
		if i, begun := last[op]; !begun || len(requests[i])+filingHeader+len(f.Sealed) > MaxRequest {
			last[op], requests = len(requests), append(requests, []byte{op})
		}
		requests[last[op]] = f.append(requests[last[op]])
	}
	var refusals atomic.Int32
	var group errgroup.Group
	group.SetLimit(together)
	for _, request := range requests {
		group.Go(func() error {
			reply, err := ask(ctx, request)
			if len(reply) == 1 {
				refusals.Add(int32(reply[0]))
			}
			return err
		})
	}
	err = group.Wait()
	return int(refusals.Load()), err
}

// op returns the kind of request that files it.
func (f Filing) op() byte {
	if isGated(f.Tag[:]) {
		return opPutGated
	}
	return opPut
}

func (f Filing) append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(b, f.Tag[:]...), uint16(len(f.Sealed))), f.Sealed...)
}

func (f *Filing) read(in *cryptobyte.String) bool {
	return in.CopyBytes(f.Tag[:]) && in.ReadUint16LengthPrefixed((*cryptobyte.String)(&f.Sealed))
}

// Get returns what a relay holds under the tags of a [Search].
func Get(ctx context.Context, ask Ask, tags []Tag) (found []Filing, err error) {
	const tries = 3
	var answer cryptobyte.String
	for range tries {
		if answer, err = getAnswer(ctx, ask, tags); !errors.Is(err, errChanged) {
			break
		}
	}
	for err == nil && !answer.Empty() {
		var f Filing
		if !f.read(&answer) {
			return nil, errMalformed
		}
		found = append(found, f)
	}
	return found, err
}

type page struct {
	version uint64
	size    uint32
	data    cryptobyte.String
}

func getPage(ctx context.Context, ask Ask, tags []Tag, offset int) (p page, err error) {
	request := binary.BigEndian.AppendUint32([]byte{opGet}, uint32(offset))
	for _, tag := range tags {
		request = append(request, tag[:]...)
	}
	p.data, err = ask(ctx, request)
	if err == nil && (!p.data.ReadUint64(&p.version) || !p.data.ReadUint32(&p.size) || p.size > uint32(maxAnswer)) {
		err = errMalformed
	}
	return p, err
}

func getAnswer(ctx context.Context, ask Ask, tags []Tag) ([]byte, error) {
	first, err := getPage(ctx, ask, tags, 0)
	if err != nil {
		return nil, err
	}
	answer := make([]byte, first.size)
	copy(answer, first.data)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(together)
	for offset := pageSize; offset < len(answer) && ctx.Err() == nil; offset += pageSize {
		group.Go(func() error {
			p, err := getPage(ctx, ask, tags, offset)
			if err == nil && p.version != first.version {
				return errChanged
			}
			copy(answer[offset:min(len(answer), offset+pageSize)], p.data)
			return err
		})
	}
	return answer, group.Wait()
}

// IsPut reports whether a request would change what a relay holds.
func IsPut(request []byte) bool {
	return len(request) > 0 && (request[0] == opPut || request[0] == opSwap || request[0] == opPutGated)
}

// IsReceipt reports whether a reply says that a guarded record has been taken, or what a register holds. A commit may
// rest on that, so the record must be on the disk before the reply leaves.
func IsReceipt(request cryptobyte.String, reply []byte) bool {
	var f Filing
	return isSwapped(request, reply) || bytes.HasPrefix(request, []byte{opPut}) && request.Skip(1) && f.read(&request) && f.Tag.lasts() && len(request) == len(Version{}) && bytes.Equal(reply, []byte{0})
}

// Retract makes the receipt with which a message ends say that the relay has no room.
func Retract(receipt []byte) { receipt[len(receipt)-1] = 1 }

// Serve appends the reply to a device's request.
func (b *Board) Serve(reply []byte, from ids.Device, at fairshare.Source, request cryptobyte.String, now time.Time) []byte {
	var op uint8
	switch request.ReadUint8(&op); op {
	case opGet:
		return b.serveGet(reply, request, now)
	case opSwap:
		return b.serveSwap(reply, from, at, request, now)
	case opRead:
		return b.serveRead(reply, from, request, now)
	}
	var refused byte
	for f := (Filing{}); f.read(&request) && f.op() == op; {
		var over *Version
		if len(request) == len(Version{}) {
			over = (*Version)(request)
		}
		filed, inTheWay := b.fileOver(over, from, at, Filing{f.Tag.boundTo(from), bytes.Clone(f.Sealed)}, now)
		if !filed {
			refused++
		}
		if over != nil {
			return append(append(reply, refused), inTheWay...)
		}
	}
	return append(reply, refused)
}

func (b *Board) serveGet(reply []byte, request cryptobyte.String, now time.Time) []byte {
	var offset uint32
	var tags []Tag
	request.ReadUint32(&offset)
	for tag := (Tag{}); len(tags) < searchTags && request.CopyBytes(tag[:]); {
		tags = append(tags, tag)
	}
	found, version := b.find(slices.DeleteFunc(tags, func(t Tag) bool { return isGated(t[:]) }), now)
	reply = binary.BigEndian.AppendUint64(reply, version)
	sizeAt := len(reply)
	reply = append(reply, 0, 0, 0, 0)
	// Only the page is copied, so a request costs little however large the answer.
	start, size := int(min(offset, uint32(maxAnswer))), 0
	for _, f := range found {
		for _, field := range [][]byte{f.Tag[:], binary.BigEndian.AppendUint16(nil, uint16(len(f.Sealed))), f.Sealed} {
			if from, to := max(start-size, 0), min(start+pageSize-size, len(field)); from < to {
				reply = append(reply, field[from:to]...)
			}
			size += len(field)
		}
	}
	binary.BigEndian.PutUint32(reply[sizeAt:], uint32(size))
	return reply
}
