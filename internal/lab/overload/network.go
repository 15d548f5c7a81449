package overload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
)

// usualSlowdown lowers each capacity until one machine can offer ten times as much, three times over.
var usualSlowdown = map[string]int{Leader: 4, Relay: 48, Device: 4}

const bandwidthFlag = "--bandwidth"

// network is one relay, three voters, and one device as processes, and any further devices embedded in this one.
type network struct {
	env        rig.Env
	bed        *testbed.Bed
	bottleneck string
	slowdown   int
	leader     *devnet.Process
	busy       *load.Book
	quiet      *load.Book
	streams    int
	// bystanders are the cores of the processes that are neither the bottleneck nor the flood, if they have any to themselves.
	bystanders []int
}

func (s *Scenario) start(ctx context.Context, env rig.Env, bottleneck string) (*network, error) {
	n := &network{env: env, bottleneck: bottleneck, slowdown: 1}
	o := testbed.Options{Seed: env.Seed, Profile: s.Profile, Bare: s.Profile == netlab.Loopback}
	o.Options = devnet.Options{Dir: filepath.Join(env.Dir, bottleneck), Program: env.Program, Relays: 1, Storage: 3, Devices: 1, Relayed: true}
	if bottleneck != Link {
		n.slowdown = cmp.Or(s.Slowdown, usualSlowdown[bottleneck])
	}
	o.Place = func(_ string, role devnet.Role) (at devnet.Placement, _ error) {
		if role == devnet.Relay && bottleneck == Link {
			at.Flags = []string{bandwidthFlag, fmt.Sprint(s.LinkMbit, "Mbit")}
		}
		return at, nil
	}
	var err error
	if n.bed, err = testbed.Start(ctx, o); err != nil {
		return nil, err
	}
	if err := n.populate(ctx, s.Members); err != nil {
		return nil, errors.Join(err, n.bed.Close())
	}
	return n, nil
}

func (n *network) populate(ctx context.Context, members int) (err error) {
	// Over HTTP each payment in flight holds a socket, and a process may open only so many.
	const mostOverHTTP, mostEmbedded = 8000, 200_000
	n.busy = load.NewBook(load.Economy{Accounts: max(60, members), Members: members})
	n.busy.Places = make(chan struct{}, mostOverHTTP)
	n.busy.Replicas, n.busy.Payers = n.bed.DBs(n.bed.Nodes()...), n.bed.Applications(client.Fresh, n.device())
	if n.bottleneck != Device {
		if n.busy.Payers, err = n.bed.Embed(ctx, members); err != nil {
			return err
		}
		n.busy.Replicas, n.busy.Places = append(n.busy.Replicas, n.busy.Payers...), make(chan struct{}, mostEmbedded)
	}
	n.quiet = load.NewBook(load.Economy{Accounts: 6, Members: 4})
	n.quiet.Replicas = testbed.DBsOf(quietStrand, n.bed.Nodes()...)
	if err := n.bed.Found(ctx, quietStrand, n.bed.Admin(), n.quiet.Economy.Schema()); err != nil {
		return err
	}
	if err := testbed.Admit(ctx, quietStrand, n.bed.Admin(), n.device()); err != nil {
		return err
	}
	if err := n.busy.Replicas[0].Batch(ctx, n.busy.Economy.Schema()); err != nil {
		return err
	}
	n.leader, err = n.bed.Leader(ctx)
	return err
}

func (n *network) device() *devnet.Process { return n.bed.Processes(devnet.Device)[0] }

// constrict gives the bottleneck a core that only busy loops share with it, and everything else the other cores.
func (n *network) constrict(ctx context.Context) (release func() error, err error) {
	// All three voters are slowed, or the lead would simply move to one that wasn't.
	victims := n.bed.Processes(map[string]devnet.Role{Leader: devnet.Storage, Relay: devnet.Relay, Device: devnet.Device}[n.bottleneck])
	if n.bottleneck == Link {
		return func() error { return n.uncapRelay(ctx) }, nil
	}
	core, restore, err := n.bed.VacateCore()
	if err != nil {
		return nil, err
	}
	loops := rig.BusyLoops{Core: core}
	release = func() error { return errors.Join(loops.Set(0), restore()) }
	err = n.keepFloodApart()
	for _, victim := range victims {
		err = errors.Join(err, rig.Confine(victim.PID(), core))
	}
	if err := errors.Join(err, loops.Set(n.slowdown-1)); err != nil {
		return nil, errors.Join(err, release())
	}
	time.Sleep(1500 * time.Millisecond) // Go notices within a second that it has other cores
	return release, nil
}

