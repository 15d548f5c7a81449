package strandline

import "github.com/strandline/strandline/internal/node"

// Wrap gives the public API to a node on a simulated network and disk.
func Wrap(n *node.Node) *Node { return &Node{inner: n, stopMending: func() {}} }
