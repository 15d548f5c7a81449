package node_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
	"github.com/strandline/strandline/internal/strands/strand"
)

// withOldPeer is a network on which one device, once stopped, is said to speak an older version.
type withOldPeer struct {
	link.Network
	old ids.Device
}

func (n withOldPeer) Path(to ids.Device) link.Path {
	if to == n.old && n.Network.Path(to).Offline {
		return link.Path{Kind: link.NoPath, OtherVersion: session.Version - 1, Problem: "it runs an older program"}
	}
	return n.Network.Path(to)
}

// takeForOld restarts a device, to which another then seems to speak an older version.
func (d *device) takeForOld(old *device) {
	d.stop()
	d.adapt = func(c *node.Config) {
		c.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			network, err := d.net.Connect(key, h)
			return withOldPeer{network, old.id}, err
		}
	}
	d.start()
}

// Its owner may never upgrade it, or a relay may have made the news up.
func TestAVoterOfAnotherVersionCanBeGivenUpAsLost(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, dead, old := c.devices[0], c.devices[1], c.devices[2]
		admin.mustExec(increment)
		dead.stop()
		old.stop()
		admin.takeForOld(old)
		time.Sleep(2 * time.Second)

		_, err := admin.strand().Recover(c.Context(), dead.id)
		c.wantUpgrade("a recovery", err, "an older program")
		_, err = admin.strand().Recover(c.Context(), dead.id, old.id)
		c.must(err)
		admin.mustExec(increment)
		admin.wantCount(strand.Fresh, 2)
	})
}
