package simnet

import (
	"maps"
	"slices"
)

// SnapshotRecords returns a function that takes the records back to the present, as a rollback of the relays' disks would.
// It spares the registers of the given relays.
func (n *Net) SnapshotRecords(honest ...string) (rollBack func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	saved, registers := maps.Clone(n.records), maps.Clone(n.registers)
	for secret, records := range saved {
		saved[secret] = maps.Clone(records)
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		for r, held := range n.registers {
			if slices.Contains(honest, r.relay) {
				registers[r] = held
			}
		}
		n.records, n.registers = saved, registers
	}
}
