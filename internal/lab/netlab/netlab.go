// Package netlab builds a small private internet out of network namespaces. It needs Linux and root.
//
// Each host is a namespace whose only way out is a TUN device. This process is the wire between those devices,
// and so decides every packet's delay, loss and rate. NAT is the kernel's, set up with nftables.
//
//	process ─ NAT ─ TUN ──┐                 ┌── TUN ─ NAT ─ process
//	      (namespace)     └─ this process ──┘     (namespace)
//
// A namespace is named by this process's descriptor for it (/proc/PID/fd/N). So labs never collide, nothing
// is changed outside them, and the kernel removes them when their processes end, however they end.
package netlab

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"sync"
)

// publicRange is reserved for benchmarks (RFC 2544).
var publicRange = netip.MustParsePrefix("198.18.0.0/15")

// Lab is a set of hosts and the network between them. Its methods may be called concurrently.
type Lab struct {
	seed  uint64
	wires []*wire

	mu      sync.RWMutex
	hosts   []*Host
	routes  map[netip.Addr]*Host
	blocked map[route]bool
	last    netip.Addr // the latest public address handed out
}

type route struct{ from, to *Host }

// Available says why this process can't build a lab, or returns nil.
func Available() error {
	if os.Geteuid() != 0 {
		return errors.New("network namespaces need Linux and root")
	}
	for _, tool := range []string{"ip", "nft", "nsenter"} {
		if _, err := exec.LookPath(tool); err != nil {
			return fmt.Errorf("install iproute2, nftables and util-linux: %w", err)
		}
	}
	return nil
}

// New returns a lab with no hosts. The seed decides which packets are lost, and how delays wander.
func New(seed uint64) (*Lab, error) {
	if err := Available(); err != nil {
		return nil, err
	}
	l := &Lab{seed: seed, routes: map[netip.Addr]*Host{}, blocked: map[route]bool{}, last: publicRange.Addr()}
	for i := range uint64(wireCount) {
		w, err := startWire(l, seed, i)
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		l.wires = append(l.wires, w)
	}
	return l, nil
}

// Close cuts every host off and releases it. Ending the processes inside is up to whoever started them.
func (l *Lab) Close() error {
	for _, w := range l.wires {
		w.stop()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var errs []error
	for _, h := range l.hosts {
		errs = append(errs, h.close())
	}
	l.wires, l.hosts = nil, nil
	return errors.Join(errs...)
}

// Block drops the packets that one host sends to another, but not the other way, until Heal.
func (l *Lab) Block(from, to *Host) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blocked[route{from, to}] = true
}

// Partition drops the packets between two sets of hosts, both ways, until Heal.
// A relay that is in neither set still carries traffic between them.
func (l *Lab) Partition(side, other []*Host) {
	for _, a := range side {
		for _, b := range other {
			l.Block(a, b)
			l.Block(b, a)
		}
	}
}

// Heal ends every block, partition and cut.
func (l *Lab) Heal() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.blocked)
	for _, h := range l.hosts {
		h.cut = 0
	}
}

// assign gives h a public address that was never used before. The caller holds l.mu.
func (l *Lab) assign(h *Host) {
	delete(l.routes, h.public)
	l.last = l.last.Next()
	h.public = l.last
	l.routes[h.public] = h
}

// tuneOffload lets the kernel hand over trains of packets whole, which makes bulk transfers cheap,
// unless some link must lose, pace or measure them one by one. The caller holds l.mu.
func (l *Lab) tuneOffload() error {
	trains := true
	for _, h := range l.hosts {
		trains = trains && h.link.Loss == 0 && h.link.Up == 0 && h.link.Down == 0 && h.link.MTU == 0
	}
	for _, h := range l.hosts {
		if err := h.tun.setOffload(trains); err != nil {
			return fmt.Errorf("configure %s: %w", h.name, err)
		}
	}
	return nil
}
