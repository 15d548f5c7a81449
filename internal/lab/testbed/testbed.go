// Package testbed runs a devnet inside a netlab, with every process on a host of its own.
package testbed

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"sync"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// peerPort is where every process listens for peers. Each has an address to itself.
const peerPort = 4001

// Options describes a testbed. Of what Place returns, only Prefix and Flags count.
type Options struct {
	devnet.Options
	Seed    uint64
	Profile netlab.Profile
	// NAT chooses each node's NAT. The default is a cone. Relays have none.
	NAT func(name string) netlab.NAT
	// Bare runs on the caller's loopback instead, which needs no root. There is then no Lab and no Host.
	Bare bool
}

// Bed is a running network. Each node's API is reachable from the caller without delay, whatever its link does.
type Bed struct {
	*devnet.Network
	Lab *netlab.Lab

	options  Options
	hosts    sync.Map // process name → *netlab.Host
	embedded []io.Closer
}

// Start returns once the network is ready, as devnet.Start does.
func Start(ctx context.Context, o Options) (*Bed, error) {
	if o.Bare {
		network, err := devnet.Start(ctx, o.Options)
		return &Bed{Network: network, options: o}, err
	}
	lab, err := netlab.New(o.Seed)
	if err != nil {
		return nil, err
	}
	b := &Bed{Lab: lab, options: o}
	o.Place = b.place
	if b.Network, err = devnet.Start(ctx, o.Options); err != nil {
		return nil, errors.Join(err, lab.Close())
	}
	return b, nil
}

func (b *Bed) place(name string, role devnet.Role) (at devnet.Placement, err error) {
	if b.options.Place != nil {
		if at, err = b.options.Place(name, role); err != nil {
			return at, err
		}
	}
	nat := netlab.Cone
	if role == devnet.Relay {
		nat = netlab.None
	} else if b.options.NAT != nil {
		nat = b.options.NAT(name)
	}
	host, err := b.Lab.AddHost(name, nat, b.options.Profile.Link(string(role)))
	if err != nil {
		return at, err
	}
	b.hosts.Store(name, host)
	at.Prefix = append(at.Prefix, host.Wrap()...)
	if role == devnet.Relay {
		at.Listen = netip.AddrPortFrom(host.Public(), peerPort).String()
		return at, nil
	}
	if role == devnet.Device {
		at.Env = []string{"GOMAXPROCS=4"} // a phone's share, and dozens of them would otherwise spin on every core
	}
	at.Listen = netip.AddrPortFrom(netip.IPv4Unspecified(), peerPort).String()
	at.API, err = host.Expose("127.0.0.1:0")
	return at, err
}

// Host returns the host of one of the bed's processes.
func (b *Bed) Host(p *devnet.Process) *netlab.Host {
	host, _ := b.hosts.Load(p.Name)
	return host.(*netlab.Host)
}

// Leaderships counts the times that the running storage nodes have begun to lead.
func (b *Bed) Leaderships(ctx context.Context) (total int64, _ error) {
	for _, p := range b.Processes(devnet.Storage) {
		metrics, err := p.Client().Metrics(ctx)
		if err != nil {
			return 0, err
		}
		n, err := rig.Metric(metrics, "strandline_leaderships_total")
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, nil
}

// Crashes has a violation for each process that has ended.
func (b *Bed) Crashes() (v rig.Verdict) {
	for _, p := range b.Processes() {
		if !p.Running() || p.Panicked() {
			v.Violate("%s crashed; see %s", p.Name, p.Log)
		}
	}
	return v
}

// Close stops the processes, and then removes their network.
func (b *Bed) Close() error {
	for _, node := range b.embedded {
		_ = node.Close()
	}
	err := b.Network.Close()
	if b.Lab != nil {
		err = errors.Join(err, b.Lab.Close())
	}
	return err
}
