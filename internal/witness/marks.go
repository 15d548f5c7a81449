package witness

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// markEvery is the least time between two marks.
	markEvery = time.Second
	// relayPatience is how long a relay has to answer, once the network is known to work. A relay that is slower
	// holds up no vote, but is asked until it answers.
	relayPatience               = 2 * time.Second
	firstAskAgain, lastAskAgain = relayPatience / 8, time.Minute
	// lastMarkTime is how long a node that stops waits for a relay to show its last mark.
	lastMarkTime = 500 * time.Millisecond
)

// Rendezvous is the part of [link.Network] that keeps records at relays.
type Rendezvous interface {
	Publish(secret [32]byte, relays []string, record []byte)
	Lookup(ctx context.Context, secret [32]byte, relays []string, found func(publisher ids.Device, record []byte)) error
}

// marks keeps the node's count at the relays of the strands that it stores. A mark is signed, and holds only a count
// that was durable, so a relay can hide a rollback but can't invent one.
type marks struct {
	w         *Witness
	ctx       context.Context //nolint:containedctx // the witness's lifetime
	cancel    context.CancelFunc
	askers    sync.WaitGroup
	publisher *task.Worker
	// firstLineage names the marks that earlier runs left.
	firstLineage uint64
	// online is closed once a relay or a storage member has been heard in this run.
	online     chan struct{}
	goneOnline sync.Once
	// checked and tried only ever become true. See [Witness.Checked].
	checked, tried atomic.Bool

	mu       sync.Mutex
	network  Rendezvous // nil until Start
	awake    func(context.Context) error
	byStrand map[ids.Strand][]string
	relays   map[string]*markedRelay
}

type markedRelay struct {
	strands int
	stop    context.CancelFunc
	// A relay is given no mark until it has answered, since that would overwrite the evidence.
	tried, answered bool
}

func newMarks(w *Witness) *marks {
	m := &marks{w: w, online: make(chan struct{}), byStrand: map[ids.Strand][]string{}, relays: map[string]*markedRelay{}}
	m.firstLineage = w.lineage.Load().GetId()
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.publisher = task.NewWorker(func() {
		if m.publish(false) != nil {
			task.Sleep(m.ctx, markEvery)
		}
	})
	return m
}

// UseRelays gives the relays of a strand that the node stores, or none if it no longer does.
func (w *Witness) UseRelays(strand ids.Strand, relays []string) {
	m := w.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, address := range relays {
		if m.relays[address] == nil {
			m.relays[address] = new(markedRelay)
			m.startAsking(address)
		}
		m.relays[address].strands++
	}
	for _, address := range m.byStrand[strand] {
		relay := m.relays[address]
		if relay.strands--; relay.strands == 0 {
			delete(m.relays, address)
			if relay.stop != nil {
				relay.stop()
			}
		}
	}
	if m.byStrand[strand] = relays; len(relays) == 0 {
		delete(m.byStrand, strand)
	}
}

// Start asks the relays given so far for the node's mark. Each question first waits for awake to return.
func (w *Witness) Start(network Rendezvous, awake func(context.Context) error) {
	m := w.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	m.network, m.awake = network, awake
	for address := range m.relays {
		m.startAsking(address)
	}
	if m.review(); m.checked.Load() {
		return
	}
	m.askers.Go(func() {
		select {
		case <-m.online:
			if task.Sleep(m.ctx, relayPatience) && !m.checked.Swap(true) {
				w.changed()
			}
		case <-m.ctx.Done():
		}
	})
}

// Checked reports whether the relays have had their chance to show that this run began on an old disk. Until then the
// node must not vote. A strand's only voter works without a network, so for it, having asked is enough.
func (w *Witness) Checked(onlyVoter bool) bool {
	return w.marks.checked.Load() || onlyVoter && w.marks.tried.Load()
}

func (m *marks) networkWorks() { m.goneOnline.Do(func() { close(m.online) }) }

// review reports whether the relays' answers so far have changed what Checked says. The caller holds m.mu.
func (m *marks) review() (changed bool) {
	tried, answered := true, true
	for _, relay := range m.relays {
		tried, answered = tried && relay.tried, answered && relay.answered
	}
	changed = tried && !m.tried.Swap(true)
	return answered && !m.checked.Swap(true) || changed
}

