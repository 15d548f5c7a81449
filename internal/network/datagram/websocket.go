//go:build !js

package datagram

import (
	"context"
	"net/http"
	"net/netip"

	"github.com/coder/websocket"
)

// DialWeb is a [WebDialer] that does as a browser would: it checks the certificate, and follows no redirect.
func DialWeb(ctx context.Context, url string) (*Stream, error) {
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	socket, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: client}) //nolint:bodyclose // the socket owns it
	if err != nil {
		return nil, err
	}
	end := func() { go socket.CloseNow() } //nolint:errcheck // it may be closed already
	return NewStream(websocket.NetConn(context.WithoutCancel(ctx), socket, websocket.MessageBinary), netip.AddrPort{}, end), nil
}
