package mesh

import (
	"context"
	"crypto/ed25519"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

// Read implements [link.Network].
func (m *Mesh) Read(ctx context.Context, secret [32]byte, relay string, publisher ids.Device, key ed25519.PrivateKey) ([]byte, error) {
	ask, at, err := m.askerAt(relay)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	return rendezvous.Read(ctx, ask, secret, at, publisher, m.key.Device, key)
}

// askerAt also returns the relay's key.
func (m *Mesh) askerAt(relay string) (rendezvous.Ask, ids.Device, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch addresses := m.directory.parse([]string{relay}); {
	case m.awake == nil:
		return nil, ids.Device{}, errSuspended
	case len(addresses) == 0:
		return nil, ids.Device{}, errNoRelay
	default:
		return m.asker(m.awake, m.relays.Conn(addresses[0])), addresses[0].Key, nil
	}
}
