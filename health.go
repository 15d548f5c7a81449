package strandline

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/device/node"
)

// Health sums up the strands that a node stores.
type Health struct {
	// Healthy says that none is fragile or unopened.
	Healthy bool `json:"healthy"`
	Strands int  `json:"strands"`
	// Degraded counts those that lack a voter, and Fragile those of them that would stop without another, or have stopped.
	Degraded int `json:"degraded"`
	Fragile  int `json:"fragile"`
	// Unopened counts the strands that can't be opened.
	Unopened int `json:"unopened"`
	// Peers are the 64 other voters that share most strands with the node, in that order.
	Peers []Peer `json:"peers,omitempty"`
}

// Peer is another voter in some of a node's strands.
type Peer struct {
	Device  string `json:"device"`
	Strands int    `json:"strands"`
	// Up says that it has just answered as a voter.
	Up bool `json:"up"`
	// Level is that of its program. It and LastHeard are zero unless it has been heard since this node started.
	Level     int       `json:"level,omitempty"`
	LastHeard time.Time `json:"last_heard,omitzero"`
}

// Health asks the node's fellow voters whether they are there, unless it has in the last ten seconds.
// It takes three seconds if one is not. Unlike [Node.Doctor], it sends no more for thousands of strands than for a few.
// It asks at most 512 fellows at a time, so any more take turns.
func (n *Node) Health(ctx context.Context) (Health, error) {
	inner := n.node()
	if err := inner.AwaitAllOpen(ctx, false); err != nil {
		return Health{}, err
	}
	h, err := inner.Health(ctx)
	if err != nil {
		return Health{}, err
	}
	unopened, network := len(inner.Unopened()), inner.Network()
	return Health{
		Healthy: h.Fragile+unopened == 0, Strands: h.Strands, Degraded: h.Degraded, Fragile: h.Fragile, Unopened: unopened,
		Peers: lists.Map(h.Fellows, func(f node.Fellow) Peer {
			return Peer{Device: f.Device.String(), Strands: f.Strands, Up: !f.Absent, Level: int(network.Level(f.Device)), LastHeard: network.Heard(f.Device)}
		}),
	}, nil
}
