package wire

// TakeSeat records a new Raft id on a disk. It has promised nothing, so the floor of an earlier seat goes.
func (m *Membership) TakeSeat(seat, disk uint64) {
	m.Seat, m.SeatDisk, m.FloorTerm, m.FloorIndex = seat, disk, 0, 0
}
