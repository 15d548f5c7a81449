package strandline

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/placement"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Drain says how far a host is from being empty.
type Drain struct {
	Draining bool `json:"draining"`
	// Remaining counts the pool's strands that this host still holds, and the pool's own while it votes there. At 0, the pool needs it no more.
	Remaining int `json:"remaining"`
	// Unpooled names the guests that the pool didn't place here. Only their admins can move them.
	Unpooled []string `json:"unpooled"`
	// Stuck names those of the remaining that no other host can or will take just now, or that have no majority to move them.
	Stuck []string `json:"stuck,omitempty"`
}

// Draining reports on a drain of this host, which must be in a pool.
func (n *Node) Draining() (Drain, error) {
	inner := n.node()
	p, _, err := inner.Host().Tender().Pool()
	if err != nil {
		return Drain{}, err
	}
	remaining, unpooled := inner.Host().SortGuests(p.ID)
	return Drain{Draining: p.Host(inner.Device()).Draining, Remaining: remaining, Unpooled: append([]string{}, unpooled...), Stuck: inner.Host().StuckGuests()}, nil
}

// Drain has this host's pool move its guests to other hosts. Each is deleted here once three others vote in it.
// The call doesn't wait for that: see [Node.Draining]. The drain outlasts a restart.
func (n *Node) Drain(ctx context.Context) (Drain, error) { return n.setDraining(ctx, true) }

// CancelDrain has a host that is draining, or has been drained, take guests again.
func (n *Node) CancelDrain(ctx context.Context) (Drain, error) { return n.setDraining(ctx, false) }

func (n *Node) setDraining(ctx context.Context, draining bool) (Drain, error) {
	inner := n.node()
	_, own, err := inner.Host().Tender().Pool()
	if err != nil {
		return Drain{}, err
	}
	p, err := placement.Read(ctx, own)
	if err != nil {
		return Drain{}, err
	}
	d, err := n.Draining()
	others := slices.DeleteFunc(slices.Clone(p.Hosts), func(h pool.Host) bool { return h.Device == inner.Device() || h.Draining || h.Failed })
	switch {
	case err != nil || d.Draining == draining:
		return d, err
	case draining && d.Remaining > 0 && len(others) < pool.Replicas:
		return Drain{}, failure.New(ErrForbidden, "each strand needs %d hosts, as does the pool itself, and without this one it has %d: its keeper must add another first",
			pool.Replicas, len(others))
	}
	if _, err = n.wrap(inner, own).held.Change(ctx, roster.Drain(draining)); err != nil {
		return Drain{}, err
	}
	d.Draining = draining
	d.Remaining, _ = inner.Host().SortGuests(p.ID) // it may have been given more until then
	return d, nil
}
