package devnet

import (
	"context"
	"errors"
	"fmt"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// PoolName is what the network's pool is called, if it has one.
const PoolName = "pool"

// formPool has the admin create the pool and the hosts join it, unless an earlier run did.
func (n *Network) formPool(ctx context.Context) error {
	keeper := n.Admin().client
	status, err := keeper.PoolStatus(ctx, PoolName)
	if errors.Is(err, failure.NotFound) {
		status, err = keeper.CreatePool(ctx, PoolName, strandline.PoolOptions{ReplaceAfter: n.options.ReplaceAfter})
	}
	if err != nil {
		return fmt.Errorf("%s: create the pool: %w", n.Admin().Name, err)
	}
	n.pool = status.Address
	return each(ctx, n.Processes(Host), func(p *Process, ctx context.Context) error {
		for _, listed := range status.Hosts {
			if listed.Device == p.Device {
				return nil
			}
		}
		invitation, err := keeper.InviteToPool(ctx, PoolName)
		if err == nil {
			_, err = p.client.JoinPool(ctx, invitation.Link, strandline.JoinPoolOptions{Site: p.Site})
		}
		return err
	})
}

// Pool returns the address of the network's pool, or "" if it has none.
func (n *Network) Pool() string { return n.pool }
