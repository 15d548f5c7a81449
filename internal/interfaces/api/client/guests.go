package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// Guests lists what the node stores as a host.
func (c *Client) Guests(ctx context.Context) (strandline.Guests, error) {
	return call[strandline.Guests](ctx, c, http.MethodGet, "/v1/host/guests", nil)
}

// Evict deletes and bars a guest, or all of one creator's. Without force, the node keeps those that rely on it.
func (c *Client) Evict(ctx context.Context, what string, force bool) ([]strandline.Eviction, error) {
	reply, err := call[jsonapi.Evicted](ctx, c, http.MethodDelete, "/v1/host/guests/"+url.PathEscape(what)+"?force="+strconv.FormatBool(force), nil)
	return reply.Evicted, err
}

// Unbar lets an evicted strand or creator come again.
func (c *Client) Unbar(ctx context.Context, id string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/host/barred/"+url.PathEscape(id), nil)
	return err
}

// RenewHostAddress gives the host a new address.
func (c *Client) RenewHostAddress(ctx context.Context) (string, error) {
	reply, err := call[jsonapi.HostAddress](ctx, c, http.MethodPost, "/v1/host/address", nil)
	return reply.HostAddress, err
}
