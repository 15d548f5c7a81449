package sequencer

import (
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A log entry holds up every commit behind it until a majority has all its bytes. So the bytes of a large write travel
// ahead of it: its trial shows what they will be, and they are staged a chunk at a time, between other members' commits,
// as a sealed parcel in rows of a private table. The write's own batch deletes those rows, and its delta gives the key
// and is mostly copies from the parcel. Only package pages can tell any of this from other entries.

const (
	// Chunks have the rows with negative ids in the table of sessions, so that no strand's schema has to change.
	insertChunk   = `INSERT INTO strand_private_sessions VALUES(?1, CAST(?1 AS BLOB), ?2)`
	firstChunkRow = `SELECT min(id) FROM strand_private_sessions WHERE id BETWEEN ? AND ?`
	deleteChunks  = `DELETE FROM strand_private_sessions WHERE id BETWEEN ? AND ?`
	// A row's last bytes go in whole overflow pages if what comes before them is enough to stay in the leaf, which takes 489.
	chunkPadding = 512
	// rowsPerStage is more chunks than the largest write takes.
	rowsPerStage = 1 << 20

	// maxStagedBytes bounds what all members stage at once, which is in the leader's memory and then in every replica.
	// It holds two of the largest writes. One of up to smallStage is let in beside them.
	maxStagedBytes, smallStage = 2 * pages.MaxDelta, 1 << 20
)

// stage is the bytes of one write, on their way ahead of it. It belongs to the head, or to a goroutine while its job is held.
type stage struct {
	job *job
	key pages.ParcelKey
	// open and then blocks have yet to be staged. Both are compressed.
	blocks [][]byte
	open   []byte
	// bytes is how many there are in all.
	bytes int
	// frames have been staged, and no more than maxFrames may be.
	frames, maxFrames int
	// The rows from firstRow up to nextRow hold bytes.
	firstRow, nextRow int64
	pacer
}

// nextChunk returns nothing once all that may be staged has been.
func (st *stage) nextChunk() []byte {
	size := min(st.size/pages.Size, st.maxFrames-st.frames) * pages.FrameBytes
	for len(st.open) < size && len(st.blocks) > 0 {
		st.open = append(st.open, st.blocks[0]...)
		st.blocks[0], st.blocks = nil, st.blocks[1:]
	}
	if size = min(size, len(st.open)); size == 0 {
		return nil
	}
	chunk := st.key.AppendFrames(make([]byte, chunkPadding, chunkPadding+st.size), st.frames, st.open[:size])
	st.open, st.frames = st.open[:copy(st.open, st.open[size:])], st.frames+len(chunk)/pages.FrameSize
	return chunk
}

// stages are the writes that have rows in the head.
type stages struct {
	active  []*stage
	lastRow int64
	// leftovers are rows of writes that will never run. Once surveyed, they include those of earlier leaders.
	leftovers []rowRange
	surveyed  bool
}

type rowRange struct{ first, last int64 }

var errMuchStaged = failure.New(failure.Overloaded, "the strand is taking in other large writes; try again once they have committed")

// admits reports whether a write may stage its next chunk.
func (s *stages) admits(st *stage) bool {
	if st.firstRow != 0 || st.bytes <= smallStage || len(s.active) == 0 {
		return true
	}
	total := st.bytes
	for _, other := range s.active {
		total += other.bytes
	}
	return total <= maxStagedBytes
}

// stageChunk writes a job's next chunk, and holds the job until that has committed. It reports whether there was one.
func (h *head) stageChunk(st *stage) (bool, error) {
	chunk := st.nextChunk()
	if chunk == nil {
		return false, nil
	}
	if st.firstRow == 0 {
		h.stages.lastRow -= rowsPerStage
		st.firstRow, st.nextRow = h.stages.lastRow, h.stages.lastRow
		h.stages.active = append(h.stages.active, st)
	}
	if err := h.writer.System(func(s programs.System) error { return s.Exec(insertChunk, st.nextRow, chunk) }); err != nil {
		return false, err
	}
	st.nextRow++
	h.holdDuring(st.job, h.timeLanding(&st.pacer))
	return true, nil
}

// unstage frees a write's chunks.
func (h *head) unstage(st *stage) error {
	if !slices.Contains(h.stages.active, st) {
		return nil
	}
	h.stages.active = slices.DeleteFunc(h.stages.active, func(other *stage) bool { return other == st })
	// A transaction for each row keeps SQLite's journal small.
	for row := st.firstRow; row < st.nextRow; row++ {
		if err := h.deleteRows(row, row); err != nil {
			return err
		}
	}
	return nil
}

// parcelOf returns what opens a write's parcel, once its chunks have been freed. That starts at once, beside the write's
// own run, unless the program takes the memory that it would.
func (h *head) parcelOf(st *stage) func() (*pages.Parcel, error) {
	base, key, freed := *h.pages, st.key, h.writer.DirtyPages()
	open := sync.OnceValues(func() (*pages.Parcel, error) { return pages.FindParcel(&base, key, freed) })
	if st.frames*pages.Size > 2*st.job.size() {
		held := base.base.Retain() // if the write fails, its batch doesn't wait for this
		h.beside(func() {
			defer held.Release()
			_, _ = open() // the encoder gets the result
		})
	}
	return open
}

// findLeftovers notes the chunks of writes that will never run, because their callers or their leaders have gone.
func (h *head) findLeftovers(running *job) error {
	s := &h.stages
	if !s.surveyed {
		row, err := h.memory.row(firstChunkRow, int64(lastResultRow), int64(-1))
		if err != nil {
			return err
		}
		if s.surveyed, s.lastRow = true, column[int64](row, 0); s.lastRow != 0 {
			s.leftovers = append(s.leftovers, rowRange{s.lastRow, -1})
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	s.active = slices.DeleteFunc(s.active, func(st *stage) bool {
		gone := h.queue.queued[st.job.id()] != st.job && st.job != running
		if gone {
			s.leftovers = append(s.leftovers, rowRange{st.firstRow, st.nextRow - 1})
		}
		return gone
	})
	return nil
}

// sweepChunk deletes one chunk that is left over, and reports whether there was one.
func (h *head) sweepChunk() (deleted bool, _ error) {
	for s := &h.stages; len(s.leftovers) > 0; s.leftovers = s.leftovers[1:] {
		row, err := h.memory.row(firstChunkRow, s.leftovers[0].first, s.leftovers[0].last)
		if err != nil {
			return false, err
		}
		if id := column[int64](row, 0); id != 0 {
			return true, h.deleteRows(id, id)
		}
	}
	return false, nil
}

func (h *head) deleteRows(first, last int64) error {
	return h.writer.System(func(s programs.System) error { return s.Exec(deleteChunks, first, last) })
}
