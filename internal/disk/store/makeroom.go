package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
)

var errFreesTooLittle = failure.New(failure.DiskFull, "the disk is too full even to record this, and deleting the strand's pages "+
	"would not free enough. Nothing was changed: free some other space first")

// MakeRoom is for a caller that is about to record that a strand's pages are to go.
// If the disk is too full to record anything, it deletes them first. A crash in between then counts as damage.
func (s *Store) MakeRoom(strand ids.Strand) error {
	if err := s.Writable(); !errors.Is(err, ErrFull) {
		return err
	}
	if freed := s.PageFileBytes(strand); freed == 0 || s.beyond(lastReserve)+freed < 0 {
		return errFreesTooLittle
	}
	return s.DropPages(strand)
}

// PageFileBytes returns the disk that a strand's pages take, or 0 if that can't be told. It doesn't open them.
func (s *Store) PageFileBytes(strand ids.Strand) int64 {
	info, err := s.folder.fs.Stat(s.folder.sub(pagesFolder).path(strand.String()))
	if err != nil {
		return 0
	}
	return cmp.Or(allocated(info), info.Size())
}

// leastShrink is the least disk that is worth a compaction.
const leastShrink = 2 << 20

// shrink frees the disk that the deleted keys in [from, to) still take. Pebble does so by itself only as more is written.
func (kv *keyValues) shrink(from, to []byte) error {
	if kv.Exhausted() { // a compaction writes before it deletes
		return ErrFull
	}
	ctx, cancel := context.WithTimeout(context.Background(), timing.Patience)
	defer cancel()
	return kv.reading(func(db *pebble.DB) error {
		if size, err := db.EstimateDiskUsage(from, to); err != nil || size < leastShrink {
			return err
		}
		return db.Compact(ctx, from, to, false)
	})
}

// measureSoon follows a deletion that may have ended a lack of space.
func (h *health) measureSoon() {
	h.refused.Store(nil)
	h.measureAgain()
}
