package node

// OpenStrands counts those that are not folded.
func (n *Node) OpenStrands() int { return len(n.openSlots()) }
