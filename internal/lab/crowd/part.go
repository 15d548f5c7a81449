package crowd

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"log/slog"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/collector"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// atOnce is how many of a part's nodes work at once while strands are formed and audited.
const atOnce = 48

// Part is one process of a run.
type Part struct {
	Crowd
	ID PartID
	// Relays are the addresses of all relays.
	Relays []string
	// Nodes are this part's servers or devices, in order. Seats are their places in strands, in the plan's order.
	Nodes []*Node
	Seats []*Seat
	// Metrics are a relay's.
	Metrics *prometheus.Registry

	// watched and tally go into the bulletins, and counters into the accounts.
	watched, counters atomic.Pointer[prometheus.Registry]
	tally             tally
	// scripted says that the strands are formed, and the script has begun.
	scripted   atomic.Bool
	diskStalls atomic.Int64

	mu      sync.Mutex
	records map[int][]load.Record // by strand
	samples []sample
	wakings []Waking
	// paying holds the intended start of each payment that has yet to end.
	paying map[*time.Time]bool

	cuts       chan cut
	collecting collecting
}

// Note keeps a payment's record for the conductor and the audit. Every payment that was offered must have one.
func (p *Part) Note(strand int, r load.Record) {
	p.tally.add("payment." + cmp.Or(string(r.Code), "answered"))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.records[strand] = append(p.records[strand], r)
}

// Count adds an outcome of something other than a payment to the bulletins.
func (p *Part) Count(what string, err error) {
	if err == nil {
		p.tally.add(what + ".done")
	} else {
		p.tally.add(what + "." + string(load.CodeOf(err)))
	}
}

// Meet waits until the conductor and every storage and device part that has a script have called it with this name.
// It returns the same moment to all of them, shortly ahead.
func (p *Part) Meet(ctx context.Context, name string) (time.Time, error) {
	if err := Report(ctx, p, "at/"+name, true); err != nil {
		return time.Time{}, err
	}
	return Await[time.Time](ctx, &p.Crowd, "met/"+name)
}

// Stream numbers one of this part's own streams of random numbers, for rig.Env.Random.
func (p *Part) Stream(n int) int { return (p.ID.Index+1)<<8 | n }

// Each calls do for every item, several at a time, until one fails.
func Each[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	return eachOf(ctx, items, atOnce, do)
}

