package node

import "github.com/strandline/strandline/internal/strands/strand"

// Replacing returns the strands in which this device may have used a recovery key, and has yet to remove the lost device.
// The channel is closed when there may be others.
func (n *Node) Replacing() (strands []*strand.Strand, more <-chan struct{}) {
	more = n.joins.Next()
	for _, slot := range n.allSlots() {
		n.mu.RLock()
		m := slot.membership
		n.mu.RUnlock()
		if m.GetReplacing() == "" && slot.live() == nil { // it needn't be opened
			continue
		}
		if s, err := n.open(slot); err == nil && s.Membership().GetReplacing() != "" && !s.Removed() {
			strands = append(strands, s)
		}
	}
	return strands, more
}
