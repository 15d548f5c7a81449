package client

import (
	"context"
	"net/http"

	"github.com/strandline/strandline"
)

// Vouch says that the node's disk has not been restored or cloned.
func (c *Client) Vouch(ctx context.Context) (strandline.Vouching, error) {
	return call[strandline.Vouching](ctx, c, http.MethodPost, "/v1/vouch", nil)
}

// Vouch says so for this strand alone.
func (s *Strand) Vouch(ctx context.Context) (strandline.Vouching, error) {
	return call[strandline.Vouching](ctx, s.client, http.MethodPost, s.path+"/vouch", nil)
}

// VouchForPool says so, as a keeper, for each of a pool's hosts that waits.
func (c *Client) VouchForPool(ctx context.Context, pool string) (strandline.PoolVouching, error) {
	return call[strandline.PoolVouching](ctx, c, http.MethodPost, poolPath(pool)+"/vouch", nil)
}
