package member

import (
	"time"

	"github.com/strandline/strandline/internal/trust/roster"
)

// outline is the part of a history's roster that a device with no copy knows.
type outline struct {
	roster  *roster.Roster
	history uint64
}

// Outline returns the last that the device has fetched, or nil. It may be of a history that the device has left since.
func (s *Strand) Outline() *roster.Roster {
	if o := s.outline.Load(); o != nil {
		return o.roster
	}
	return nil
}

// OutlineOf is Outline for whoever compares its positions, which mean nothing in another history.
func (s *Strand) OutlineOf(history uint64) *roster.Roster {
	if o := s.outline.Load(); o != nil && o.history == history {
		return o.roster
	}
	return nil
}

// SetOutline replaces it.
func (s *Strand) SetOutline(r *roster.Roster, history uint64) {
	s.outline.Store(&outline{r, history})
	s.Changed()
	s.Advanced().Broadcast()
}

// outlineLasts is how long a device goes on using the strand before it renews its outline.
const outlineLasts = 10 * time.Minute

// NoteOutlineCurrent says that a voter has just sent the outline, or said that it has not changed.
func (s *Strand) NoteOutlineCurrent() { s.outlinedAt.Store(time.Now().Unix()) }

// OutlineIsOld reports whether the device goes by an outline that is due to be renewed.
func (s *Strand) OutlineIsOld() bool {
	return s.KeepsNoCopy() && s.Outline() != nil && time.Since(time.Unix(s.outlinedAt.Load(), 0)) >= outlineLasts
}
