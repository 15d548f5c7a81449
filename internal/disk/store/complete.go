package store

// completeFile is a file rather than a key, because it must be removable from a full disk.
const completeFile = "complete"

// Complete reports whether the folder may have [Store.MarkComplete]'s mark.
func (s *Store) Complete() bool { return s.complete.Load() }

// MarkComplete records that the key-value space holds all that its users must not forget.
func (s *Store) MarkComplete() error {
	// A write that fails may leave the file, which must then be removed like any other.
	s.complete.Store(true)
	return s.folder.write(completeFile, nil)
}

// MarkIncomplete records that something could not be written there. It works on a full disk.
func (s *Store) MarkIncomplete() error {
	err := s.folder.remove(completeFile)
	if err == nil {
		s.complete.Store(false)
	}
	return err
}
