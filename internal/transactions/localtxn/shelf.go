package localtxn

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/transactions/txn/live"
)

// Most rounds move only the position. So that has a small file of its own, which counts if its mark is the later.
const resultsFile, markFile = "results", "mark"

// mark says which state the kept results are of. It is stored with a sum that also covers them.
type mark struct{ Serial, Position, Index, Disk uint64 }

const markSize = 4*8 + sha256.Size

func (m mark) encode(ofResults [sha256.Size]byte) []byte {
	fields, _ := binary.Append(nil, binary.LittleEndian, m) // its size is fixed
	sum := sha256.Sum256(slices.Concat(fields, ofResults[:]))
	return append(fields, sum[:]...)
}

func decodeMark(b []byte, ofResults [sha256.Size]byte) (m mark, ok bool) {
	_, err := binary.Decode(b, binary.LittleEndian, &m)
	return m, err == nil && bytes.Equal(m.encode(ofResults), b)
}

// shelf is the [live.Shelf] of a node.
type shelf struct {
	*local.Strand
	// disk is the one to which the results were last written.
	disk atomic.Uint64
	// asked numbers the writes, so that one which the disk has held up can't land after a later one.
	asked atomic.Uint64

	writing task.LongLock
	// last is the mark on disk, and stored the sum of the results there. That is zero if they are in doubt.
	last   mark
	stored [sha256.Size]byte
}

func (s *shelf) Read() (live.Stored, error) {
	whole, err := s.Device.Disk.Kept(s.ID, resultsFile, markSize+live.MaxKeptBytes)
	if whole == nil && err == nil {
		return live.Stored{}, s.Device.Disk.DropKept(s.ID) // a crash may have left a part
	}
	head, results := whole[:min(len(whole), markSize)], whole[min(len(whole), markSize):]
	sum := sha256.Sum256(results)
	first, sound := decodeMark(head, sum)
	moved, unread := s.Device.Disk.Kept(s.ID, markFile, markSize)
	if err := errors.Join(err, unread); err != nil || !sound { // the voters can answer them again
		s.Log.Warn("the kept views are damaged, and have been dropped", "error", err)
		return live.Stored{}, s.Device.Disk.DropKept(s.ID)
	}
	s.last = first // stored stays zero, so that the next write replaces any part that a crash has left
	if later, ok := decodeMark(moved, sum); ok && later.Serial > first.Serial {
		s.last = later
	}
	s.disk.Store(s.last.Disk)
	return live.Stored{Position: s.last.Position, Index: s.last.Index, Results: results}, nil
}

func (s *shelf) Write(ctx context.Context, next live.Stored) error {
	asked := s.asked.Add(1)
	// It never says that it has begun, since a file that lands late leaves no caller's write in doubt.
	return s.Device.Records.Attend(ctx, kv.Guarded(s.Panicked, func(func() error) error {
		_, done, err := s.Bind(context.Background()) // or it could outlast the strand, and bring back its files
		if err != nil {
			return err
		}
		defer done()
		s.writing.Lock()
		defer s.writing.Unlock()
		if asked < s.asked.Load() {
			return kv.ErrHung
		}
		return s.write(next)
	}))
}

func (s *shelf) write(next live.Stored) (err error) {
	was := s.stored
	if s.stored = [sha256.Size]byte{}; next.Results == nil {
		return s.Device.Disk.DropKept(s.ID)
	}
	m, sum := mark{s.last.Serial, next.Position, next.Index, s.Device.Witness.Disk()}, sha256.Sum256(next.Results)
	if sum != was || m != s.last {
		m.Serial++
		name, content := markFile, m.encode(sum)
		if sum != was {
			name, content = resultsFile, append(content, next.Results...)
		}
		if s.last = m; !s.Device.Records.Allot(len(content)) { // the room is the outbox's
			return kv.ErrFull
		}
		err = s.Device.Disk.Keep(s.ID, name, content)
	}
	if err == nil {
		s.stored = sum
		s.disk.Store(m.Disk)
	}
	return err
}
