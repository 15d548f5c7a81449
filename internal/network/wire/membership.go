package wire

import "slices"

// TakeSeat records a new Raft id on a disk. It has promised nothing, so the floor and the claim of an earlier seat go.
func (m *Membership) TakeSeat(seat, disk uint64) {
	m.Seat, m.SeatDisk, m.FloorTerm, m.FloorIndex, m.ClaimedAs = seat, disk, 0, 0, 0
}

// Hints returns the relays to try if the listed ones fail.
func (m *Membership) Hints() []string { return slices.Concat(m.GetRelayHints(), m.GetNamedRelays()) }

// maxHints bounds the hints of each kind that a membership gathers.
const maxHints = 8

// AddHints keeps the latest few.
func (m *Membership) AddHints(addresses ...string) {
	m.RelayHints = latest(m.GetRelayHints(), addresses)
}

// SetRelays takes a new list, and keeps what that drops to fall back on. Its maker could not check it from where this device is.
func (m *Membership) SetRelays(listed []string) {
	if !slices.Equal(m.GetRelays(), listed) {
		m.FallbackRelays = latest(without(m.GetFallbackRelays(), listed), without(m.GetRelays(), listed))
		m.Relays, m.RelayHints = listed, without(m.GetRelayHints(), listed)
	}
}

func latest(older, newer []string) []string {
	all := append(without(older, newer), newer...)
	return all[max(len(all)-maxHints, 0):]
}

func without(addresses, unwanted []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(unwanted, address) })
}

// Halted reports whether the device waits for its user to choose between two histories.
func (m *Membership) Halted() bool {
	return slices.ContainsFunc(m.GetNotices(), (*Notice).GetHalted)
}

// HaltedAsRemoved reports whether the voters that have halted the device have also removed it.
func (m *Membership) HaltedAsRemoved() bool {
	return slices.ContainsFunc(m.GetNotices(), func(n *Notice) bool { return n.GetHalted() && n.GetRemoved() })
}

// CopySeat takes on all that another membership says of its seat.
func (m *Membership) CopySeat(from *Membership) {
	m.Seat, m.SeatDisk, m.SeatIncarnation, m.ClaimedAs = from.GetSeat(), from.GetSeatDisk(), from.GetSeatIncarnation(), from.GetClaimedAs()
	m.FloorTerm, m.FloorIndex, m.FloorAfterLoss = from.GetFloorTerm(), from.GetFloorIndex(), from.GetFloorAfterLoss()
}

// SettleJoining replaces an admission to a history that the device has left by its entry in the present one's roster.
func (m *Membership) SettleJoining(since uint64, member string) {
	if m.GetJoinedElsewhere() && m.GetJoinedAt() != 0 && member != "" {
		m.JoinedAt, m.Member, m.JoinedElsewhere = max(since, 1), member, false
	}
}
