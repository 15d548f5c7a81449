// Package devnet runs a whole Strandline network on one machine. Each relay and node is its own process, with real
// sockets and a real folder, so that it can be killed, paused and started again like one in the field.
package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/trust/pool"
)

// Role is what a process does in the network.
type Role string

// The roles.
const (
	Relay   Role = "relay"
	Storage Role = "storage"
	Device  Role = "device"
	// A Host is in the network's pool, and no member of its strand.
	Host Role = "host"
)

// maxOfRole stops a mistyped count from swamping the machine.
const maxOfRole = 500

// Options describes a network.
type Options struct {
	// Dir holds a data folder and a log for each process, and network.json. A network that ran there before carries on.
	Dir string
	// Program is the strandline executable. The default is the running program.
	Program string
	// Relays, Storage and Devices count the processes, which are named relay-1, storage-1, device-1 and so on.
	Relays, Storage, Devices int
	// Hosts, unless zero, counts those of a pool that storage-1 keeps. ReplaceAfter is that pool's, or zero for the default.
	Hosts        int
	ReplaceAfter time.Duration
	// Relayed forbids direct paths between nodes.
	Relayed bool
	// Web has the relays take browsers too.
	Web bool
	// Strand names the strand that storage-1 creates and every node joins. The default is "dev".
	Strand string
	// From is a SQLite file or SQL script for the strand to start from.
	From string
	// Can is what the joining members may do. The default is "write,schema".
	Can string
	// Place says where a process runs. It is called once for each, and never concurrently. The default is loopback.
	Place func(name string, role Role) (Placement, error)
}

// Placement puts a process somewhere other than the caller's loopback. Every field is optional.
type Placement struct {
	// Prefix is a command that executes the process in its own place, keeping its id: {"ip", "netns", "exec", "n1"}.
	Prefix []string
	// Listen is the HOST:PORT for peers, and API the one for HTTP, which the caller must be able to reach.
	Listen, API string
	// Flags are added to the process's command line, and Env to its environment.
	Flags, Env []string
	// Site is a host's in the pool.
	Site string
}

// Network is a running network. Its methods are safe for concurrent use.
type Network struct {
	options Options
	pool    string

	mu        sync.Mutex
	processes []*Process
	ports     *portBook
}

// Start returns once every node has joined the strand and can read it, every storage node votes, and network.json is
// written. The context bounds only the start; the processes run until Close.
func Start(ctx context.Context, o Options) (*Network, error) {
	if err := o.complete(); err != nil {
		return nil, err
	}
	if err := claim(o.Dir); err != nil {
		return nil, err
	}
	ports, err := openPortBook(o.Dir)
	if err != nil {
		return nil, err
	}
	n := &Network{options: o, ports: ports}
	if err := n.start(ctx); err != nil {
		return nil, errors.Join(err, n.stopAll())
	}
	return n, nil
}

// Check reports what is wrong with the options.
func (o *Options) Check() error {
	switch {
	case o.Dir == "":
		return errors.New("a network needs a folder")
	case o.Relays < 1 || o.Storage < 1:
		return errors.New("a network needs at least one relay and one storage node")
	case o.Devices < 0:
		return errors.New("the number of devices can't be negative")
	case o.Hosts < 0 || o.Hosts > pool.MaxHosts:
		return fmt.Errorf("a pool has up to %d hosts", pool.MaxHosts)
	case max(o.Relays, o.Storage, o.Devices) > maxOfRole:
		return fmt.Errorf("a network can have at most %d processes of each kind", maxOfRole)
	}
	return nil
}

func (o *Options) complete() (err error) {
	if err := o.Check(); err != nil {
		return err
	}
	o.Strand = cmp.Or(o.Strand, "dev")
	o.Can = cmp.Or(o.Can, "write,schema")
	if o.Program == "" {
		if o.Program, err = os.Executable(); err != nil {
			return err
		}
	}
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return err
	}
	return os.MkdirAll(o.Dir, 0o700)
}

func (n *Network) start(ctx context.Context) error {
	if err := n.launchAll(ctx, slices.Repeat([]Role{Relay}, n.options.Relays)); err != nil {
		return err
	}
	nodes := slices.Concat(slices.Repeat([]Role{Storage}, n.options.Storage), slices.Repeat([]Role{Device}, n.options.Devices))
	if err := n.launchAll(ctx, append(nodes, slices.Repeat([]Role{Host}, n.options.Hosts)...)); err != nil {
		return err
	}
	if err := n.formStrand(ctx); err != nil {
		return err
	}
	if n.options.Hosts > 0 {
		if err := n.formPool(ctx); err != nil {
			return err
		}
	}
	return n.WriteManifest()
}

