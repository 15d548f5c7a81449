package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/testbed"
)

const strandName = "faults"

// cluster is a session whose nodes are our own processes, so that things can be done to them.
type cluster struct {
	*session
	*site

	phones []*phone
	// quiet holds the other strands, of which the first devices are the voters.
	quiet []*session
	// histories holds the records of the strands that the side lane made.
	histories []*check.Record
	// turn is shared by faults that may overlap, and held by one that must be alone.
	turn sync.RWMutex
	// recoveredAt is when the admin last recovered the strand, if ever. It is guarded by turn.
	recoveredAt time.Time
	// firstReboot is nil until one of the machines has had one.
	firstReboot atomic.Pointer[time.Time]

	rosterMu sync.Mutex
	machines []*machine
}

// site is where the processes of a run live, whichever cluster they belong to.
type site struct {
	options Options
	network *devnet.Network
	bed     *testbed.Bed // nil without root
	volumes sync.Map     // data folder → *volume

	// starting serialises new processes, and guards what place is to give the next one.
	starting sync.Mutex
	copyFrom string
	flags    []string
}

// machine is a process and its disk. A relay's node has only a name.
type machine struct {
	*node
	process *devnet.Process
	// claimed is held by the fault that is working on it.
	claimed sync.Mutex
	// backedUp is when its backup was made. It is guarded by claimed.
	backedUp time.Time
	// down is set while we keep it from running.
	down atomic.Bool
	// transient marks a guest or clone, which one fault starts and ends, and the others leave alone.
	transient bool
}

// startCluster puts each node behind one of the usual kinds of NAT, or of those given.
func startCluster(ctx context.Context, o Options, profile netlab.Profile, moreNATs ...netlab.NAT) (_ *cluster, err error) {
	c := &cluster{site: &site{options: o}}
	layout := devnet.Options{
		Dir: o.Dir, Program: o.Program, Relays: o.Relays, Storage: o.Storage, Devices: o.Devices,
		Relayed: o.Relayed, Strand: strandName, Can: "admin", Place: c.place,
	}
	if o.Unprivileged {
		c.network, err = devnet.Start(ctx, layout)
	} else {
		nats := rand.New(rand.NewPCG(o.Seed, 0))
		choices := append([]netlab.NAT{netlab.None, netlab.Cone, netlab.Cone, netlab.Symmetric}, moreNATs...)
		nat := func(name string) netlab.NAT {
			nat := oneOf(nats, choices...)
			log.Printf("%s has the NAT %s", name, nat)
			return nat
		}
		if c.bed, err = testbed.Start(ctx, testbed.Options{Options: layout, Seed: o.Seed, Profile: profile, NAT: nat}); err == nil {
			c.network = c.bed.Network
		}
	}
	if err != nil {
		return nil, errors.Join(err, c.closeVolumes())
	}
	c.session = newSession(strandName, o.Seed)
	for _, p := range c.network.Processes() {
		if m := c.adopt(p, false); p.Role != devnet.Relay {
			c.admit(m.node)
		}
	}
	if err := c.populate(ctx); err != nil {
		return nil, errors.Join(err, c.close())
	}
	return c, nil
}

func (c *cluster) populate(ctx context.Context) (err error) {
	if err := c.addPhones(ctx); err != nil {
		return err
	}
	if err := c.createTables(ctx, c.admin().node); err != nil {
		return err
	}
	// The founder would otherwise stop voting once three hosts do.
	if _, err := c.admin().strand.Grant(ctx, c.lasting(devnet.Storage)[0].device, "storage"); err != nil {
		return err
	}
	var entries []devnet.Entry
	for i, m := range c.lasting(devnet.Device) {
		entries = append(entries, entryOf(m.node, i < quietVoters))
	}
	for _, p := range c.phones {
		entries = append(entries, entryOf(p.node, false))
	}
	c.quiet, err = c.formQuiet(ctx, c.options.Quiet, entries)
	return err
}

func (c *cluster) place(name string, role devnet.Role) (at devnet.Placement, err error) {
	if role == devnet.Relay {
		return at, nil
	}
	dir := filepath.Join(c.options.Dir, name)
	at.Flags = append([]string{"--clock-offset-file", clockFile(dir)}, c.flags...)
	if strings.HasSuffix(c.copyFrom, imageSuffix) {
		v, err := mountCopy(dir, c.copyFrom)
		if err == nil {
			c.volumes.Store(dir, v)
		}
		return at, err
	}
	if !c.options.Unprivileged {
		v, err := newVolume(dir)
		if err != nil {
			return at, err
		}
		c.volumes.Store(dir, v)
	}
	if c.copyFrom != "" {
		err = copyFolder(dir, c.copyFrom)
	}
	return at, err
}

