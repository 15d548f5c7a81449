package node

import (
	"context"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/member"
	"github.com/strandline/strandline/internal/wire"
)

// call is [member.Device.Call].
//
//go:fix inline
func (n *Node) call(ctx context.Context, to ids.Device, lane link.Lane, id ids.Strand, call *wire.Call, promised member.Promise) (*wire.Reply, error) {
	return n.device.Call(ctx, to, lane, id, call, promised)
}
