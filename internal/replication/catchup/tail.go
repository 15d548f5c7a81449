package catchup

import (
	"encoding/binary"
	"errors"
	"sort"
	"sync"

	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

// Log is a donor's committed entries for one strand.
type Log interface {
	// Entries returns the encoded entries after an index, up to and including last: one, and as many more as fit in
	// maxBytes. An entry's encoding never changes.
	Entries(after, last uint64, maxBytes int) ([][]byte, error)
	// SizeAfter estimates the bytes of the entries after an index, and reports whether they are all still held.
	SizeAfter(index uint64) (bytes uint64, ok bool)
}

const (
	blockBytes = 256 << 10
	// maxAhead is how far beyond what it has read a receiver may ask.
	maxAhead = maxCredit * logBytesPerPage
	// maxEntry is how much of the first entry a receiver that resumes may already have.
	maxEntry = link.MaxMessage
)

var errLogGone = errors.New("the log doesn't hold the entries")

// logWeight is what so much log counts for in seats and credit.
func logWeight(bytes uint64) int { return int(min((bytes+logBytesPerPage-1)/logBytesPerPage, 1<<30)) }

// tail presents the log after an index as a stream of bytes. Entries are anything from 100 bytes to many megabytes,
// so a receiver that asked for whole ones could not keep to its credit.
type tail struct {
	after uint64

	mu     sync.Mutex
	blocks []block // those read so far, which the stream can be rebuilt from
	recent [2]struct {
		block
		data []byte
	}
}

// block is a run of entries, and its place in the stream.
type block struct {
	after, last uint64
	from, to    uint64
}

// read returns part of the stream, which ends with the entry at head. It appends the bytes to room.
func (t *tail) read(room []byte, log Log, head, offset uint64, length uint32) (*catchuppb.Piece, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if log == nil || offset > t.end().to+maxEntry+maxAhead {
		return nil, errLogGone
	}
	piece, end := &catchuppb.Piece{Data: room}, offset+uint64(length)
	for offset < end && (offset < t.end().to || t.end().last < head) {
		b := block{after: t.end().last, last: head, from: t.end().to}
		if offset < b.from {
			b = t.blocks[sort.Search(len(t.blocks), func(i int) bool { return t.blocks[i].to > offset })]
		}
		data, err := t.load(log, b)
		if err != nil {
			return nil, err
		}
		if to := min(end, b.from+uint64(len(data))); offset < to {
			piece.Data, offset = append(piece.Data, data[offset-b.from:to-b.from]...), to
		}
	}
	unread, _ := log.SizeAfter(t.end().last)
	piece.Rest = max(t.end().to+unread, offset) - offset
	return piece, nil
}

func (t *tail) end() block {
	if len(t.blocks) == 0 {
		return block{last: t.after}
	}
	return t.blocks[len(t.blocks)-1]
}

// load returns a block's bytes. A block with no end yet is cut to size and added to the stream.
func (t *tail) load(log Log, b block) ([]byte, error) {
	for _, r := range t.recent {
		if r.block == b && r.data != nil {
			return r.data, nil
		}
	}
	entries, err := log.Entries(b.after, b.last, blockBytes)
	if err != nil || len(entries) == 0 {
		return nil, errors.Join(errLogGone, err)
	}
	var data []byte
	for _, entry := range entries {
		data = append(binary.AppendUvarint(data, uint64(len(entry))), entry...)
	}
	read := block{b.after, b.after + uint64(len(entries)), b.from, b.from + uint64(len(data))}
	if b.to == 0 {
		t.blocks = append(t.blocks, read)
	} else if read != b {
		return nil, errLogGone
	}
	t.recent[1] = t.recent[0]
	t.recent[0].block, t.recent[0].data = read, data
	return data, nil
}

// rest frees the blocks kept in memory, unless they are in use.
func (t *tail) rest() {
	if t.mu.TryLock() {
		defer t.mu.Unlock()
		clear(t.recent[:])
	}
}