func clockFile(dir string) string { return dir + ".clock" }

func (c *cluster) volume(m *machine) *volume {
	v, _ := c.volumes.Load(m.process.Data)
	return v.(*volume)
}

func (c *cluster) adopt(p *devnet.Process, transient bool) *machine {
	m := &machine{node: &node{name: p.Name}, process: p, transient: transient}
	if p.Role != devnet.Relay {
		m.node = c.connect(p.Name, p.Device, p.BaseURL, p.Token)
	}
	c.watch(m)
	c.rosterMu.Lock()
	defer c.rosterMu.Unlock()
	c.machines = append(c.machines, m)
	return m
}

// add starts a node that is a member of nothing, or else a copy of the given folder or disk image.
func (c *cluster) add(ctx context.Context, role devnet.Role, copyFrom string, flags ...string) (*machine, error) {
	c.starting.Lock()
	defer c.starting.Unlock()
	c.copyFrom, c.flags = copyFrom, flags
	p, err := c.network.Add(ctx, role)
	if err != nil {
		return nil, fmt.Errorf("start a new node: %w", err)
	}
	return c.adopt(p, true), nil
}

// retire ends a machine for good, and frees its disk.
func (c *cluster) retire(m *machine) error {
	m.stopLoad()
	c.dismiss(m.node)
	c.rosterMu.Lock()
	c.machines = slices.DeleteFunc(c.machines, func(other *machine) bool { return other == m })
	c.rosterMu.Unlock()
	m.down.Store(true)
	err := m.process.Kill()
	m.client.Close()
	if v, ok := c.volumes.LoadAndDelete(m.process.Data); ok {
		err = errors.Join(err, v.(*volume).close())
	}
	return errors.Join(err, os.RemoveAll(m.process.Data), os.RemoveAll(backupOf(m)))
}

// watch reports the process's present life if it ends unasked.
func (c *cluster) watch(m *machine) {
	exited := m.process.Exited()
	go func() {
		if <-exited; !m.down.Load() && exited == m.process.Exited() {
			c.breach(check.Answered, "%s crashed; see %s", m.name, m.process.Log)
			c.giveUp(m)
		}
	}()
}

// giveUp stops expecting anything of a machine whose death has been reported, so that one cause is reported once.
func (c *cluster) giveUp(m *machine) {
	c.dismiss(m.node)
	for _, effect := range []check.Effect{check.Down, check.DiskLost} {
		c.AddFault(check.Fault{Name: "dead", Node: m.name, Effect: effect, Start: c.now() - time.Second, End: check.Forever})
	}
}

// takeDown ends a process by stop, calls meanwhile, and starts it again.
func (c *cluster) takeDown(ctx context.Context, m *machine, stop func(*devnet.Process) error, meanwhile func() error) error {
	defer c.suffer("down", m.node, check.Down)()
	m.down.Store(true)
	if err := stop(m.process); err != nil {
		c.breach(check.Answered, "%s: %v", m.name, err)
	}
	if err := meanwhile(); err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := m.process.Restart(starting); err != nil {
		if ctx.Err() == nil {
			c.breach(check.Converges, "%s doesn't start again: %v", m.name, err)
			c.giveUp(m)
		}
		return nil
	}
	m.down.Store(false)
	c.watch(m)
	return nil
}

// lasting returns the lasting machines that have one of the roles.
func (c *cluster) lasting(roles ...devnet.Role) (found []*machine) {
	c.rosterMu.Lock()
	defer c.rosterMu.Unlock()
	for _, m := range c.machines {
		if !m.transient && slices.Contains(roles, m.process.Role) {
			found = append(found, m)
		}
	}
	return found
}

// admin returns the device that changes the membership. It is never removed, but shares in all other faults.
func (c *cluster) admin() *machine { return c.lasting(devnet.Device)[0] }

// leader returns the voter that says that it leads, or nil if none says so promptly.
func (c *cluster) leader(ctx context.Context) *machine {
	ctx, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	var leader atomic.Pointer[machine]
	_ = each(c.lasting(devnet.Storage), func(m *machine) error {
		status, err := m.strand.Status(ctx)
		if err == nil && status.Leader == m.device {
			leader.Store(m)
		}
		return err
	})
	return leader.Load()
}

