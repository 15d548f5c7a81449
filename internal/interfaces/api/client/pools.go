package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func poolPath(pool string) string { return "/v1/pools/" + url.PathEscape(pool) }

// CreatePool starts a pool that the node's member keeps.
func (c *Client) CreatePool(ctx context.Context, name string, o strandline.PoolOptions) (strandline.PoolStatus, error) {
	return call[strandline.PoolStatus](ctx, c, http.MethodPost, "/v1/pools", jsonapi.CreatePool{Name: name, PoolOptions: o})
}

// JoinPool makes the node one of a pool's hosts.
func (c *Client) JoinPool(ctx context.Context, link string, o strandline.JoinPoolOptions) (strandline.PoolStatus, error) {
	return call[strandline.PoolStatus](ctx, c, http.MethodPost, "/v1/host/pool", jsonapi.JoinPool{Link: link, JoinPoolOptions: o})
}

// PoolStatus lists a pool's hosts.
func (c *Client) PoolStatus(ctx context.Context, pool string) (strandline.PoolStatus, error) {
	return call[strandline.PoolStatus](ctx, c, http.MethodGet, poolPath(pool), nil)
}

// InviteToPool makes a link that admits one host.
func (c *Client) InviteToPool(ctx context.Context, pool string) (strandline.Invitation, error) {
	return call[strandline.Invitation](ctx, c, http.MethodPost, poolPath(pool)+"/invitations", nil)
}

// RemoveFromPool retires one of a pool's hosts.
func (c *Client) RemoveFromPool(ctx context.Context, pool, host string) (strandline.Position, error) {
	reply, err := call[jsonapi.Committed](ctx, c, http.MethodDelete, poolPath(pool)+"/hosts/"+url.PathEscape(host), nil)
	return reply.Position, err
}

// Drain has the node's pool move its guests to other hosts.
func (c *Client) Drain(ctx context.Context) (strandline.Drain, error) {
	return call[strandline.Drain](ctx, c, http.MethodPost, "/v1/host/drain", nil)
}

// Draining reports on that.
func (c *Client) Draining(ctx context.Context) (strandline.Drain, error) {
	return call[strandline.Drain](ctx, c, http.MethodGet, "/v1/host/drain", nil)
}

// CancelDrain has the node take guests again.
func (c *Client) CancelDrain(ctx context.Context) (strandline.Drain, error) {
	return call[strandline.Drain](ctx, c, http.MethodDelete, "/v1/host/drain", nil)
}

// SetPool has a pool choose the strand's hosts.
func (s *Strand) SetPool(ctx context.Context, address string) error {
	return s.do(ctx, http.MethodPut, "/pool", jsonapi.Address{Address: address})
}

// LeavePool takes that choice back.
func (s *Strand) LeavePool(ctx context.Context) (strandline.Position, error) {
	return s.commit(ctx, http.MethodDelete, "/pool", nil)
}
