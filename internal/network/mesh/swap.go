package mesh

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/network/rendezvous"
)

var errOtherRun = errors.New("the relay has restarted, or another copy of it has answered")

// Swap implements [link.Network].
func (m *Mesh) Swap(ctx context.Context, secret [32]byte, relay string, old, next uint64) (held uint64, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	addresses := m.directory.parse([]string{relay})
	if m.awake == nil {
		return 0, errSuspended
	} else if len(addresses) == 0 {
		return 0, errNoRelay
	}
	at := m.relays.Conn(addresses[0])
	ask, run := m.asker(m.awake, at), at.Run()
	m.mu.Unlock()
	held, err = rendezvous.Swap(ctx, ask, secret, addresses[0].Key, old, next)
	m.mu.Lock()
	if err == nil && run != 0 && run != at.Run() { // two copies of the relay may each have taken the number
		return 0, errOtherRun
	}
	return held, err
}
