package simnet

import "maps"

// SnapshotRecords returns a function that takes the records back to the present, as a rollback of the relays' disks would.
func (n *Net) SnapshotRecords() (rollBack func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	saved, registers := maps.Clone(n.records), maps.Clone(n.registers)
	for secret, records := range saved {
		saved[secret] = maps.Clone(records)
	}
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.records, n.registers = saved, registers
	}
}
