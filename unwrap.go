package strandline

import "github.com/strandline/strandline/internal/node"

func init() { node.Unwrap = func(n any) *node.Node { return n.(*Node).node() } }
