package relays_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/session"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// amongOldPeers is a network on which every peer speaks an older version, once old is set.
type amongOldPeers struct {
	link.Network
	old *atomic.Bool
}

func (n amongOldPeers) Path(to ids.Device) link.Path {
	if n.old.Load() {
		return link.Path{Kind: link.NoPath, OtherVersion: session.Version - 1, Problem: "it runs an older program"}
	}
	return n.Network.Path(to)
}

// The upgraded voters may be at the new relay, and make a majority without the old one.
func TestARelayIsTriedThoughAVoterHasAnOlderProgram(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		var old atomic.Bool
		voter := e.Open(nil)
		admin := testkit.Wrap(must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			network, err := e.Net.Connect(key, h)
			return amongOldPeers{network, &old}, err
		}})))
		defer admin.Close()
		own := must(voter.Create(e.Context(), "own", strandline.CreateOptions{}))
		s := must(admin.Join(e.Context(), must(own.Invite(e.Context(), strandline.InviteOptions{Can: "admin"})).Link, strandline.JoinOptions{}))
		voter.Close()
		old.Store(true)
		time.Sleep(time.Minute)

		_, err := s.AddRelay(e.Context(), relayaddr.Address{Key: [32]byte{1}, HostPort: "127.0.0.1:21999"}.String())
		if !errors.Is(err, strandline.ErrUpgradeRequired) || !strings.Contains(err.Error(), "now looks for the strand at that relay") {
			e.Errorf("adding a relay gave %v", err)
		}
	})
}
