package store

import (
	"errors"
	"io/fs"

	"github.com/strandline/strandline/internal/basics/ids"
)

// keptFolder has a folder for each strand of which the device keeps views. They are no records, since Pebble would hold on
// to a view that its member has lost until it happened to compact.
const keptFolder = "kept"

func (s *Store) keptOf(strand ids.Strand) folder {
	return s.folder.sub(keptFolder).sub(strand.String())
}

// Kept returns up to limit bytes of one of a strand's kept files, or nil if there is none.
func (s *Store) Kept(strand ids.Strand, name string, limit int64) ([]byte, error) {
	return s.keptOf(strand).readUpTo(name, limit)
}

// Keep replaces such a file. Only one call for a strand may be under way.
func (s *Store) Keep(strand ids.Strand, name string, content []byte) error {
	f := s.keptOf(strand)
	if err := f.make(); err != nil {
		return err
	}
	return f.replace(name, content)
}

// DropKept deletes them all.
func (s *Store) DropKept(strand ids.Strand) error {
	if err := s.folder.sub(keptFolder).remove(strand.String()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
