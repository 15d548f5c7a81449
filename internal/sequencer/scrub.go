package sequencer

import (
	"encoding/binary"
	"time"

	"github.com/strandline/strandline/internal/engine"
)

// The leader scrubs a strand once: see [engine.Scrub]. How far it has got is in a row of the table of sessions, under a name
// that is too short to be a session's. A strand of the first two releases has no such row.

const (
	selectScrub = `SELECT state FROM strand_private_sessions WHERE name = CAST('scrub' AS BLOB)`
	upsertScrub = `INSERT INTO strand_private_sessions(name, state) VALUES(CAST('scrub' AS BLOB), ?) ON CONFLICT DO UPDATE SET state = excluded.state`
)

// scrubbing is the scrub's progress, and the last batch that took a step of it.
type scrubbing struct {
	engine.Scrub
	batch *batch
	// A step that this machine lacked the means for is tried again from retryAt on, unless that is zero.
	retryAt time.Time
}

// scrubRetry keeps a step that fails slowly from holding up every batch.
const scrubRetry = time.Minute

func (s *scrubbing) resting() bool { return s.Done() || !s.retryAt.IsZero() }

func storeScrub(s engine.System, at engine.Scrub) error {
	state, err := binary.Append(nil, binary.BigEndian, at)
	if err != nil {
		return err
	}
	return s.Exec(upsertScrub, state)
}

func storedScrub(s engine.System) (at engine.Scrub, _ error) {
	rows, err := s.Query(selectScrub)
	if len(rows) > 0 {
		state := make([]byte, binary.Size(at)) // what a shorter row lacks has not begun
		copy(state, column[[]byte](rows[0], 0))
		_, err = binary.Decode(state, binary.BigEndian, &at)
	}
	return at.Again(), err
}

// checkIndexes takes one of the steps that every job waits for, and reports whether there was one.
func (h *head) checkIndexes() (bool, error) {
	s := &h.memory.scrub
	if !s.retryAt.IsZero() && time.Now().After(s.retryAt) {
		s.Scrub, s.retryAt = s.Again(), time.Time{}
	}
	if !s.ChecksIndexes() {
		return false, nil
	}
	h.turn.release() // it may take minutes, and only its own strand need wait for that
	if err := h.openBatch(time.Now()); err != nil {
		return false, err
	}
	h.beginWork()
	h.limitScrub()
	next, stale, err := h.writer.CheckIndexes(h.ctx, s.Scrub)
	h.mu.Lock()
	h.endWork()
	h.mu.Unlock()
	if err != nil {
		return false, err
	}
	if stale != nil {
		h.Logger.Warn("writes that use a table will be refused", "error", stale)
	}
	if engine.IsShortage(stale) {
		s.retryAt = time.Now().Add(scrubRetry)
	}
	return true, h.advanceScrub(next)
}

// maxSearches keeps a join from holding up all writes for more than a few seconds.
const maxSearches = 32

// scrub takes a step for each batch, and goes on until the batch has changed so many pages, or has searched for long.
func (h *head) scrub(maxPages int) error {
	s := &h.memory.scrub
	for searches := 0; !s.resting() && (s.batch != h.open || h.writer.Dirty() < maxPages && searches < maxSearches); s.batch = h.open {
		if s.SearchesWords() {
			searches++
		}
		h.limitScrub()
		next, err := h.writer.Scrub(s.Scrub)
		if engine.IsShortage(err) { // the batch's own writes may need less, and make room
			h.Logger.Warn("the scrub of old data is put off", "error", err)
			s.retryAt = time.Now().Add(scrubRetry)
			break
		}
		if err == nil {
			err = h.advanceScrub(next)
		}
		if err != nil {
			return err
		}
	}
	if s.resting() {
		s.batch = nil
	}
	return nil
}

// limitScrub gives it an admin's room. Voters would refuse an entry that went far past that, under every later leader too.
func (h *head) limitScrub() {
	h.writer.LimitScrub(min(h.Room.MaxPages(), h.Room.OwnPages(), MaxStrandPages) + adminOverdraft)
}

func (h *head) advanceScrub(next engine.Scrub) error {
	err := h.writer.System(func(s engine.System) error { return storeScrub(s, next) })
	if err == nil {
		h.memory.scrub.Scrub = next
	}
	return err
}