func (n *Network) launchAll(ctx context.Context, roles []Role) error {
	var batch []*Process
	for _, role := range roles {
		p, err := n.plan(role)
		if err != nil {
			return err
		}
		batch = append(batch, p)
	}
	return each(ctx, batch, (*Process).launch)
}

// Add starts one more process. A node starts as a member of nothing: see [Network.Join].
func (n *Network) Add(ctx context.Context, role Role) (*Process, error) {
	p, err := n.plan(role)
	if err != nil {
		return nil, err
	}
	return p, p.launch(ctx)
}

// plan names and places the next process of a role.
func (n *Network) plan(role Role) (*Process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	name := fmt.Sprintf("%s-%d", role, len(withRole(n.processes, role))+1)
	at, err := n.place(name, role)
	if err != nil {
		return nil, fmt.Errorf("place %s: %w", name, err)
	}
	p := &Process{Name: name, Role: role, Site: at.Site, Data: filepath.Join(n.options.Dir, name), env: at.Env}
	p.Log = p.Data + ".log"
	p.Command = slices.Concat(at.Prefix, []string{n.options.Program})
	if role == Relay {
		p.Command = append(p.Command, "relay")
		if n.options.Web {
			web, err := n.ports.address(name + "-web")
			if err != nil {
				return nil, err
			}
			p.Command = append(p.Command, "--web", web)
		}
	} else {
		p.BaseURL = "http://" + at.API
		p.URL = p.BaseURL + "/strands/" + n.options.Strand + "/"
		p.Command = append(p.Command, "node", "--api", at.API)
		for _, relay := range withRole(n.processes, Relay) {
			if !relay.superseded {
				p.Command = append(p.Command, "--relay", relay.Address)
			}
		}
		if role == Host {
			p.Command = append(p.Command, "--host")
		}
		if n.options.Relayed {
			p.Command = append(p.Command, "--relayed-only")
		}
	}
	p.Command = slices.Concat(p.Command, []string{"--listen", at.Listen, "--data", p.Data, "--json"}, at.Flags)
	n.processes = append(n.processes, p)
	return p, nil
}

func (n *Network) place(name string, role Role) (at Placement, err error) {
	if n.options.Place != nil {
		if at, err = n.options.Place(name, role); err != nil {
			return at, err
		}
	}
	if at.Listen == "" {
		if at.Listen, err = n.ports.address(name); err != nil {
			return at, err
		}
	}
	if at.API == "" && role != Relay {
		at.API, err = n.ports.address(name + " api")
	}
	return at, err
}

// Supersede ends a relay for good. From its next start on, each node that was given its address is given the successor's.
// No node may be starting meanwhile.
func (n *Network) Supersede(relay, successor *Process) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	relay.superseded = true
	for _, p := range n.processes {
		if i := slices.Index(p.Command, relay.Address); i >= 0 {
			p.Command[i] = successor.Address
		}
	}
	return relay.Kill()
}

// Program returns the strandline executable that the processes run.
func (n *Network) Program() string { return n.options.Program }

// Strand returns the name of the strand that the nodes share.
func (n *Network) Strand() string { return n.options.Strand }

// Processes returns the processes that have one of the roles, or all of them, in the order in which they were added.
func (n *Network) Processes(roles ...Role) []*Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return withRole(n.processes, roles...)
}

// Nodes returns the storage nodes and the devices.
func (n *Network) Nodes() []*Process { return n.Processes(Storage, Device) }

// Admin returns the node that created the strand.
func (n *Network) Admin() *Process { return n.Processes(Storage)[0] }

// Close stops every process and removes network.json. The data folders and logs stay.
func (n *Network) Close() error {
	return errors.Join(removeManifest(n.options.Dir), n.stopAll())
}

// stopAll stops the relays last, since the nodes say their goodbyes through them.
func (n *Network) stopAll() error {
	stop := func(p *Process, _ context.Context) error { return p.Stop() }
	return errors.Join(each(context.Background(), n.Processes(Storage, Device, Host), stop), each(context.Background(), n.Processes(Relay), stop))
}

func withRole(all []*Process, roles ...Role) []*Process {
	return slices.DeleteFunc(slices.Clone(all), func(p *Process) bool { return len(roles) > 0 && !slices.Contains(roles, p.Role) })
}

// each runs do for all the processes at once, and names the one that fails first.
func each(ctx context.Context, processes []*Process, do func(*Process, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		group.Go(func() error {
			if err := do(p, ctx); err != nil {
				return fmt.Errorf("%s: %w", p.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
