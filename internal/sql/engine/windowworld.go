package engine

import (
	"crypto/sha256"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/programs"
)

// shownCounts are a confined member's own counters. The host's also count what triggers do to rows that it can't see.
type shownCounts struct {
	changes, total, lastID int64
	changed, inserted      bool
}

func (s *shownCounts) effect() programs.Effect { return programs.Effect{LastInsertID: s.lastID} }

// enterWindow makes w the world of one statement of a host's transaction. Its random numbers and its count of ids
// are its own, so that they tell nothing of how many a view or trigger has drawn.
func (w *world) enterWindow(db *sqlite3.Conn, host *world) {
	s := host.shown
	*w = world{
		env: host.env, own: host.own, statement: host.statement, random: w.random, seededFor: -1, inWindow: true, uuids: host.windowUUIDs,
		changes: s.changes, changesWas: db.TotalChanges() - s.total, changed: s.changed, inserted: s.inserted,
	}
	db.SetLastInsertRowID(s.lastID)
}

// leaveWindow notes what the window's statement has used.
func (w *world) leaveWindow(window *world) {
	w.used, w.personal, w.toldTime = w.used|window.used, w.personal || window.personal, w.toldTime || window.toldTime
	w.windowUUIDs = window.uuids
	for member := range window.notified {
		if w.notified == nil {
			w.notified = map[string]struct{}{}
		}
		if len(w.notified) < maxNotified {
			w.notified[member] = struct{}{}
		}
	}
}

// seed is what the transaction's random numbers follow from.
func (w *world) seed() [32]byte {
	if w.inWindow {
		return sha256.Sum256(w.env.Seed[:])
	}
	return w.env.Seed
}
