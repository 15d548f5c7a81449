package node

// Unwrap returns the Node inside a strandline.Node. The root package sets it, so that the lab can look beneath the
// public API without that API growing.
var Unwrap func(public any) *Node
