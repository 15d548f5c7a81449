package store

// ShrinkRecords frees the disk that the deleted records in [from, to) still take.
func (s *Store) ShrinkRecords(from, to []byte) error {
	defer s.measureSoon()
	return s.shrink(from, to)
}
