package wire

import "slices"

// TakeSeat records a new Raft id on a disk. It has promised nothing, so the floor of an earlier seat goes,
// as do the claims that were made on that.
func (m *Membership) TakeSeat(seat, disk uint64) {
	m.Seat, m.SeatDisk, m.FloorTerm, m.FloorIndex, m.Claims = seat, disk, 0, 0, nil
}

// Halted reports whether the device waits for its user to choose between two histories.
func (m *Membership) Halted() bool {
	return slices.ContainsFunc(m.GetOpenAppeals(), (*OpenAppeal).GetHalted)
}
