package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/netip"
	"syscall/js"

	"github.com/strandline/strandline/internal/network/datagram"
)

// Past these bounds a socket that is not being read is closed, and one that can't send loses packets.
const maxUnread, maxUnsentBytes = 1024, 256 << 10

// socket is the browser's WebSocket. A Go library for that would add net/http and TLS to the download.
type socket struct {
	js.Value
	messages chan []byte
	unread   bytes.Reader
	closed   <-chan struct{}
}

// dial is a [datagram.WebDialer].
func dial(ctx context.Context, host js.Value, url string) (*datagram.Stream, error) {
	opening, err := await(context.Background(), host.Call("socket", url))
	if err != nil { // as when a page with TLS asks for a socket without
		return nil, err
	}
	life, end := context.WithCancel(context.Background())
	s, opened := &socket{Value: opening, messages: make(chan []byte, maxUnread), closed: life.Done()}, make(chan struct{})
	listener := js.FuncOf(func(_ js.Value, args []js.Value) any {
		switch event := args[0]; {
		case event.Get("type").String() == "open":
			close(opened)
		case event.Get("data").Type() == js.TypeObject && len(s.messages) < maxUnread:
			s.messages <- bytesOf(event.Get("data"))
		default:
			end()
		}
		return nil
	})
	listen := func(l any) {
		for _, event := range []string{"onopen", "onmessage", "onclose"} {
			s.Set(event, l)
		}
	}
	listen(listener)
	context.AfterFunc(life, func() {
		listen(nil)
		listener.Release()
		s.Call("close")
	})
	select {
	case <-opened:
		return datagram.NewStream(s, netip.AddrPort{}, end), nil
	case <-life.Done():
	case <-ctx.Done():
	}
	end()
	return nil, errors.New("the WebSocket didn't open") // a browser never says why
}

func (s *socket) Read(b []byte) (int, error) {
	for s.unread.Len() == 0 {
		select {
		case message := <-s.messages:
			s.unread.Reset(message)
		case <-s.closed:
			return 0, io.EOF
		}
	}
	return s.unread.Read(b)
}

// Write is given whole packets, so to drop them leaves the stream sound.
func (s *socket) Write(b []byte) (int, error) {
	if s.Get("readyState").Equal(s.Get("OPEN")) && s.Get("bufferedAmount").Int() < maxUnsentBytes {
		s.Call("send", bytesTo(b))
	}
	return len(b), nil
}
