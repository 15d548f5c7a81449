package simnet

import "github.com/strandline/strandline/internal/basics/ids"

// Detach cuts a device's present connection off until replug is called, which displaces any later one with its key.
func (n *Net) Detach(d ids.Device) (replug func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := n.ports[d]
	delete(n.ports, d)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.ports[d] = p
	}
}
