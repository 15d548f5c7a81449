package strandline

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/basics/memory"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/mesh/meshmetrics"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/operations/admin"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
	"github.com/strandline/strandline/internal/trust/witness"
)

// Config says where a node keeps its data and how it reaches others. Only Dir is required.
type Config struct {
	// Dir is the data folder. It is created if missing, and one node uses it at a time.
	Dir string
	// Relays are addresses as `strandline relay` prints them. Strands created here start with these relays.
	// Joining needs none, as an invitation carries its strand's.
	Relays []string
	// Listen is the HOST:PORT for direct connections. The default is any free port.
	Listen string
	// RelayedOnly forbids direct connections.
	RelayedOnly bool
	// Host lets anyone who has [Node.HostAddress] make this node a storage member of their strand.
	Host bool
	// HostQuota bounds what Host accepts.
	HostQuota HostQuota
	// PushOrigins are the Web Push services, such as "https://push.example.org", through which this node wakes the members
	// of strands that it leads. There are none by default, since members choose the addresses that it would post to.
	// Name the services that your members' phones use. See journal/wake-ups.md.
	PushOrigins []string
	// TrustDisk says that the disk never goes back beneath its file system, and is never cloned there. A storage device
	// then votes after a reboot, or after any start on a system other than Linux, without waiting for a voter that is away,
	// and a strand's only storage device commits with no relay in reach.
	// Over a simulated year, that took three home machines from 98.7% available to 99.7%, and a server with two laptops
	// that are shut down daily from 22% to 52%. Three servers gained nothing. It is off because one restored snapshot of
	// a trusted disk can lose acknowledged commits. Turn it on for a laptop or a bare machine whose disk is never imaged,
	// and not for a virtual machine. See journal/restarts.md.
	TrustDisk bool
	// Logger receives the node's log. The default discards it.
	Logger *slog.Logger
	// Metrics receives the node's collectors until it closes, if set. Two open nodes can share one only under different labels.
	Metrics prometheus.Registerer
	// Now replaces the wall clock, for tests.
	Now func() time.Time
}

// HostQuota bounds what a host stores for others.
type HostQuota struct {
	// Strands is 10,000 if zero.
	Strands int `json:"strands"`
	// Bytes bounds the strands' sizes together, at half the disk if zero.
	Bytes int64 `json:"bytes"`
	// StrandsEach bounds the strands that one device may bring. If zero, one that has over a tenth of Strands gets none of the last tenth.
	StrandsEach int `json:"strands_each,omitempty"`
	// BytesEach bounds the sizes of one device's strands together, unless it is zero.
	BytesEach int64 `json:"bytes_each,omitempty"`
}

// Node is one device: a key pair, a data folder, and a replica of each strand that it has joined.
// If it finds its own records on disk damaged, it rebuilds them. Calls under way may then fail, but its Strands stay
// valid, and live queries and other waits carry on.
type Node struct {
	held        *handle.Node
	stopMending func()
}

// node returns the node inside, which is another after damage has been mended.
func (n *Node) node() *node.Node { return n.held.Inner() }

func (n *Node) admin() admin.Node { return admin.Node{Node: n.held} }

// Open starts a node. It doesn't wait for the network.
func Open(c Config) (*Node, error) {
	if c.Dir == "" {
		return nil, failure.New(ErrInvalid, "a node needs a data folder: set Config.Dir")
	}
	dir, err := filepath.Abs(c.Dir) // the application may change its working folder
	if err != nil {
		return nil, failure.New(ErrInvalid, "the data folder %s can't be found: %v", c.Dir, err)
	}
	c.Dir = dir
	for _, address := range c.Relays {
		if _, err := relayaddr.ParseAddress(address); err != nil {
			return nil, failure.New(ErrInvalid, "%v", err)
		}
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Host && len(c.Relays) == 0 {
		return nil, failure.New(ErrInvalid, "a host needs a relay at which others can find it")
	}
	metrics := &registrations{Registerer: c.Metrics}
	inner, err := c.open(metrics)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var mending sync.WaitGroup
	n := &Node{held: handle.Of(inner, ctx.Done()), stopMending: func() { cancel(); mending.Wait(); metrics.clear() }}
	_ = os.RemoveAll(c.tempDir()) // what a crash left there only takes up space
	recovery.NarrowCopies(c.Dir)
	mending.Go(func() { n.admin().KeepReplacing(ctx) })
	mending.Go(func() { n.held.Mend(ctx, func() (*node.Node, error) { return c.reopen(metrics) }) })
	return n, nil
}

func (c Config) tempDir() string { return filepath.Join(c.Dir, "imports.tmp") }

// open puts the new node's collectors in place of any that metrics holds.
func (c Config) open(metrics *registrations) (*node.Node, error) {
	if metrics.clear(); c.Metrics != nil {
		c.Metrics = metrics
	}
	config := node.Config{
		Dir: c.Dir, TempDir: c.tempDir(), Relays: c.Relays, RelayedOnly: c.RelayedOnly, Logger: c.Logger, Metrics: c.Metrics, Now: c.Now, MayPause: true, OutlivePanics: !node.PanicsEndProcess,
		Memory: memory.Limit(), Slate: witness.OpenSlate, TrustDisk: c.TrustDisk, PushOrigins: c.PushOrigins,
		Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return mesh.New(key, h, mesh.Options{Listen: c.Listen, Relays: c.Relays, RelayedOnly: c.RelayedOnly, Logger: c.Logger, Metrics: meshmetrics.In(c.Metrics)})
		},
	}
	if c.Host {
		config.Host = new(node.HostQuota(c.HostQuota))
	}
	n, err := node.Open(config)
	if err == nil && metrics.refusal != nil {
		_ = n.Close() // the refusal is the cause to report
		n, err = nil, failure.New(ErrInvalid, "Config.Metrics refuses the node's collectors: %v", metrics.refusal)
	}
	if err != nil {
		metrics.clear()
		return nil, err
	}
	n.Pool().Memory().Follow(memory.RecentLimit)
	return n, nil
}

