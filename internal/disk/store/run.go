package store

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/pages"
)

// ReadRun implements [pages.RunReader]. It reads the pages that lie next to one another in the file.
func (s *Snapshot) ReadRun(first uint32, dst []pages.Page) (count int) {
	v := s.readable()
	if v == nil || first >= s.count {
		return 0
	}
	leaf, err := v.table.leaf(first, true)
	if err != nil {
		return 0
	}
	slot := getEntry(leaf, first).slot
	for end := min(uint32(len(dst)), s.count-first, leafEntries-first%leafEntries); uint32(count) < end; count++ {
		if n := first + uint32(count); slot < rootSlots || getEntry(leaf, n).slot != slot+uint32(count) || v.recent.get(n) != nil {
			break
		}
	}
	if count == 0 {
		return 0
	}
	// Whatever could not be read fails its hash, as does a slot that has been reused since the view was swapped.
	_ = v.table.file.use(toRead, func(file vfs.File) error {
		_, err := file.ReadAt(unsafe.Slice(&dst[0][0], count*pages.Size), offset(slot)) //nolint:gosec // pages are arrays of bytes
		return err
	})
	for i := range count {
		if pages.Hash(&dst[i]) != getEntry(leaf, first+uint32(i)).hash {
			return i
		}
	}
	return count
}