// keepFloodApart divides this process's cores between it and the others, so that making the flood starves no bystander.
func (n *network) keepFloodApart() error {
	cores, err := rig.Cores()
	if err != nil || len(cores) < 2 {
		return err
	}
	n.bystanders = cores[:min(len(cores)/2, len(n.bed.Processes()))]
	for _, p := range n.bed.Processes() {
		err = errors.Join(err, rig.Confine(p.PID(), n.bystanders...))
	}
	return errors.Join(err, rig.Confine(os.Getpid(), cores[len(n.bystanders):]...))
}

// uncapRelay is for the audit. The pulses commit more than the capped relay could bring to every device in many minutes.
func (n *network) uncapRelay(ctx context.Context) error {
	relay := n.bed.Processes(devnet.Relay)[0]
	if !relay.Running() {
		return nil // the audit reports its crash
	}
	relay.Command = relay.Command[:slices.Index(relay.Command, bandwidthFlag)]
	return relay.Restart(ctx)
}

// meter returns at once. Its result gives each process's cores in each window, and the most that any grew from a moment on.
func (n *network) meter(ctx context.Context, from time.Time, windows ...load.Window) func() ([]map[string]float64, float64) {
	cores, peaks := make([]map[string]float64, len(windows)), map[*devnet.Process]int64{}
	var metering sync.WaitGroup
	metering.Go(func() {
		load.SleepUntil(ctx, from)
		for _, p := range n.bed.Processes() {
			peaks[p] = rig.PeakMemory(p.PID())
		}
	})
	for i, w := range windows {
		metering.Go(func() {
			load.SleepUntil(ctx, w.From)
			meters := map[string]func() rig.Cost{"lab": rig.Meter(os.Getpid())}
			for _, p := range n.bed.Processes() {
				meters[n.nameOf(p)] = rig.Meter(p.PID())
			}
			load.SleepUntil(ctx, w.To)
			cores[i] = map[string]float64{}
			for name, read := range meters {
				cores[i][name] = read().Cores
			}
		})
	}
	return func() (_ []map[string]float64, ratio float64) {
		metering.Wait()
		for p, before := range peaks {
			after := rig.PeakMemory(p.PID())
			log.Printf("%s grew from %d to %d MB", n.nameOf(p), before/1e6, after/1e6)
			ratio = max(ratio, load.Ratio(after, before))
		}
		return cores, ratio
	}
}

func (n *network) nameOf(p *devnet.Process) string {
	if p == n.leader {
		return Leader
	}
	return p.Name
}

// audit checks both strands on every replica. A process that has crashed is a violation.
func (n *network) audit(ctx context.Context) (v rig.Verdict, err error) {
	v = n.bed.Crashes()
	if v.Violations > 0 {
		return v, nil
	}
	if err := n.awaitCalm(ctx); err != nil {
		v.Violate("%s: %v", n.bottleneck, err)
		return v, ctx.Err()
	}
	if err := n.busy.AwaitReplicas(ctx); err != nil {
		v.Violate("%s: %v", n.bottleneck, err)
		return v, ctx.Err()
	}
	for _, l := range []*load.Book{n.busy, n.quiet} {
		race, err := l.Economy.RaceForLastCredit(ctx, n.random(), load.OneShot, l.Replicas, &l.Journal)
		if err != nil {
			return v, err
		}
		_, audit, err := load.Audit{Economy: l.Economy, Records: l.Journal.Records()}.Replicas(ctx, l.Replicas)
		if err != nil {
			return v, err
		}
		v.Add(race)
		v.Add(audit)
	}
	return v, nil
}
