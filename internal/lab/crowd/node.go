package crowd

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/mesh/meshmetrics"
)

// Kind says what a device is, and how it sleeps.
type Kind uint8

// The kinds. A device that closes is in one strand, and needs no memory while it sleeps but for a light one's records.
// It wakes as an app that the phone has ended does, with no session and no connection.
const (
	Suspending Kind = iota
	Closing
	// Light closes too, and keeps no replica.
	Light
)

// packetHeaders are those of IPv4 and UDP.
const packetHeaders = 28

// Node is a server or a device. Servers are always awake. A device sleeps unless something holds it.
type Node struct {
	// Node is nil in a light device, and in a closed one.
	*strandline.Node
	Number int
	Kind   Kind

	part *Part
	// inDoubt says that a payment's outcome was unknown, so that the outbox may hold it.
	inDoubt atomic.Bool

	// mu guards the rest, and the waking that sets Node. Whoever holds the node may read it.
	mu    sync.Mutex
	holds int
	// These are for a device that closes. seat is nil until it has joined.
	seat    *Seat
	light   *light.Device
	records kv.Memory
	metrics *prometheus.Registry
	wokeAt  time.Time
	// stalled says that its disk has held up its closing or opening, and that it has not opened since.
	stalled bool
}

// Seat is one node's place in one strand.
type Seat struct {
	Node *Node
	// Index is the strand's in the plan.
	Index int
	// Member counts from 1, and is also the account to pay from. It is 0 for a server.
	Member int
	// Rank is the node's place among its member's devices, or among the strand's servers.
	Rank int
	// Unaudited spares the replica the final audit, for which it would have to catch up.
	Unaudited bool
}

// Waking is one spell in which a device that closes was open.
type Waking struct {
	At     time.Time
	Strand int
	// Bytes is what it sent and received. The headers assume that it received as many packets as it sent.
	Bytes int
}

// KeyedDB is what every seat offers.
type KeyedDB interface {
	load.DB
	load.KeyedDB
}

// Strand looks the seat's strand up each time, since a handle that was kept would hold it in memory after the node has
// closed it as idle. The node must be open, and no light device.
func (s *Seat) Strand() *strandline.Strand {
	strand, err := s.Node.Strand(strandName(s.Index))
	s.Node.must("open a strand of", err)
	return strand
}

// DB reaches the seat's strand. A device that closes must be held meanwhile.
func (s *Seat) DB() KeyedDB {
	if s.Node.Kind == Light {
		return load.Light{Device: s.Node.light}
	}
	return load.Embedded{Strand: s.Strand()}
}

// Hold keeps a node awake until release is called. woke says that it slept until now.
func (n *Node) Hold() (release func(), woke bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.holds++; n.holds == 1 {
		n.must("open", n.wakePatiently())
	}
	return n.release, n.holds == 1
}

func (n *Node) release() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.holds--; n.holds == 0 {
		if err := n.sleep(); !n.noteStall(err) {
			n.must("close", err)
		}
	}
}

// noteStall reports whether an error says that the disk isn't answering. That is the machine's fault, so the run goes on.
func (n *Node) noteStall(err error) bool {
	if !errors.Is(err, strandline.ErrOverloaded) {
		return false
	}
	if !n.stalled {
		log.Printf("node %d: %v", n.Number, err)
		n.part.diskStalls.Add(1)
	}
	n.stalled = true
	return true
}

// wakePatiently outwaits a stall. A node whose closing was held up keeps its folder locked until that is over.
func (n *Node) wakePatiently() error {
	const longestStall = 5 * time.Minute
	for began := time.Now(); ; time.Sleep(tick) {
		err := n.wake()
		if n.noteStall(err); err == nil || !n.stalled || time.Since(began) > longestStall {
			n.stalled = false
			return err
		}
	}
}

// must ends the run, since nothing that a scenario does should keep a device from opening or closing.
func (n *Node) must(verb string, err error) {
	if err != nil {
		n.part.abort(fmt.Errorf("%s node %d: %w", verb, n.Number, err))
	}
}