// Close hands over any leadership, stops the node and releases its data folder.
func (n *Node) Close() error {
	n.stopMending()
	return n.node().Close()
}

// Device is this device's id.
func (n *Node) Device() string {
	return n.node().Device().String()
}

// HostAddress is what others pass to [Strand.AddHost]. It is empty unless Config.Host is set.
func (n *Node) HostAddress() string {
	return n.node().HostAddress()
}

// Strand finds a strand by its name or id. The first call reads the disk, for however long that takes.
func (n *Node) Strand(name string) (*Strand, error) {
	inner := n.node()
	s, err := inner.Strand(name)
	if err != nil {
		return nil, err
	}
	return n.wrap(inner, s), nil
}

// StrandContext is [Node.Strand], but waits for the disk only until ctx ends. After 15 s it fails with [ErrOverloaded].
// The strand goes on opening meanwhile.
func (n *Node) StrandContext(ctx context.Context, name string) (*Strand, error) {
	if err := n.node().AwaitOpen(ctx, name); err != nil {
		return nil, err
	}
	return n.Strand(name)
}

// StrandsContext is to [Node.Strands] what [Node.StrandContext] is to [Node.Strand].
func (n *Node) StrandsContext(ctx context.Context) ([]*Strand, error) {
	if err := n.node().AwaitAllOpen(ctx, true); err != nil {
		return nil, err
	}
	return n.Strands(), nil
}

// Strands lists this node's strands by name.
func (n *Node) Strands() []*Strand {
	return lists.Map(n.held.Strands(), n.face)
}

func (n *Node) wrap(inner *node.Node, s *strand.Strand) *Strand {
	return n.face(n.held.Hold(inner, s))
}

// CreateOptions adjusts [Node.Create].
type CreateOptions struct {
	// As is the founding member's name. The default is "founder".
	As string `json:"as,omitempty"`
	// DeviceName helps people to tell this device from the member's others.
	DeviceName string `json:"device_name,omitempty"`
	// From is the path of a SQLite database or SQL script to start from.
	From string `json:"from,omitempty"`
	// DefaultCan is what the role "member" may do, which an invitation gives by default. The default is "write".
	DefaultCan string `json:"default_can,omitempty"`
	// KeepHistory is as for [Strand.KeepHistory].
	KeepHistory time.Duration `json:"keep_history_ns,omitempty"`
	// MigrationKey is as for [Strand.SetMigrationKey].
	MigrationKey string `json:"migration_key,omitempty"`
	// Hosts are passed to [Strand.AddHost].
	Hosts []string `json:"hosts,omitempty"`
	// Pool is passed to [Strand.SetPool]. Nothing is created unless that pool answers, and has room.
	Pool string `json:"pool,omitempty"`
}

