package node_test

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
)

// contented ends a search after two relays if they have a record, as the real network does.
type contented struct{ link.Network }

func (n contented) Lookup(ctx context.Context, secret [32]byte, at []string, found func(ids.Device, []byte)) error {
	if len(at) > 2 {
		satisfied := false
		_ = n.Network.Lookup(ctx, secret, at[:2], func(d ids.Device, record []byte) { satisfied = true; found(d, record) })
		if at = at[2:]; satisfied {
			return nil
		}
	}
	return n.Network.Lookup(ctx, secret, at, found)
}

func TestAnOnlyVoterThatWakesFindsACloneThatReachedOnlyOneRelay(t *testing.T) {
	prepare := func(_ *device, config *node.Config) {
		connect := config.Connect
		config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			network, err := connect(key, h)
			return contented{network}, err
		}
	}
	for reached, name := range []string{"the first", "the second", "the third"} {
		t.Run(name, func(t *testing.T) {
			runRelayed(t, 1, prepare, func(c *cluster, r *relays) {
				const spend = "UPDATE t SET n = n - 1"
				original := c.devices[0]
				original.mustExec(increment)
				time.Sleep(5 * time.Second)
				for i := range r.addresses {
					r.setDown(i, i != reached)
				}
				replug := original.replaceByClone(func() { c.devices[1].mustExec(spend) })
				for i := range r.addresses {
					r.setDown(i, false)
				}
				replug()
				if _, err := original.exec(spend); err == nil {
					c.Fatal("one credit was spent twice")
				}
			})
		})
	}
}
