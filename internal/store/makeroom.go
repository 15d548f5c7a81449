package store

import (
	"errors"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
)

var errFreesTooLittle = failure.New(failure.DiskFull, "the disk is too full even to record this, and deleting the strand's pages "+
	"would not free enough. Nothing was changed: free some other space first")

// MakeRoom is for a caller that is about to record that a strand's pages, which take at most so many bytes, are to go.
// If the disk is too full to record anything, it deletes them first. A crash in between then counts as damage.
func (s *Store) MakeRoom(strand ids.Strand, bytes int64) error {
	if err := s.Writable(); !errors.Is(err, ErrFull) {
		return err
	}
	pages := s.folder.sub(pagesFolder)
	info, err := pages.fs.Stat(pages.path(strand.String()))
	if err != nil || s.beyond(lastReserve)+min(bytes, info.Size()) < 0 {
		return errFreesTooLittle
	}
	return s.DropPages(strand)
}

// measureSoon follows a deletion that may have ended a lack of space.
func (h *health) measureSoon() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.measured, h.refused = time.Time{}, time.Time{}
}
