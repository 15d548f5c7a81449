package strandline

import "github.com/strandline/strandline/internal/node"

// Wrap gives the public API to a node on a simulated network and disk.
func Wrap(n *node.Node) *Node { return &Node{inner: n, stopMending: func() {}} }

// Ahead reports whether the transaction has been given a row id in advance.
func (t *Tx) Ahead() bool { return t.inner.Ahead() }
