// Package client talks to a running node: [Client] and [Strand] over the JSON API, and [DB] over Hrana.
//
// An error that the node reported is a *failure.Error, so errors.Is(err, failure.Conflict) works. [ErrNoNode] means
// that the request was certainly not sent. After any other error, a write's outcome is unknown.
// No write is ever retried.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// The messages that callers handle.
type (
	// Level says where a read runs.
	Level = jsonapi.Level
	// Transaction is SQL to run or queue through the JSON API.
	Transaction = jsonapi.Transaction
	// Result is what a Transaction produced.
	Result = jsonapi.Result
	// Write is an entry of the outbox.
	Write = jsonapi.Write
)

// The levels.
const (
	Fresh      = jsonapi.Fresh
	Stale      = jsonapi.Stale
	WithQueued = jsonapi.WithQueued
	Remote     = jsonapi.Remote

	Optimistic = jsonapi.Optimistic
)

// ErrNoNode reports that no connection could be made, so nothing was sent.
var ErrNoNode = errors.New("no node is running")

const (
	maxIdleConns = 1024        // a load generator keeps hundreds of requests in flight
	idleTimeout  = time.Minute // less than the server's, so that the server never closes a connection under a request
)

// Client is a connection to one node. It is safe for concurrent use.
type Client struct {
	url, token string
	pool       pool
}

const nodeIsOlder = "the node runs an older program, and can't do that: restart it with this one"

// streaming carries the replies that are read as they come, each on a connection of its own.
var streaming = &http.Transport{DialContext: dial, DisableKeepAlives: true, DisableCompression: true}

// Open finds the node that uses a data folder.
func Open(dir string) (*Client, error) {
	address, err := os.ReadFile(filepath.Join(dir, jsonapi.AddressFile))
	if link, unlinked := os.Readlink(filepath.Join(dir, jsonapi.AddressLink)); err != nil && unlinked == nil {
		address, err = []byte(filepath.ToSlash(link)), nil
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s", ErrNoNode, dir)
	} else if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(filepath.Join(dir, jsonapi.TokenFile))
	if err != nil {
		return nil, err
	}
	return New(strings.TrimSpace(string(address)), strings.TrimSpace(string(token))), nil
}

// New returns a client for the node at address. Any path is ignored, so a strand's URL will do.
func New(address, token string) *Client {
	host, _, _ := strings.Cut(strings.TrimPrefix(address, "http://"), "/") // a bad address fails in the first request
	return &Client{url: "http://" + host, token: token, pool: pool{address: host, dial: dial}}
}

// Dialer has the form of [net.Dialer.DialContext].
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// Through returns a client of the same node that makes its own connections, but for streams of events, with dial.
func (c *Client) Through(dial Dialer) *Client {
	return &Client{url: c.url, token: c.token, pool: pool{address: c.pool.address, dial: dial}}
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		// The port of a node that isn't running refuses at once.
		return nil, failure.New(failure.Overloaded, "the node at %s did not take the connection in time; nothing was sent", address)
	}
	if err != nil {
		return nil, fmt.Errorf("%w at %s: %w", ErrNoNode, address, err)
	}
	return conn, nil
}

// URL is the node's address, with no path.
func (c *Client) URL() string { return c.url }

// Token is the bearer token.
func (c *Client) Token() string { return c.token }

// Close closes idle connections.
func (c *Client) Close() { c.pool.close() }

// Status reports on the node and all its strands.
func (c *Client) Status(ctx context.Context) (strandline.NodeStatus, error) {
	return call[strandline.NodeStatus](ctx, c, http.MethodGet, "/v1/status", nil)
}

// Doctor explains what stands between the node and its strands.
func (c *Client) Doctor(ctx context.Context) ([]strandline.Finding, error) {
	reply, err := call[jsonapi.Findings](ctx, c, http.MethodGet, "/v1/doctor", nil)
	return reply.Findings, err
}

