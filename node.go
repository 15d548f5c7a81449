package strandline

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
	// Logger receives the node's log. The default discards it.
	Logger *slog.Logger
	// Metrics receives the node's collectors, if set.
	Metrics prometheus.Registerer
	// Now replaces the wall clock, for tests.
	Now func() time.Time
}

// HostQuota bounds what a host stores for others. A zero field takes its default.
type HostQuota struct {
	Strands int   `json:"strands"`
	Bytes   int64 `json:"bytes"`
}

// Node is one device: a key pair, a data folder, and a replica of each strand that it has joined.
type Node struct{}

// Open starts a node. It doesn't wait for the network.
func Open(c Config) (*Node, error) { return nil, errUnwired }

// Close hands over any leadership, stops the node and releases its data folder.
func (n *Node) Close() error { return errUnwired }

// Device is this device's id.
func (n *Node) Device() string { return "" }

// HostAddress is what others pass to [Strand.AddHost]. It is empty unless Config.Host is set.
func (n *Node) HostAddress() string { return "" }

// Strand finds a strand by its name or id.
func (n *Node) Strand(name string) (*Strand, error) { return nil, errUnwired }

// Strands lists this node's strands by name.
func (n *Node) Strands() []*Strand { return nil }

// CreateOptions adjusts [Node.Create].
type CreateOptions struct {
	// As is the founding member's name. The default is "founder".
	As string `json:"as,omitempty"`
	// From is the path of a SQLite database or SQL script to start from.
	From string `json:"from,omitempty"`
	// DefaultCan is what an invitation grants when it names no capabilities. The default is "write".
	DefaultCan string `json:"default_can,omitempty"`
	// Hosts are passed to [Strand.AddHost].
	Hosts []string `json:"hosts,omitempty"`
}

// Create starts a strand, with this device as its admin and only storage device.
func (n *Node) Create(ctx context.Context, name string, o CreateOptions) (*Strand, error) {
	return nil, errUnwired
}

// JoinOptions adjusts [Node.Join].
type JoinOptions struct {
	// As is the new member's name, unless the invitation fixes one.
	As string `json:"as,omitempty"`
	// NoWait returns once the invitation is redeemed. One-shot writes and remote reads work from then on.
	NoWait bool `json:"no_wait,omitempty"`
	// Progress is called now and then while the database is copied.
	Progress func(Progress) `json:"-"`
}

// Join redeems an invitation and waits for a copy of the strand. If it is interrupted, call it again with the same link.
func (n *Node) Join(ctx context.Context, link string, o JoinOptions) (*Strand, error) {
	return nil, errUnwired
}

// Forget deletes the local replica and outbox of a strand that this device has left or was removed from.
func (n *Node) Forget(name string) error { return errUnwired }

// Suspend closes every socket and stops every timer until Resume. Stale reads and Queue keep working.
func (n *Node) Suspend() {}

// Resume undoes Suspend.
func (n *Node) Resume() {}

// SyncOnce settles every outbox and brings every replica up to date, or does what it can before ctx ends.
// A suspended node wakes for the call.
func (n *Node) SyncOnce(ctx context.Context) error { return errUnwired }

// NetworkChanged tells the node that the device moved to another network. A metered one holds back bulk catch-up.
func (n *Node) NetworkChanged(metered bool) {}
