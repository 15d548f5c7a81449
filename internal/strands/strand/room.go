package strand

// MakeRoom comes before recording that the replica is to go. See [store.Store.MakeRoom].
func (s *Strand) MakeRoom() error {
	return s.local.Device.Disk.MakeRoom(s.local.ID)
}
