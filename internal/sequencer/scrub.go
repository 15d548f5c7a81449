package sequencer

import (
	"encoding/binary"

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
}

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
		_, err = binary.Decode(column[[]byte](rows[0], 0), binary.BigEndian, &at)
	}
	return at, err
}

// scrub takes a step for each batch, and goes on until the batch has changed so many pages.
func (h *head) scrub(maxPages int) error {
	s := &h.memory.scrub
	for ; !s.Done() && (s.batch != h.open || h.writer.Dirty() < maxPages); s.batch = h.open {
		next, err := h.writer.Scrub(s.Scrub)
		if err == nil {
			err = h.writer.System(func(sys engine.System) error { return storeScrub(sys, next) })
		}
		if err != nil {
			return err
		}
		s.Scrub = next
	}
	if s.Done() {
		s.batch = nil
	}
	return nil
}
