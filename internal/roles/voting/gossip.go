package voting

import (
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// No message counts until its receiver has saved the claims that its sender knows. Listing them in each would double the
// voters' traffic, so each has their digest, and the list only if the receiver's last message had another.
// A receiver drops a message whose digest is of no claims that it has had, and answers with its own.

// maxDigests bounds the earlier digests that are still accepted, for the sake of messages that were on their way.
const maxDigests = 8

// gossip is what a seat knows of who has which claims. The zero value is empty.
type gossip struct {
	mu sync.Mutex
	// digest is that of live. held has it last, after those of earlier claims, which the saved ones include or supersede.
	live   wire.Claims
	digest uint64
	held   []uint64
	// shown has the digest of each storage member's last message, unless that had none.
	shown map[ids.Device]uint64
}

// hold records the claims that the device has saved. The caller holds g.mu.
func (g *gossip) hold(live wire.Claims) {
	if slices.Equal(live, g.live) {
		return
	}
	g.live, g.digest = live, 0
	for _, claim := range live {
		g.digest += xxh3.Hash(wire.Marshal(claim)) // a sum, since each voter lists them in its own order
	}
	g.held = slices.DeleteFunc(g.held, func(digest uint64) bool { return digest == g.digest })
	g.held = append(g.held[max(len(g.held)-maxDigests, 0):], g.digest)
}

// tell puts the saved claims on a message.
func (g *gossip) tell(live wire.Claims, to ids.Device, m *wire.Peer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hold(live)
	m.ClaimsDigest = g.digest
	if g.shown[to] != g.digest {
		m.Claims = live
	}
}

// hear notes a message's digest, and reports whether the claims that it stands for are saved. Any that it lists must be.
func (g *gossip) hear(live wire.Claims, from ids.Device, m *wire.Peer) (saved bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hold(live)
	if m.GetClaimsDigest() == 0 {
		delete(g.shown, from)
		return true
	}
	if g.shown == nil {
		g.shown = map[ids.Device]uint64{}
	}
	g.shown[from] = m.GetClaimsDigest()
	return len(m.GetClaims()) > 0 || slices.Contains(g.held, m.GetClaimsDigest())
}
