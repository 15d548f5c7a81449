package crowd

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/rig"
)

// dealCores gives each relay and process of servers on this machine its cores, which no other has if there are enough.
// They get those that serve the fewest devices' interrupts, or they would have only part of each.
// The rest is for the devices and the lab's wires. That includes the relays' cores, where the relays take precedence and leave
// most of the time unused, but not the servers', unless there would be fewer than those.
func (l Layout) dealCores(cores []int, interrupts map[int]int64) (own map[PartID][]int, rest []int) {
	cores = slices.Clone(cores)
	slices.SortStableFunc(cores, func(a, b int) int { return cmp.Compare(interrupts[a]/1e4, interrupts[b]/1e4) })
	own, rest = map[PartID][]int{}, slices.Clone(cores)
	next := 0
	for _, id := range slices.DeleteFunc(l.Parts(Relay, Storage), func(id PartID) bool { return !l.runsHere(id) }) {
		for range min(map[Role]int{Relay: l.RelayCores, Storage: l.ServerCores}[id.Role], len(cores)) {
			own[id], next = append(own[id], cores[next%len(cores)]), next+1
		}
		if id.Role == Storage {
			rest = slices.DeleteFunc(rest, func(core int) bool { return slices.Contains(own[id], core) })
		}
	}
	if 2*len(rest) < len(cores) {
		rest = cores
	}
	return own, rest
}

func coresKey(id PartID) string { return "cores/" + id.String() }

// postCores waits until forming has shown where the interrupts go. One process deals, since they go on counting.
func (m *machine) postCores(ctx context.Context) error {
	if _, err := Await[time.Time](ctx, &m.Crowd, "met/ready"); err != nil {
		return err
	}
	cores, _ := rig.Cores() // where they are unknown, nobody is confined
	own, rest := m.Layout.dealCores(cores, rig.Interrupts())
	for _, id := range slices.DeleteFunc(m.Layout.Parts(roles...), func(id PartID) bool { return !m.Layout.runsHere(id) }) {
		if id.Role == Device {
			own[id] = rest
		}
		if err := Post(ctx, &m.Crowd, coresKey(id), own[id]); err != nil {
			return err
		}
	}
	return Post(ctx, &m.Crowd, "cores/"+m.Layout.Self, rest)
}

// TakeCores confines the part to the cores that the layout gives it, until leave is called.
func (p *Part) TakeCores(ctx context.Context) (leave func(), err error) {
	cores, free, err := p.confine(ctx, coresKey(p.ID))
	if len(cores) == 0 || p.ID.Role == Device || err != nil {
		return free, err
	}
	rig.TakePrecedence()
	threads := runtime.GOMAXPROCS(len(cores))
	return func() { free(); runtime.GOMAXPROCS(threads) }, nil
}

// TakeCores keeps the conductor, and with it the lab's wires, off the servers' cores, until leave is called.
func (c *Conductor) TakeCores(ctx context.Context) (leave func(), err error) {
	_, leave, err = c.confine(ctx, "cores/"+c.Layout.Self)
	return leave, err
}

func (c *Crowd) confine(ctx context.Context, key string) (cores []int, leave func(), err error) {
	if cores, err = Await[[]int](ctx, c, key); len(cores) == 0 {
		return nil, func() {}, err
	}
	all, _ := rig.Cores() // they were known to whoever dealt them
	return cores, func() { _ = rig.Confine(os.Getpid(), all...) }, rig.Confine(os.Getpid(), cores...)
}
