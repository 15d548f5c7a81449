package node

import "github.com/strandline/strandline/internal/transactions/txn"

// The root package sets these, so that the lab and the tests can look beneath the public API without that API growing.
var (
	// Wrap returns a *strandline.Node around a node, which may be on a simulated network and disk.
	Wrap func(*Node) any
	// Unwrap returns the Node inside a *strandline.Node.
	Unwrap func(public any) *Node
	// UnwrapTx returns the transaction inside a *strandline.Tx.
	UnwrapTx func(public any) *txn.Tx
)