// Create starts a strand, with this device as its admin and only storage device. The device stops voting
// while three hosts do, unless it is granted storage.
// If a host can't be added, it returns the strand as well as the error, which is [ErrUnknownOutcome].
func (n *Node) Create(ctx context.Context, name string, o CreateOptions) (*Strand, error) {
	defaults, err := caps.ParseInput(o.DefaultCan)
	if err != nil {
		return nil, err
	}
	key, err := migration.ParseKey(o.MigrationKey)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(roster.CheckName(o.DeviceName), roster.CheckKeep(o.KeepHistory)); err != nil {
		return nil, err
	}
	for _, host := range o.Hosts {
		if _, err := node.ParseHostAddress(host); err != nil {
			return nil, err
		}
	}
	inner := n.node()
	var found poolclient.Pool
	if o.Pool != "" {
		if found, err = inner.FindPool(ctx, o.Pool); err != nil {
			return nil, err
		}
		if err := found.CheckRoom(); err != nil {
			return nil, err
		}
	}
	created, err := handle.OnDisk(ctx, inner, true, func() (_ *strand.Strand, err error) {
		options := node.CreateOptions{DefaultCaps: defaults, MigrationKey: key, MemberName: o.As}
		if o.From != "" {
			var cleanUp func() error
			if options.From, cleanUp, err = engine.Import(inner.Pool().ChargingFiles(ctx, ids.Strand{}), o.From, n.held.TempSpace()); err != nil {
				return nil, err
			}
			defer cleanUp() //nolint:errcheck // it only deletes a temporary copy
		}
		return inner.Create(ctx, name, options)
	})
	if err != nil {
		return nil, err
	}
	s, finished := n.wrap(inner, created), make(chan error, 1)
	go func() { finished <- s.finishCreating(context.WithoutCancel(ctx), name, o, found) }() // a caller that has left can't be told what is missing
	select {
	case err = <-finished:
	case <-ctx.Done():
		err = failure.Unfinished(context.Cause(ctx), "strand %q was created, and the node is still setting it up: %v. See how far it gets with `strandline status %[1]s`", name, context.Cause(ctx))
	}
	return s, err
}

func (s *Strand) finishCreating(ctx context.Context, name string, o CreateOptions, found poolclient.Pool) error {
	if o.Pool != "" || len(o.Hosts) > 0 {
		s.strand().StandIn(found.ClockLead)
		s.admin().AwaitRelay(ctx)
	}
	if o.From != "" {
		_ = s.confirm(ctx, options{}) // this only spares a first stale search the wait for the leader's check of the file's indexes
	}
	// Create can't be repeated, so one step's failure stops no other, and each says how to finish it.
	unfinished := []error{s.nameNewDevice(ctx, o.DeviceName)}
	_ = s.strand().OfferKey(ctx, false) // the node keeps trying, and the status warns
	if o.KeepHistory != 0 {
		if _, err := s.KeepHistory(ctx, o.KeepHistory); err != nil {
			unfinished = append(unfinished, failure.Unfinished(err, "strand %q was created, but keeps no history yet: %v. Finish with `strandline history`", name, err))
		}
	}
	for i, host := range o.Hosts {
		if err := s.AddHost(ctx, host); err != nil {
			unfinished = append(unfinished, failure.Unfinished(err, "strand %q was created, but a host could not be added: %v. "+
				"Finish with `strandline hosts %[1]s add ADDR` for host %[3]d of %[4]d", name, err, i+1, len(o.Hosts)))
		}
	}
	if o.Pool != "" {
		if err := s.admin().HandOver(ctx, found); err != nil {
			unfinished = append(unfinished, failure.Unfinished(err, "strand %q was created, but is not yet on its pool: %v. "+
				"Finish with `strandline hosts %[1]s pool ADDRESS`", name, err))
		}
	}
	if first := cmp.Or(unfinished...); first != nil {
		return failure.Unfinished(first, "%v", errors.Join(unfinished...))
	}
	return nil
}

// JoinOptions adjusts [Node.Join].
type JoinOptions struct {
	// As is the new member's name, unless the invitation fixes one.
	As string `json:"as,omitempty"`
	// DeviceName helps people to tell this device from the member's others.
	DeviceName string `json:"device_name,omitempty"`
	// RecoveryKey, from [Strand.NewRecoveryKey] or [Node.NewRecoveryKey], admits this device and removes the one that made the key.
	// The link is then the strand's [Strand.Address], or any link to it, used or expired.
	RecoveryKey string `json:"recovery_key,omitempty"`
	// Overrule follows the link's recovery though the strand's storage rejects it. That is right only if the storage was stolen.
	Overrule bool `json:"overrule,omitempty"`
	// NoWait returns once the invitation is redeemed. One-shot writes and remote reads work from then on.
	NoWait bool `json:"no_wait,omitempty"`
	// NoCopy keeps no replica on this device. See [Strand.DropCopy].
	NoCopy bool `json:"no_copy,omitempty"`
	// Progress is called now and then while the database is copied.
	Progress func(Progress) `json:"-"`
}

func (n *Node) hasJoined(id string) bool {
	s, err := n.node().Strand(id)
	return err == nil && s.Admission().Joined()
}

