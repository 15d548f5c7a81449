package simnet

import (
	"context"
	"errors"
)

// register names one at one relay.
type register struct {
	relay  string
	secret [32]byte
}

// Lie has a relay say that it has made every swap that it is asked for, until end is called. Its registers stay as they are.
func (n *Net) Lie(relay string) (end func()) {
	n.liars.Store(relay, true)
	return func() { n.liars.Delete(relay) }
}

var errUnplugged = errors.New("the device is unplugged")

func (p *port) Swap(ctx context.Context, secret [32]byte, relay string, old, next uint64) (uint64, error) {
	n := p.net
	if err := n.awaitRelay(ctx); err != nil {
		return 0, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ports[p.self] != p || !p.up() {
		return 0, errUnplugged
	}
	if _, lies := n.liars.Load(relay); lies {
		return next, nil
	}
	r := register{relay, secret}
	if n.registers[r] == old {
		n.registers[r] = next
	}
	return n.registers[r], nil
}
