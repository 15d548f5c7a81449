package node

import "github.com/strandline/strandline/internal/disk/store"

// Disk returns the node's data folder.
func (n *Node) Disk() *store.Store { return n.device.Disk }