// Join redeems an invitation and waits for a copy of the strand. If it is interrupted, call it again with the same link.
// Once the device has joined, any error is [ErrUnknownOutcome].
//
// A device that is a member already leaves the link unused, and the strand's [Strand.Address] will do for it as well.
// If that comes from a recovery, the call is the user's consent to follow it. So never pass on a link unasked:
// a former admin can make one too.
func (n *Node) Join(ctx context.Context, link string, o JoinOptions) (*Strand, error) {
	l, err := invite.Parse(link)
	if o.RecoveryKey != "" {
		l, err = invite.Recover(o.RecoveryKey, link)
	} else if address, ok := invite.ParseAddress(link); ok && err != nil && n.hasJoined(address.Strand.String()) {
		l, err = address, nil
	}
	if err := cmp.Or(err, roster.CheckName(o.DeviceName)); err != nil {
		return nil, err
	}
	l.Overrule = o.Overrule
	inner := n.node()
	join := inner.Join
	if o.NoCopy {
		if can, _ := caps.Parse(l.Caps); can.Has(caps.Storage) { // a link's capabilities are for show, and may be anything
			return nil, failure.New(ErrInvalid, "the link is for a storage device, which needs a copy; it has not been used")
		}
		join = inner.JoinWithoutCopy
	}
	joined, err := handle.OnDisk(ctx, inner, !n.hasJoined(l.Strand.String()), func() (*strand.Strand, error) { return join(ctx, l, o.As) })
	if err != nil {
		return nil, err
	}
	s := n.wrap(inner, joined)
	if err := s.finishJoining(ctx, l, o); errors.Is(err, admin.ErrKeyUnused) {
		return nil, err
	} else if err != nil {
		return nil, failure.Unfinished(err, "this device has joined %q, but is not ready: %v. Repeat the join with the same link to carry on", s.Name(), err)
	}
	return s, nil
}

func (s *Strand) finishJoining(ctx context.Context, l invite.Link, o JoinOptions) (err error) {
	if o.RecoveryKey != "" { // first, since it may refuse the whole call
		err = s.admin().RemoveLost(ctx, l)
	}
	if err == nil && o.NoCopy && !s.strand().KeepsNoCopy() { // the device may have joined before, with a copy
		err = s.DropCopy(ctx)
	}
	if err == nil {
		err = s.nameNewDevice(ctx, o.DeviceName)
	}
	if err == nil {
		_ = s.strand().OfferKey(ctx, false) // the node keeps trying, and the status warns
	}
	if err != nil || o.NoWait {
		return err
	}
	if err := s.WaitReady(ctx, o.Progress); err != nil {
		return err
	}
	// A copy can be read a moment before its transfer has ended, and until then the status says that it is catching up.
	brief, cancel := context.WithTimeout(ctx, timing.TryElsewhere)
	defer cancel()
	s.strand().AwaitEndOfCopy(brief)
	return nil
}

// Forget deletes the local replica and outbox of a strand that this device has left or was removed from.
// It also gives up a join that has not finished. If that had been accepted, the member stays until an admin removes it.
// And it gives up a strand of which this device was the only storage, and has lost its copy.
func (n *Node) Forget(name string) error {
	inner := n.node()
	s, err := inner.Strand(name)
	if err != nil {
		id, unknown := inner.Find(name)
		if unknown != nil || errors.Is(err, ErrClosed) {
			return err
		}
		unopened := node.Unopened{ID: id, Name: name, Cause: err}
		return handle.ChangeOnDisk(context.Background(), inner, false, func() error { return inner.ForgetUnopened(unopened) })
	}
	if !s.Removed() && !s.Admission().Joined() {
		return handle.ChangeOnDisk(context.Background(), inner, false, func() error { return inner.ForgetUnjoined(s) })
	}
	if !s.Removed() && !s.IsLostWithItsDisk() {
		return failure.New(ErrInvalid, "this device is still a member of %q: leave the strand first", s.Name())
	}
	return handle.ChangeOnDisk(context.Background(), inner, false, func() error { return inner.Forget(s) })
}

func (c Config) reopen(metrics *registrations) (*node.Node, error) {
	c.Logger.Warn("reopening the node to mend its disk")
	n, err := c.open(metrics)
	if err != nil {
		c.Logger.Error("the node could not be reopened, and will try again", "error", err)
	}
	return n, err
}

func (n *Node) face(s *handle.Strand) *Strand { return &Strand{n, s} }

func eachStrand[T any](n *Node, visit func(*Strand) T) []T {
	return handle.Each(n.held, func(s *handle.Strand) T { return visit(n.face(s)) })
}
