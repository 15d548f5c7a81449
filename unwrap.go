package strandline

import (
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func init() {
	node.Wrap = func(n *node.Node) any { return &Node{held: handle.Of(n, nil), stopMending: func() {}} }
	node.Unwrap = func(n any) *node.Node { return n.(*Node).node() }
	node.UnwrapTx = func(t any) *txn.Tx { return t.(*Tx).inner }
}
