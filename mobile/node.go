// Package mobile is Strandline for Android and iOS: the root package in types that gomobile binds.
//
// Calls block, so make them off the UI thread. Listeners are called from other threads. An error's text starts with
// its code, which [ErrorCode] returns. Reports that an app only displays, such as the status, are JSON with the keys
// of the HTTP API. See docs/phones.md.
package mobile

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/collector"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/interfaces/api"
)

// Config says where a node keeps its data. Only Dir is required.
type Config struct {
	// Dir is a folder private to the app. Keep it out of cloud backups: it holds this device's key.
	Dir string
	// Relays holds the addresses, separated by spaces, that strands created here start with. Joining needs none.
	Relays string
	// RelayedOnly forbids direct connections.
	RelayedOnly bool
	// TrustDisk says that the device's disk never goes back to a snapshot, as an emulator's may. If it is one of three or
	// more storage devices, it then votes after the app has restarted without waiting for one that is away. If it is the
	// only one, it commits with no relay in reach. It is off because one restored snapshot of a trusted disk can lose
	// acknowledged commits. See journal/restarts.md.
	TrustDisk bool
	// TimeoutMillis bounds each call that takes no time limit of its own. The default is 30 seconds.
	TimeoutMillis int64
	// Logger receives the node's log.
	Logger Logger
}

// NewConfig returns the default configuration for a data folder.
func NewConfig(dir string) *Config { return &Config{Dir: dir} }

// Logger receives a node's log.
type Logger interface {
	Log(line string)
}

type logWriter struct{ Logger }

func (w logWriter) Write(line []byte) (int, error) {
	w.Log(strings.TrimSpace(string(line)))
	return len(line), nil
}

// Node is this device. An app opens one, and keeps it for as long as its process lives.
type Node struct {
	// draftKeys holds the next recovery key of each strand that has been asked for one, by id.
	draftKeys sync.Map

	node    *strandline.Node
	routes  api.InProcess
	timeout time.Duration
	open    context.Context // ends at Close, and with it every call and subscription
	stop    context.CancelFunc
}

// Open starts a node. It doesn't wait for the network.
func Open(c *Config) (*Node, error) {
	if c == nil {
		return nil, missing("configuration")
	}
	config := strandline.Config{Dir: c.Dir, Relays: strings.Fields(c.Relays), RelayedOnly: c.RelayedOnly, TrustDisk: c.TrustDisk}
	if c.Logger != nil {
		config.Logger = slog.New(slog.NewTextHandler(logWriter{c.Logger}, nil))
	}
	node, err := strandline.Open(config)
	if err != nil {
		return nil, coded(err)
	}
	collector.TuneForPhone()
	n := &Node{node: node, timeout: cmp.Or(millis(c.TimeoutMillis), timing.Call)}
	n.open, n.stop = context.WithCancel(context.Background())
	n.routes = api.NewInProcess(n.open, node, c.Dir)
	return n, nil
}

