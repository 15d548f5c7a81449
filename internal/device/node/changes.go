package node

import "github.com/strandline/strandline/internal/basics/ids"

// MayKeepHistory lists the strands, but for those that are known to keep none. It opens none, nor keeps one from being folded.
func (n *Node) MayKeepHistory() (strands []ids.Strand) {
	for _, slot := range n.allSlots() {
		may := true
		if open := slot.strand.Load(); open != nil {
			may = open.KeepsHistory()
		} else if dormant := slot.dormant.Load(); dormant != nil {
			may = !dormant.LacksHistory
		}
		if may {
			strands = append(strands, slot.id)
		}
	}
	return strands
}
