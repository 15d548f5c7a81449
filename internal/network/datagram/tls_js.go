package datagram

import (
	"context"
	"errors"
	"net/netip"
)

// Dial fails, since a browser has no TCP. That spares it the download of TLS.
func Dial(context.Context, string, []netip.AddrPort) (*Stream, error) {
	return nil, errors.ErrUnsupported
}

// DialWeb fails, since a browser brings its own dialer.
func DialWeb(context.Context, string) (*Stream, error) { return nil, errors.ErrUnsupported }
