package sequencer

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Results that are too large for a log entry commit with their write, as rows of a private table, so that any leader can
// give them again. They are staged with the write's other bytes, and so hold nobody up either.

const (
	// They are kept for largeResultLife, or until newer ones bring them all over maxLargeResultBytes.
	largeResultLife     = time.Hour
	maxLargeResultBytes = 128 << 20
	// awaitedFor is longer than a call goes on asking for them, and than the command line goes on repeating it.
	awaitedFor = 2 * timing.Call

	// A result's rows are in the table of sessions, below the staged chunks, in the order of positions.
	// Each one's name is its id and the time of its commit.
	firstResultRow, lastResultRow = math.MinInt64, math.MinInt64 / 2
	rowsPerResult                 = 2 * programs.MaxResult / resultRowBytes
	resultRowBytes                = 1 << 20
)

// largeResults is what the leader knows of those rows. It outlasts the head's idle times.
type largeResults struct {
	counted bool
	bytes   int64
	// oldest is the first row, while there is one.
	oldest   int64
	oldestAt time.Time
	// endedBy is a time up to which they go sooner, because a device has joined.
	endedBy time.Time
}

func resultRow(position uint64) int64 { return firstResultRow + int64(position)*rowsPerResult }

// isLarge reports whether results must be stored. Nobody reads those of a queued write.
func (j *job) isLarge(results []byte) bool {
	return len(results) > maxKeptResults && !j.submit.GetOrdered()
}

// storeResults adds the rows for the last commit, unless that would bring the strand over a size, or the
// voters' disks past their room. Refusing the write instead would keep a member from deleting with RETURNING just when it is needed.
func (h *head) storeResults(results []byte, maxPages uint32) error {
	needed, free := uint32(len(results)/pages.Size), h.writer.FreePages()
	if needed > free && h.writer.Size()+needed-free >= maxPages || !h.disksHold(h.inUse()+needed) {
		return nil
	}
	// The new rows take the pages of the old, so making room for them adds little to the batch.
	for most := h.writer.Dirty() + len(results)/pages.Size; h.writer.Dirty() <= most; {
		if deleted, err := h.sweepResult(len(results)); err != nil {
			return err
		} else if !deleted {
			break
		}
	}
	h.large.counted = false
	row := resultRow(h.position)
	for part := range slices.Chunk(results, resultRowBytes) {
		name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(row)), uint64(h.open.now.Unix()))
		err := h.writer.System(func(s programs.System) error {
			return s.Exec(`INSERT INTO strand_private_sessions VALUES(?, ?, ?)`, row, name, part)
		})
		if err != nil {
			return err
		}
		row++
	}
	return nil
}

// storedResults returns nil unless the results of the commit at a position are stored. Their first row is the first to go.
func (m *memory) storedResults(position uint64) (results []byte, err error) {
	for id := resultRow(position); id < resultRow(position+1); id++ {
		row, err := m.row(`SELECT state FROM strand_private_sessions WHERE id = ?`, id)
		if row == nil || err != nil {
			return results, err
		}
		results = append(results, column[[]byte](row, 0)...)
	}
	return results, nil
}

func (h *head) countResults() error {
	l := &h.large
	if l.counted {
		return nil
	}
	row, err := h.memory.row(`SELECT min(id), name, sum(length(state)) FROM strand_private_sessions WHERE id < ?`, int64(lastResultRow))
	if err != nil {
		return err
	}
	l.counted, l.oldest, l.bytes, l.oldestAt = true, column[int64](row, 0), column[int64](row, 2), time.Time{}
	if name := column[[]byte](row, 1); len(name) == 16 {
		l.oldestAt = time.Unix(int64(binary.BigEndian.Uint64(name[8:])), 0)
	}
	return nil
}

// sweepResult deletes the oldest row if it has expired, or if the rows would pass their limit with so many bytes more.
func (h *head) sweepResult(adding int) (deleted bool, _ error) {
	if err := h.countResults(); err != nil {
		return false, err
	}
	l := &h.large
	if l.bytes == 0 || l.bytes+int64(adding) <= maxLargeResultBytes && h.open.now.Sub(l.oldestAt) < largeResultLife && l.oldestAt.After(l.endedBy) {
		return false, nil
	}
	l.counted = false
	return true, h.deleteRows(l.oldest, l.oldest)
}
