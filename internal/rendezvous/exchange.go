package rendezvous

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/ids"
)

// Records travel in requests and replies that each fit one packet and are safe to repeat. So the device does all the
// resending, and a relay holds nothing for it but the start of a large record.

// MaxRequest is the size of the largest request or reply.
const MaxRequest = 1100

const (
	opPut = iota
	opGet

	// A put lists parts: a tag, the record's checksum and size, this part's offset and length, and the part.
	partHeader = len(Tag{}) + 4 + 3*2
	maxPart    = MaxRequest - 1 - partHeader
	// A get is an offset and some tags. Its reply is the version and size of the whole answer, and a page of it.
	searchTags = 3
	pageSize   = MaxRequest - 8 - 4
	maxAnswer  = searchTags * MaxPerTag * (len(Tag{}) + 2 + MaxSealed)
	// together is how many requests a device has under way at one relay.
	together = 16
)

// A put's reply has one of these for each part.
const (
	partTaken = iota
	partRefused
	partOutOfTurn
)

var (
	errMalformed = errors.New("the relay's answer about rendezvous records makes no sense")
	errChanged   = errors.New("the rendezvous records changed while they were being sent")
)

// Ask sends a request to a relay, as often as it takes, and returns the reply.
type Ask func(ctx context.Context, request []byte) (reply []byte, err error)

// Put files records at a relay, and returns how many it had no room for.
func Put(ctx context.Context, ask Ask, batch []Filing) (refused int, err error) {
	var refusals atomic.Int32
	put := func(request []byte) error {
		reply, err := ask(ctx, request)
		refusals.Add(int32(bytes.Count(reply, []byte{partRefused})))
		if slices.Contains(reply, partOutOfTurn) {
			return errChanged
		}
		return err
	}
	var small, large [][]byte
	for _, f := range batch {
		if len(f.Sealed) > maxPart {
			for offset := 0; offset < len(f.Sealed); offset += maxPart {
				large = append(large, appendPart([]byte{opPut}, f, offset))
			}
			continue
		}
		if len(small) == 0 || len(small[len(small)-1])+partHeader+len(f.Sealed) > MaxRequest {
			small = append(small, []byte{opPut})
		}
		small[len(small)-1] = appendPart(small[len(small)-1], f, 0)
	}
	var group errgroup.Group
	group.SetLimit(together)
	for _, request := range small {
		group.Go(func() error { return put(request) })
	}
	err = group.Wait()
	for i := 0; i < len(large) && err == nil; i++ {
		err = put(large[i])
	}
	return int(refusals.Load()), err
}

func appendPart(b []byte, f Filing, offset int) []byte {
	part := f.Sealed[offset:min(len(f.Sealed), offset+maxPart)]
	b = binary.BigEndian.AppendUint32(append(b, f.Tag[:]...), crc32.ChecksumIEEE(f.Sealed))
	for _, n := range []int{len(f.Sealed), offset, len(part)} {
		b = binary.BigEndian.AppendUint16(b, uint16(n))
	}
	return append(b, part...)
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
		if !answer.CopyBytes(f.Tag[:]) || !answer.ReadUint16LengthPrefixed((*cryptobyte.String)(&f.Sealed)) {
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
func IsPut(request []byte) bool { return len(request) > 0 && request[0] == opPut }

// Serve appends the reply to a device's request.
func (b *Board) Serve(reply []byte, from ids.Device, request cryptobyte.String, now time.Time) []byte {
	var op uint8
	if request.ReadUint8(&op) && op == opGet {
		return b.serveGet(reply, request, now)
	}
	for op == opPut && !request.Empty() {
		var p part
		if !request.CopyBytes(p.Tag[:]) || !request.ReadUint32(&p.checksum) || !request.ReadUint16(&p.size) ||
			!request.ReadUint16(&p.offset) || !request.ReadUint16LengthPrefixed((*cryptobyte.String)(&p.Sealed)) {
			break
		}
		reply = append(reply, b.servePart(from, p, now))
	}
	return reply
}

func (b *Board) servePart(from ids.Device, p part, now time.Time) byte {
	if int(p.size) > MaxSealed || int(p.offset)+len(p.Sealed) > int(p.size) {
		return partRefused
	}
	file := func(sealed []byte) byte {
		if !b.File(from, Filing{p.Tag, sealed}, now) {
			return partRefused
		}
		return partTaken
	}
	if len(p.Sealed) == int(p.size) {
		return file(bytes.Clone(p.Sealed))
	}
	return b.uploads.add(from, p, file)
}

func (b *Board) serveGet(reply []byte, request cryptobyte.String, now time.Time) []byte {
	var offset uint32
	var tags []Tag
	request.ReadUint32(&offset)
	for tag := (Tag{}); len(tags) < searchTags && request.CopyBytes(tag[:]); {
		tags = append(tags, tag)
	}
	found, version := b.find(tags, now)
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
