package node

import (
	"context"

	"github.com/strandline/strandline/internal/network/webpush"
)

func (n *Node) startPusher() error {
	if len(n.config.PushOrigins) == 0 {
		return nil
	}
	transport := webpush.NewTransport()
	context.AfterFunc(n.ctx, transport.CloseIdleConnections)
	pusher, err := webpush.New(n.ctx, n.config.PushOrigins, transport, n.device.Logger)
	if err == nil {
		n.device.WakeUp = pusher.Wake
	}
	return err
}
