package node

import (
	"net/http"

	"github.com/strandline/strandline/internal/network/webpush"
)

func (n *Node) startPusher() error {
	if len(n.config.PushOrigins) == 0 {
		return nil
	}
	pusher, err := webpush.New(n.ctx, n.config.PushOrigins, http.DefaultTransport, n.device.Logger)
	if err == nil {
		n.device.WakeUp = pusher.Wake
	}
	return err
}
