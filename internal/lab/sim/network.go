package sim

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
)

// longestStray bounds how late a message can be.
const longestStray = 20 * time.Second

// barrier stands between two groups of machines, in one direction.
type barrier struct {
	// A nil group is everyone who isn't in the other.
	from, to []*machine
	// Messages wait until holdUntil if it is set, and are otherwise lost, one in lossOdds.
	holdUntil time.Time
	lossOdds  int
	// Each takes up to lag longer, and arrives only at a multiple of period.
	lag, period time.Duration
}

func (b *barrier) stops(from, to *machine) bool {
	sends, receives := slices.Contains(b.from, from), slices.Contains(b.to, to)
	return (sends || b.from == nil && !slices.Contains(b.to, from)) && (receives || b.to == nil && !slices.Contains(b.from, to))
}

// network decides the fate of each message.
type network struct {
	*simnet.Net
	upgrading atomic.Bool
	world     *world
	latency   time.Duration

	mu       sync.Mutex
	machines map[ids.Device]*machine
	barriers []*barrier
	// lastDue is when the last message on its way to a device will have arrived.
	lastDue             map[ids.Device]time.Time
	delay               time.Duration // of the message being sent
	lossOdds, strayOdds int
}

func newNetwork(w *world) *network {
	n := &network{world: w, machines: map[ids.Device]*machine{}, lastDue: map[ids.Device]time.Time{}}
	n.latency = oneOf(w.dice, 200*time.Microsecond, 5*time.Millisecond, 20*time.Millisecond, 60*time.Millisecond)
	n.Net = simnet.New(n.fate)
	n.TellsTime = true
	n.SetStray(n.stray)
	return n
}

func (n *network) change(fn func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	fn()
}

func (n *network) worsen() {
	n.change(func() {
		if n.world.faulting.Err() == nil {
			n.lossOdds, n.strayOdds = oneOf(n.world.dice, 0, 0, 200, 20), oneOf(n.world.dice, 0, 200, 20)
		}
	})
}

func (n *network) mend() { n.change(func() { n.lossOdds, n.strayOdds = 0, 0 }) }

// raise puts up barriers until lift is called.
func (n *network) raise(barriers ...*barrier) (lift func()) {
	n.change(func() { n.barriers = append(n.barriers, barriers...) })
	n.noteParted()
	return func() {
		defer n.noteParted()
		n.change(func() {
			n.barriers = slices.DeleteFunc(n.barriers, func(b *barrier) bool { return slices.Contains(barriers, b) })
		})
	}
}

// noteParted records which machines the barriers, taken together, keep from a majority of the voters.
func (n *network) noteParted() {
	members, voters := n.world.all(isMember), n.world.all(isStorage)
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range members {
		reached := slices.DeleteFunc(slices.Clone(voters), func(v *machine) bool {
			return v != m && slices.ContainsFunc(n.barriers, func(b *barrier) bool { return b.lossOdds == 1 && (b.stops(m, v) || b.stops(v, m)) })
		})
		switch end, parted := m.endParted, len(reached) <= len(voters)/2; {
		case parted && end == nil:
			m.endParted = n.world.suffer(m, check.Parted)
		case !parted && end != nil:
			end()
			m.endParted = nil
		}
	}
}

func (n *network) fate(sender, receiver ids.Device, _ link.Lane, message []byte) (delay time.Duration, lost bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	from, to := n.machines[sender], n.machines[receiver]
	if from == nil || to == nil {
		return 0, true
	}
	delay, lost = n.world.between(n.latency, 2*n.latency), n.world.oneIn(n.lossOdds)
	for _, b := range n.barriers {
		if b.stops(from, to) {
			delay, lost = b.slows(n.world, delay), lost || n.world.oneIn(b.lossOdds)
		}
	}
	n.delay = delay
	what := "to "
	if lost {
		what = "lost to "
	} else if n.upgrading.Load() && demandsUpgrade(decode(message)) {
		n.world.tellToUpgrade(from, to)
	}
	n.world.add(event{who: from.name, what: what + to.name, message: message})
	return delay, lost
}

func (n *network) stray(to ids.Device) (late time.Duration, strays bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if strays = n.world.oneIn(n.strayOdds); strays {
		late = n.world.between(0, oneOf(n.world.dice, 4*n.latency, time.Second, longestStray))
		n.world.note("", "stray", late)
	}
	if due := time.Now().Add(n.delay + late); due.After(n.lastDue[to]) {
		n.lastDue[to] = due
	}
	return late, strays
}

// drain waits for the messages that are on their way to a machine.
func (n *network) drain(m *machine) {
	var due time.Time
	n.change(func() { due = n.lastDue[m.id] })
	time.Sleep(time.Until(due))
}
