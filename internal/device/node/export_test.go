package node

// OpenStrands counts those that are not folded.
func (n *Node) OpenStrands() int { return len(n.openSlots()) }

// ShutDoor has every probe turned away, as behind an endless crowd, until reopen is called.
func (n *Node) ShutDoor() (reopen func()) {
	set := func(admit func(*slot, arrival)) {
		n.door.mu.Lock()
		defer n.door.mu.Unlock()
		n.door.admit = admit
	}
	usual := n.door.admit
	set(n.door.turnAway)
	return func() { set(usual) }
}