func (c *cluster) awaitLeader(ctx context.Context) (leader *machine, err error) {
	c.await(ctx, check.Converges, "a leader", func(ctx context.Context) error {
		if leader, err = c.leader(ctx), nil; leader == nil {
			err = errors.New("no voter says that it leads")
		}
		return err
	})
	return leader, cmp.Or(ctx.Err(), err)
}

// awaitWhole waits until a node has a current replica of each of its strands, and every storage node votes.
func (c *cluster) awaitWhole(ctx context.Context, m *machine) bool {
	return m.process.Running() && c.await(ctx, check.Converges, m.name+" to be whole", func(ctx context.Context) error {
		if _, err := c.catchUp(ctx, m.node); err != nil {
			status, _ := m.strand.Status(ctx) // it only explains
			return fmt.Errorf("%w (at position %d, copying %+v)", err, status.Position, status.CatchUp)
		}
		if m.process.Role != devnet.Storage {
			return each(c.quiet, func(q *session) error { return q.isWhole(ctx, m.name) })
		}
		status, err := m.strand.Status(ctx)
		if err != nil {
			return err
		}
		voters := c.lasting(devnet.Storage)
		absent := slices.ContainsFunc(voters, func(v *machine) bool { return !slices.Contains(status.Storage, v.device) })
		if status.State != strandline.Ready || absent || len(status.Storage) != len(voters) {
			return fmt.Errorf("it is %s, with the voters %v", status.State, status.Storage)
		}
		return nil
	})
}

func (f *fault) awaitVoters() {
	_ = each(f.lasting(devnet.Storage), func(m *machine) error { f.awaitWhole(f.ctx, m); return nil })
}

// awaitServing waits until a node answers stale reads, which needs no other node.
func (f *fault) awaitServing(m *machine) {
	if m.process.Running() {
		f.await(f.ctx, check.Converges, m.name+" to read", func(context.Context) error { return failureOf(f.read(m.node, check.Stale)) })
	}
}

func (f *fault) awaitCommit(n *node) bool {
	u := f.newUser(n)
	return f.await(f.ctx, check.Converges, n.name+" to commit", func(context.Context) error { return failureOf(u.oneShot()) })
}

// keepStacks saves what every node is doing, to explain a hang.
func (c *cluster) keepStacks() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	_ = each(c.lasting(devnet.Storage, devnet.Device), func(m *machine) error {
		status, _ := m.strand.Status(ctx) // a node that can't answer leaves its part empty
		stacks, _ := m.client.Profile(ctx, "goroutine?debug=1")
		return os.WriteFile(m.process.Data+".stacks.log", fmt.Appendf(nil, "%+v\n\n%s", status, stacks), 0o600)
	})
}

func (c *cluster) close() error {
	c.volumes.Range(func(_, v any) bool {
		_ = v.(*volume).thaw() // a process that waits on a frozen disk can't end
		return true
	})
	c.rosterMu.Lock()
	var err error
	for _, m := range c.machines {
		m.down.Store(true)
		if m.process.Panicked() {
			err = errors.Join(err, fmt.Errorf("%s panicked; see %s", m.name, m.process.Log))
		}
	}
	c.rosterMu.Unlock()
	err = errors.Join(err, each(c.phones, (*phone).close))
	if c.bed == nil {
		return errors.Join(err, c.network.Close())
	}
	return errors.Join(err, c.bed.Close(), c.closeVolumes())
}

func (c *cluster) closeVolumes() (err error) {
	c.volumes.Range(func(_, v any) bool {
		err = errors.Join(err, v.(*volume).close())
		return true
	})
	return err
}

func (c *cluster) setTransient(m *machine, transient bool) {
	c.rosterMu.Lock()
	defer c.rosterMu.Unlock()
	m.transient = transient
}

// keep makes machines lasting members, which other faults strike and which must converge.
func (c *cluster) keep(machines ...*machine) {
	for _, m := range machines {
		c.admit(m.node)
		c.setTransient(m, false)
	}
}

// setAside undoes keep.
func (c *cluster) setAside(machines ...*machine) {
	for _, m := range machines {
		c.dismiss(m.node)
		c.setTransient(m, true)
	}
}