// millis doesn't overflow, since Long.MAX_VALUE is a usual way to say "no limit".
func millis(n int64) time.Duration {
	return time.Duration(min(n, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
}

// within calls fn with a context that ends after timeout, or when the node closes.
func within[T any](n *Node, timeout time.Duration, fn func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(n.open, timeout)
	defer cancel()
	v, err := fn(ctx)
	return v, coded(err)
}

// lingering is how long a call has to end by itself, with its own error, once its time is up.
const lingering = 500 * time.Millisecond

// abandoning returns a form of fn that leaves it behind if it outlasts its context, as on a disk that hangs.
func abandoning[T any](fn func(context.Context) (T, error)) func(context.Context) (T, error) {
	return func(ctx context.Context) (none T, _ error) {
		var v T
		done := make(chan error, 1)
		go func() {
			var err error
			v, err = fn(ctx)
			done <- err
		}()
		select {
		case err := <-done:
			return v, err
		case <-ctx.Done():
		}
		select {
		case err := <-done:
			return v, err
		case <-time.After(lingering):
			return none, ctx.Err()
		}
	}
}

// bounded holds a call that takes no context, and that waits only for the disk, to the node's timeout.
func (n *Node) bounded(fn func() error) error {
	done := make(chan error, 1)
	go func() { done <- fn() }()
	select {
	case err := <-done:
		return coded(err)
	case <-time.After(n.timeout):
		return coded(store.ErrUnfinished)
	}
}

// Close stops the node and releases its data folder. A storage device first leaves its seal at the relays, even if it is
// suspended, which takes up to about 3 s.
func (n *Node) Close() error {
	n.stop()
	return coded(n.node.Close())
}

// Device is this device's id.
func (n *Node) Device() string { return n.node.Device() }

// Suspend closes every socket and stops every timer. Call it when the app goes to the background.
// Stale reads and Queue keep working.
func (n *Node) Suspend() { n.node.Suspend() }

// Resume undoes Suspend.
func (n *Node) Resume() { n.node.Resume() }

// SyncOnce settles every outbox and brings every replica up to date, for a background task with a deadline.
// A suspended node wakes for the call. If time runs out it fails, and what it did is kept.
func (n *Node) SyncOnce(timeoutMillis int64) error {
	ctx, cancel := context.WithTimeout(n.open, millis(timeoutMillis))
	defer cancel()
	return coded(n.node.SyncOnce(ctx))
}

// NetworkChanged tells the node that the phone moved to another network. A metered one holds back bulk catch-up.
func (n *Node) NetworkChanged(metered bool) { n.node.NetworkChanged(metered) }

// CreateOptions adjusts [Node.Create].
type CreateOptions struct {
	// MemberName is the founding member's name.
	MemberName string
	// From is the path of a SQLite database or SQL script to start from.
	From string
	// DefaultCan is what an invitation grants when it names no capabilities.
	DefaultCan string
	// MigrationKey is the public key whose signed migrations any member may apply.
	MigrationKey string
	// Hosts holds, separated by spaces, the addresses of hosts to store the strand.
	Hosts string
	// Pool is the address of a pool to store it, which replaces its hosts when they fail.
	Pool string
}

// NewCreateOptions returns the defaults.
func NewCreateOptions() *CreateOptions { return &CreateOptions{} }

// Create starts a strand, with this device as its admin and storage. The options may be nil.
func (n *Node) Create(name string, options *CreateOptions) (*Strand, error) {
	options = cmp.Or(options, NewCreateOptions())
	return within(n, n.timeout, func(ctx context.Context) (*Strand, error) {
		return n.wrap(n.node.Create(ctx, name,
			strandline.CreateOptions{As: options.MemberName, From: options.From, DefaultCan: options.DefaultCan,
				MigrationKey: options.MigrationKey, Hosts: strings.Fields(options.Hosts), Pool: options.Pool}))
	})
}

// Join redeems an invitation, as a member called name. It doesn't wait for the data, which may be large: one-shot writes,
// Queue and remote reads work at once, and [Strand.WaitReady] waits for the rest. If it fails, it can be called again.
func (n *Node) Join(link, name string) (*Strand, error) {
	return within(n, n.timeout, func(ctx context.Context) (*Strand, error) {
		return n.wrap(n.node.Join(ctx, link, strandline.JoinOptions{As: name, NoWait: true}))
	})
}

// JoinWithRecoveryKey admits this device in place of a lost one, which it removes. address is the strand's, or
// any link to it, used or expired. Like [Node.Join] it doesn't wait for the data. If it fails, call it again.
func (n *Node) JoinWithRecoveryKey(address, key string) (*Strand, error) {
	if key == "" {
		return nil, missing("recovery key")
	}
	return within(n, n.timeout, func(ctx context.Context) (*Strand, error) {
		return n.wrap(n.node.Join(ctx, address, strandline.JoinOptions{RecoveryKey: key, NoWait: true}))
	})
}

// Strand finds a strand by its name or id.
func (n *Node) Strand(name string) (*Strand, error) {
	return within(n, n.timeout, abandoning(func(context.Context) (*Strand, error) { return n.wrap(n.node.Strand(name)) }))
}

func (n *Node) wrap(s *strandline.Strand, err error) (*Strand, error) {
	if err != nil {
		return nil, coded(err)
	}
	return &Strand{node: n, strand: s}, nil
}

// Forget deletes the local replica of a strand that this device has left or was removed from, or gives up a join
// that has not finished.
func (n *Node) Forget(name string) error {
	return n.bounded(func() error { return n.node.Forget(name) })
}

// StatusJSON reports on the node and lists its strands.
func (n *Node) StatusJSON() (string, error) {
	return within(n, n.timeout, func(ctx context.Context) (string, error) { return toJSON(n.node.Status(ctx)) })
}

// DoctorJSON lists, in plain words, whatever stands between the node and its strands.
func (n *Node) DoctorJSON() (string, error) {
	return within(n, n.timeout, func(ctx context.Context) (string, error) { return toJSON(n.node.Doctor(ctx), nil) })
}
