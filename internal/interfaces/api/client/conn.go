package client

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// conn is a connection that its caller drives alone. http.Transport passes every request through two more goroutines,
// and on loopback those hand-overs cost more than the request. See journal/hrana.md.
type conn struct {
	net.Conn
	replies   *bufio.Reader
	buffer    bytes.Buffer // a request, and then its reply's body
	idleSince time.Time
}

// exchange sends a whole HTTP request. The reply's body is valid until c is used again.
func (c *conn) exchange(ctx context.Context, request []byte) (response *http.Response, body []byte, err error) {
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	_, _ = c.Write(request) // if it fails, so does the read, unless the node has refused the request early
	if response, err = http.ReadResponse(c.replies, nil); err == nil {
		c.buffer.Reset()
		_, err = c.buffer.ReadFrom(response.Body)
	}
	if !stop() && err != nil {
		return nil, nil, context.Cause(ctx)
	}
	return response, c.buffer.Bytes(), err
}

// pool keeps the idle connections to one node.
type pool struct {
	address string
	dial    Dialer

	mu   sync.Mutex
	idle []*conn // the most recently used is last
}

// RoundTrip implements [http.RoundTripper] for replies that are read whole.
func (p *pool) RoundTrip(r *http.Request) (response *http.Response, err error) {
	c, err := p.get(r.Context())
	if err != nil {
		return nil, err
	}
	defer func() { p.put(c, err == nil && !response.Close && r.Context().Err() == nil) }()
	c.buffer.Reset()
	if err := r.Write(&c.buffer); err != nil {
		return nil, err
	}
	response, body, err := c.exchange(r.Context(), c.buffer.Bytes())
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(bytes.Clone(body)))
	return response, nil
}

func (p *pool) get(ctx context.Context) (*conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	for c := p.pop(); c != nil; c = p.pop() {
		// A request sent down a dead connection would have an unknown outcome, where a failed dial has none.
		if time.Since(c.idleSince) < idleTimeout && isOpen(c.Conn) {
			return c, nil
		}
		_ = c.Close()
	}
	c, err := p.dial(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: c, replies: bufio.NewReader(c)}, nil
}

func (p *pool) pop() (c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.idle); n > 0 {
		c, p.idle[n-1], p.idle = p.idle[n-1], nil, p.idle[:n-1]
	}
	return c
}

// put keeps c, unless it is spent or there are enough.
func (p *pool) put(c *conn, reusable bool) {
	const maxKeptBuffer = 256 << 10
	if c.buffer.Cap() > maxKeptBuffer {
		c.buffer = bytes.Buffer{}
	}
	c.idleSince = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if reusable && len(p.idle) < maxIdleConns {
		p.idle = append(p.idle, c)
	} else {
		_ = c.Close()
	}
}

func (p *pool) close() {
	for c := p.pop(); c != nil; c = p.pop() {
		_ = c.Close()
	}
}