func eachOf[T any](ctx context.Context, items []T, limit int, do func(context.Context, T) error) error {
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		if working.Err() == nil {
			group.Go(func() error { return do(working, item) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// runPart returns the process's exit status. Its nodes are not closed, which would take long and prove nothing.
func runPart(ctx context.Context, c Crowd, encoded string, scriptOf func(Role) func(context.Context, *Part) error) int {
	var t ticket
	err := json.Unmarshal([]byte(encoded), &t)
	if err == nil {
		c.board, err = dialBoard(ctx, t.Board)
	}
	if err != nil {
		log.Print(err)
		return 1
	}
	ctx, cancel := c.board.untilFailure(ctx)
	defer cancel()
	p := &Part{Crowd: c, ID: t.ID, records: map[int][]load.Record{}, paying: map[*time.Time]bool{}, cuts: make(chan cut)}
	script := scriptOf(t.ID.Role)
	if script == nil {
		script = func(context.Context, *Part) error { return nil }
	}
	if err := p.play(ctx, t, script); err != nil && ctx.Err() == nil {
		p.abort(err)
	}
	<-ctx.Done()
	return 0
}

// abort ends the run for everyone, and this process.
func (p *Part) abort(err error) {
	log.Print(err)
	p.board.fail(fmt.Errorf("%s: %w", p.ID, err))
	os.Exit(1)
}

func (p *Part) play(ctx context.Context, t ticket, script func(context.Context, *Part) error) error {
	if err := p.enter(ctx); err != nil {
		return err
	}
	p.startMeter(ctx)
	go p.postBulletins(ctx)
	go p.profile(ctx)
	if p.ID.Role == Relay {
		return p.playRelay(ctx, t.Listen, script)
	}
	return p.playNodes(ctx, script)
}

func logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
}

func (p *Part) playRelay(ctx context.Context, listen string, script func(context.Context, *Part) error) error {
	p.Metrics = prometheus.NewRegistry()
	p.watched.Store(p.Metrics)
	p.counters.Store(p.Metrics)
	config := relay.Config{Dir: p.Env.Dir, Listen: listen, Logger: logger(), Metrics: p.Metrics}
	server, err := relay.Start(config)
	if err != nil {
		return err
	}
	if err := Report(ctx, p, "address", server.Address()); err != nil {
		return err
	}
	if p.Ready, err = Await[time.Time](ctx, &p.Crowd, "met/ready"); err != nil {
		return err
	}
	if p.Layout.Cap > 0 {
		if err := p.restartCapped(ctx, server, config); err != nil {
			return err
		}
	}
	return script(ctx, p)
}

// IsHome reports whether a relay is the first that a device tries.
func (p *Part) IsHome(index int, n *Node) bool {
	addresses := make([]relayaddr.Address, len(p.Relays))
	for i, text := range p.Relays {
		addresses[i], _ = relayaddr.ParseAddress(text) // the relays printed them
	}
	device, _ := ids.ParseDevice(n.Device()) // a node's own id is well formed
	return relayaddr.Rank(device, addresses)[0].Key == addresses[index].Key
}

// restartCapped gives a relay its cap when the conductor says so. Until then a scenario can move its data quickly.
func (p *Part) restartCapped(ctx context.Context, server *relay.Server, config relay.Config) error {
	const payloadShare = 0.9 // of a link, leaving room for headers
	if _, err := Await[bool](ctx, &p.Crowd, "cap"); err != nil {
		return err
	}
	address, err := relayaddr.ParseAddress(server.Address())
	if err != nil {
		return err
	}
	if err := server.Close(); err != nil {
		return err
	}
	p.Metrics = prometheus.NewRegistry()
	p.watched.Store(p.Metrics)
	p.counters.Store(p.Metrics)
	config.Listen, config.Bandwidth, config.Metrics = address.HostPort, int64(float64(p.Layout.Cap)/8*payloadShare), p.Metrics
	_, err = relay.Start(config)
	return err
}

func (p *Part) playNodes(ctx context.Context, script func(context.Context, *Part) error) (err error) {
	if p.Relays, err = Gather[string](ctx, &p.Crowd, "address", p.Layout.Parts(Relay)); err != nil {
		return err
	}
	if err := p.openNodes(ctx); err != nil {
		return err
	}
	if err := p.form(ctx); err != nil {
		return err
	}
	if p.Ready, err = p.Meet(ctx, "ready"); err != nil {
		return err
	}
	p.cutProfile(ctx, cut{next: "script"})
	p.scripted.Store(true)
	if err := script(ctx, p); err != nil {
		return err
	}
	return p.finish(ctx)
}

// tuneCollector follows forming. A real host never has a year's joins in minutes, and a small one would spend most of those collecting.
func (p *Part) tuneCollector() {
	switch {
	case p.ID.Role == Storage && p.Layout.ServerMB > 0:
		collector.TuneForNode()
		debug.FreeOSMemory()
	case p.ID.Role == Device && p.Layout.DeviceGarbage > 0:
		debug.SetGCPercent(p.Layout.DeviceGarbage)
	}
}

func (p *Part) openNodes(ctx context.Context) error {
	config, count := strandline.Config{RelayedOnly: !p.Layout.DirectDevices}, p.Plan.Devices
	if p.ID.Role == Storage {
		config, count = strandline.Config{RelayedOnly: !p.Layout.DirectStorage, Relays: p.Relays}, p.Plan.Servers
		if p.Layout.ServerMB > 0 {
			debug.SetMemoryLimit(int64(p.Layout.ServerMB) * 1e6)
		} else {
			collector.TuneForNode() // as the command does
		}
	} else if p.Layout.Spread() {
		debug.SetGCPercent(200) // each collection holds up hundreds of devices, where a real one's would hold up itself
	}
	for number := range count {
		if p.Layout.PartOf(p.ID.Role, number) == p.ID {
			n := &Node{Number: number, part: p}
			if p.Nodes = append(p.Nodes, n); p.ID.Role == Device && p.Plan.Kinds != nil {
				n.Kind = p.Plan.Kinds[number]
			}
		}
	}
	metrics, counters := prometheus.NewRegistry(), prometheus.NewRegistry()
	p.watched.Store(metrics)
	p.counters.Store(counters)
	lasting := slices.DeleteFunc(slices.Clone(p.Nodes), func(n *Node) bool { return n.Kind != Suspending })
	return Each(ctx, lasting, func(_ context.Context, n *Node) (err error) {
		c := config
		if p.ID.Role == Storage { // nearly all that devices say passes through these
			label := prometheus.Labels{rig.NodeLabel: fmt.Sprint(n.Number)}
			c.Metrics = sifter{prometheus.WrapRegistererWith(label, metrics), prometheus.WrapRegistererWith(label, counters)}
		}
		if c.Relays, err = p.weighed(c.Relays, n.Number); err != nil {
			return err
		}
		if n.holds, err = 1, n.open(c); err == nil && p.ID.Role == Device {
			n.release()
		}
		return err
	})
}

// weighed returns the relays as one server lists them.
func (p *Part) weighed(relays []string, server int) (weighed []string, err error) {
	if p.Plan.Weigh == nil {
		return relays, nil
	}
	for i, text := range relays {
		address, err := relayaddr.ParseAddress(text)
		if err != nil {
			return nil, err
		}
		address.Weight = p.Plan.Weigh(server, i)
		weighed = append(weighed, address.String())
	}
	return weighed, nil
}

// Node returns one of the role's nodes by its number, or nil if another part holds it.
func (p *Part) Node(role Role, number int) *Node {
	if p.Layout.PartOf(role, number) != p.ID {
		return nil
	}
	at, _ := slices.BinarySearchFunc(p.Nodes, number, func(n *Node, number int) int { return n.Number - number })
	return p.Nodes[at]
}