func (m *marks) startAsking(address string) {
	if m.network == nil || m.ctx.Err() != nil {
		return
	}
	relay := m.relays[address]
	ctx, stop := context.WithCancel(m.ctx)
	relay.stop = stop
	m.askers.Go(func() {
		defer stop()
		online := m.online
		for failures := 1; m.awake(ctx) == nil && ctx.Err() == nil && !m.ask(ctx, address, relay); failures++ {
			pause := task.Backoff(failures, firstAskAgain, lastAskAgain)
			if !m.checked.Load() {
				pause = min(pause, relayPatience)
			}
			select {
			case <-time.After(pause):
			case <-online:
				online, failures = nil, 0 // the relay's time has just begun to run
			case <-ctx.Done():
			}
		}
	})
}

// ask reports whether the relay answered.
func (m *marks) ask(ctx context.Context, address string, relay *markedRelay) bool {
	ctx, cancel := context.WithTimeout(ctx, relayPatience)
	defer cancel()
	answered := m.lookUp(ctx, m.firstLineage, address, m.w.judge) == nil
	m.mu.Lock()
	relay.tried, relay.answered = true, answered
	changed := m.review()
	m.mu.Unlock()
	if answered {
		m.networkWorks()
		m.w.Worked() // which leaves this run's first mark there
	}
	if changed {
		m.w.changed()
	}
	return answered
}

func (m *marks) lookUp(ctx context.Context, lineage uint64, relay string, found func(*wire.Mark)) error {
	self := ids.DeviceOf(m.w.disk.Key())
	return m.network.Lookup(ctx, m.secret(lineage), []string{relay}, func(publisher ids.Device, record []byte) {
		if mark := new(wire.Mark); publisher == self && wire.Unmarshal(record, mark) == nil {
			found(mark)
		}
	})
}

// secret is known to this device alone, so its marks tell nobody anything.
func (m *marks) secret(lineage uint64) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "strandline mark %x %x", m.w.disk.Key().Seed(), lineage))
}

// judge draws the conclusions from a mark that a relay has kept.
func (w *Witness) judge(mark *wire.Mark) {
	if mark.GetRun() == w.run {
		return
	}
	ahead := mark.GetCounter() > w.startedFrom
	switch original := w.disk.CopiedFrom() ^ w.firstSalt; {
	case w.disk.CopiedFrom() == 0:
	case ahead || !mark.GetStopped():
		// The original may still be running. It keeps its marks, which this copy's would prove old.
		w.lineage.Store(&wire.Lineage{Id: w.disk.DiskID(), Rival: original})
	case mark.GetCounter() == w.startedFrom:
		if old := w.lineage.Load(); old.GetRival() != original {
			w.lineage.CompareAndSwap(old, &wire.Lineage{Id: old.GetId(), Moved: original})
		}
	}
	if ahead {
		w.disown("a relay", mark.GetCounter())
	}
}

// publish leaves a mark at the relays that have answered, and returns them.
func (m *marks) publish(stopped bool) (relays []string) {
	m.mu.Lock()
	for address, relay := range m.relays {
		if relay.answered {
			relays = append(relays, address)
		}
	}
	m.mu.Unlock()
	if slices.Sort(relays); relays != nil {
		mark := &wire.Mark{Run: m.w.run, Counter: m.w.count.Load(), Stopped: stopped}
		m.network.Publish(m.secret(m.w.lineage.Load().GetId()), relays, wire.Marshal(mark))
	}
	return relays
}

func (m *marks) close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.askers.Wait()
	m.publisher.Close()
	ctx, cancel := context.WithTimeout(context.Background(), lastMarkTime)
	defer cancel()
	var filing sync.WaitGroup
	for _, address := range m.publish(true) {
		filing.Go(func() { m.awaitLastMark(ctx, address) })
	}
	filing.Wait()
}

// awaitLastMark returns once a relay shows that this run has stopped, or can't be asked.
func (m *marks) awaitLastMark(ctx context.Context, address string) {
	shown := false
	note := func(mark *wire.Mark) { shown = shown || mark.GetRun() == m.w.run && mark.GetStopped() }
	for m.lookUp(ctx, m.w.lineage.Load().GetId(), address, note) == nil && !shown {
		if !task.Sleep(ctx, lastMarkTime/20) {
			return
		}
	}
}