func (n *Node) wake() (err error) {
	if n.Kind == Suspending {
		n.Resume()
		return nil
	}
	if n.Node == nil { // or an earlier try has got that far
		n.metrics, n.wokeAt = prometheus.NewRegistry(), time.Now()
	}
	switch {
	case n.Kind == Closing:
		if n.Node == nil {
			err = n.open(strandline.Config{RelayedOnly: !n.part.Layout.DirectDevices, Metrics: n.metrics})
		}
		if err == nil && n.seat != nil {
			_, err = n.Strand(strandName(n.seat.Index))
		}
	case n.seat != nil:
		n.light, err = light.Open(context.Background(), n.lightConfig()) // it has joined, and so doesn't wait
	}
	return err
}

func (n *Node) open(c strandline.Config) (err error) {
	p := n.part
	c.Dir, c.Logger, c.Listen = filepath.Join(p.Env.Dir, fmt.Sprint(n.Number)), logger().With(string(p.ID.Role), n.Number), p.Layout.listen()
	n.Node, err = strandline.Open(c)
	return err
}

func (n *Node) lightConfig() light.Config {
	o := mesh.Options{Listen: n.part.Layout.listen(), RelayedOnly: !n.part.Layout.DirectDevices, Metrics: meshmetrics.In(n.metrics)}
	return light.Config{
		Records: &n.records, Logger: logger().With(string(Device), n.Number),
		Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) { return mesh.New(key, h, o) },
	}
}

func (n *Node) sleep() (err error) {
	if n.Kind == Suspending {
		n.Suspend()
		return nil
	}
	if n.seat != nil {
		n.noteWaking()
	}
	if n.Node != nil {
		err = n.Close()
	} else if n.light != nil {
		err = n.light.Close()
	}
	n.Node, n.light, n.metrics = nil, nil, nil
	return err
}

func (n *Node) noteWaking() {
	p := n.part
	if !p.scripted.Load() {
		return
	}
	counts := map[string]float64{}
	rig.AddCounters(counts, n.metrics)
	bytes := counts["mesh_sent_bytes"] + counts["mesh_received_bytes"] + 2*packetHeaders*counts["mesh_sent_packets"]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wakings = append(p.wakings, Waking{n.wokeAt, n.seat.Index, int(bytes)})
}

// Wakings lists those that have ended since the script began.
func (p *Part) Wakings() []Waking {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clip(p.wakings)
}

// join redeems a link. The node must be held. It may be called again after an error.
func (s *Seat) join(ctx context.Context, invitation, name string) (err error) {
	n := s.Node
	if n.Kind != Light {
		_, err = n.Join(ctx, invitation, strandline.JoinOptions{As: name})
	} else if n.light == nil {
		n.light, err = light.Join(ctx, n.lightConfig(), invitation, name)
	}
	if err != nil || n.Kind == Suspending {
		return err
	}
	if n.seat = s; n.Kind == Light {
		return n.light.Sync(ctx) // or it would close before it has its outline of the roster
	}
	return nil
}

// find takes the place of join in a network that was kept.
func (s *Seat) find() (err error) {
	if s.Node.Kind == Suspending {
		_, err = s.Node.Strand(strandName(s.Index))
	} else {
		s.Node.seat = s
	}
	return err
}

// mayHaveWrites reports whether the seat's outbox needs settling, without waking the device.
func (s *Seat) mayHaveWrites() bool {
	if s.Node.Kind != Suspending {
		return s.Node.inDoubt.Load()
	}
	writes, err := s.Strand().Outbox()
	return err != nil || len(writes) > 0
}

// settle waits for the verdict on each write in the outbox. The node must be held.
func (s *Seat) settle(ctx context.Context) error {
	if s.Node.Kind == Light {
		return s.Node.light.Outbox().Drain(ctx)
	}
	writes, err := s.Strand().Outbox()
	for i := 0; i < len(writes) && err == nil; i++ {
		if _, err = s.Strand().Await(ctx, writes[i].ID); err == nil {
			err = s.Strand().Dismiss(writes[i].ID)
		}
	}
	return err
}