// Strands lists the node's strands.
func (c *Client) Strands(ctx context.Context) ([]strandline.Status, error) {
	reply, err := call[jsonapi.Strands](ctx, c, http.MethodGet, "/v1/strands", nil)
	return reply.Strands, err
}

// Join redeems an invitation, and calls o.Progress, if set, while the strand is copied.
func (c *Client) Join(ctx context.Context, link string, o strandline.JoinOptions) (status strandline.Status, err error) {
	for e, err := range c.events(ctx, http.MethodPost, "/v1/join", jsonapi.Join{Link: link, JoinOptions: o}) {
		if err != nil {
			return status, err
		}
		if e.name == jsonapi.EventJoined {
			err = json.Unmarshal(e.data, &status)
			return status, err
		}
		var progress strandline.Progress
		if o.Progress != nil && json.Unmarshal(e.data, &progress) == nil {
			o.Progress(progress)
		}
	}
	return status, io.ErrUnexpectedEOF
}

// Metrics returns the node's metrics in Prometheus's text format.
func (c *Client) Metrics(ctx context.Context) ([]byte, error) { return c.download(ctx, "/metrics") }

// Profile returns a pprof profile, such as "heap" or "profile?seconds=5".
func (c *Client) Profile(ctx context.Context, name string) ([]byte, error) {
	return c.download(ctx, "/debug/pprof/"+name)
}

// Checkpoint returns once the node has begun all the checkpoints that it had put off.
func (c *Client) Checkpoint(ctx context.Context) error {
	body, err := c.send(ctx, streaming, http.MethodPost, "/debug/checkpoint", "*/*", nil)
	if err != nil {
		return err
	}
	return body.Close()
}

func (c *Client) download(ctx context.Context, path string) ([]byte, error) {
	body, err := c.send(ctx, streaming, http.MethodGet, path, "*/*", nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func call[T any](ctx context.Context, c *Client, method, path string, request any) (reply T, err error) {
	body, err := c.send(ctx, &c.pool, method, path, "application/json", request)
	if err != nil {
		return reply, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil {
		return reply, err
	}
	err = json.Unmarshal(data, &reply)
	return reply, err
}

// send makes a request of the JSON API, and returns the body of a successful answer.
func (c *Client) send(ctx context.Context, via http.RoundTripper, method, path, accept string, request any) (io.ReadCloser, error) {
	var body bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return nil, err
		}
	}
	response, err := c.exchange(ctx, via, method, path, accept, &body)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// exchange returns only a successful answer.
func (c *Client) exchange(ctx context.Context, via http.RoundTripper, method, path, accept string, body io.Reader) (*http.Response, error) {
	r, err := http.NewRequestWithContext(ctx, method, c.url+path, body)
	if err != nil {
		return nil, err
	}
	r.Header.Set("Authorization", "Bearer "+c.token)
	r.Header.Set("Content-Type", "application/json")
	r.Header.Set("Accept", accept)
	if timeout := timeoutOf(ctx); timeout != "" {
		r.Header.Set(jsonapi.TimeoutHeader, timeout)
	}
	response, err := (&http.Client{Transport: via}).Do(r)
	mayChange := method != http.MethodGet && !strings.HasSuffix(r.URL.Path, "/watch")
	if err != nil {
		return nil, lost(errors.Unwrap(err), mayChange) // *url.Error adds only the route, which means nothing to a user
	}
	if response.StatusCode == http.StatusOK {
		response.Body = answerBody{response.Body, mayChange}
		return response, nil
	}
	defer response.Body.Close()
	var f jsonapi.Failure
	if json.NewDecoder(response.Body).Decode(&f) != nil || f.Error.Code == "" {
		return nil, fmt.Errorf("%s is not answering as a node does: %s", c.url, response.Status)
	}
	if strings.HasPrefix(f.Error.Message, "the API has no route") {
		f.Error.Code, f.Error.Message = failure.UpgradeRequired, nodeIsOlder
	}
	return nil, f.Err()
}
