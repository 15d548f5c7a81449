package witness

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// markEvery is the least time between two marks.
	markEvery = time.Second
	// relayPatience is how long a relay has to answer, once the network is known to work. A relay that is slower
	// holds up no vote if another has shown a mark, but is asked until it answers.
	relayPatience = 2 * time.Second
	// firstPatience is how long it has for a run's first question, which may need repeating, if it is heard within relayPatience.
	firstPatience = 3 * relayPatience
	// rivalTime is how long a run that is still alive has to move its mark, once a copy of it has come to its relays.
	rivalTime = time.Second
	// lastMarkTime is how long a node that stops waits for the relays, before its last mark and again after it.
	lastMarkTime = 500 * time.Millisecond
)

// Rendezvous is the part of [link.Network] that keeps records at relays.
type Rendezvous interface {
	Publish(secret [32]byte, relays []string, record []byte)
	Guard(secret [32]byte, mayReplace func(record []byte) bool)
	Relays(strand ids.Strand) []link.RelayState
	Filed(ctx context.Context, secret [32]byte, relay string) error
	Swap(ctx context.Context, secret [32]byte, relay string, old, next uint64) (held uint64, err error)
	Lookup(ctx context.Context, secret [32]byte, relays []string, found func(publisher ids.Device, record []byte)) error
}

// marks keeps the node's count at the relays of the strands that it stores. A mark is signed, and holds only a count
// that was durable, so a relay can hide a rollback but can't invent one. It replaces only one that has been
// judged, since a copy of the node may have left its own there.
type marks struct {
	w         *Witness
	ctx       context.Context //nolint:containedctx // the witness's lifetime
	cancel    context.CancelFunc
	askers    sync.WaitGroup
	publisher *task.Worker
	receipts  receipts
	// filed is added to under filing.
	filed  ownMarks
	filing sync.Mutex
	// firstLineage names the marks that earlier runs left.
	firstLineage uint64
	// needless says that none did, or that the slate has proved the disk. A relay with no mark is then as good as one with the last.
	needless bool
	// markedAt holds the keys of the relays at which they did.
	markedAt [][]byte
	// online is closed once a relay or a storage member has been heard in this run.
	online     chan struct{}
	goneOnline sync.Once
	doubting   sync.Once
	progress   atomic.Uint32
	// missed says that [Witness.Heard] has said no since a relay last answered.
	missed atomic.Bool
	// heard follows each first question to a relay, and each search for a receipt.
	heard task.Signal

	mu       sync.Mutex
	network  Rendezvous // nil until Start
	awake    func(context.Context) error
	byStrand map[ids.Strand][]string
	relays   map[string]*markedRelay
}

// progress is how far the question to the relays has got. Its flags are only ever set.
type progress uint32

const (
	allTried progress = 1 << iota
	allAnswered
	markShown
	patienceOver
)

type markedRelay struct {
	key     ids.Device
	strands int
	stop    context.CancelFunc
	// A relay is given no mark until it has answered, since that would overwrite the evidence.
	tried, answered bool
	// failed says that it didn't answer its last question, or refused the mark. far says that it works, at a long round trip.
	failed, far bool
	receipt     receipt
	// hurry ends the pause before it is asked again.
	hurry chan struct{}
}

func newMarks(w *Witness) *marks {
	m := &marks{w: w, online: make(chan struct{}), byStrand: map[ids.Strand][]string{}, relays: map[string]*markedRelay{}}
	l := w.lineage()
	m.firstLineage, m.needless = l.GetId(), l.GetPredatesMarks() && l.GetMarker() == 0
	m.markedAt = l.GetMarkedAt()
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.publisher = task.NewWorker(m.renew)
	m.receipts.marking, m.receipts.waiters = task.NewLongLock(), map[Waiter]struct{}{}
	return m
}

// keyOf takes an address with or without its pass.
func keyOf(address string) ids.Device {
	_, rest, _ := strings.Cut(address, "/")
	text, _, _ := strings.Cut(rest, "/")
	key, _ := ids.ParseDevice(text) // one that is malformed never answers
	return key
}

// RelaysOf returns the relays at some addresses, or nil if there are none.
func RelaysOf(addresses []string) (relays Relays) {
	for _, address := range addresses {
		if key := keyOf(address); !slices.Contains(relays, key) {
			relays = append(relays, key)
		}
	}
	return relays
}

// UseRelays gives the relays of a strand that the node stores, or none if it no longer does.
func (w *Witness) UseRelays(strand ids.Strand, relays []string) {
	m := w.marks
	m.mu.Lock()
	for _, address := range relays {
		if m.relays[address] == nil {
			m.relays[address] = &markedRelay{key: keyOf(address), hurry: make(chan struct{}, 1)}
			m.startAsking(address)
		}
		m.relays[address].strands++
	}
	dropped := false
	for _, address := range m.byStrand[strand] {
		relay := m.relays[address]
		if relay.strands--; relay.strands == 0 {
			delete(m.relays, address)
			if dropped = relay.stop != nil; dropped {
				relay.stop()
			}
		}
	}
	if m.byStrand[strand] = relays; len(relays) == 0 {
		delete(m.byStrand, strand)
	}
	m.mu.Unlock()
	if dropped {
		m.review()
	}
	m.tellWaiters()
}

// Start asks the relays given so far for the node's mark. Each question first waits for awake to return.
func (w *Witness) Start(network Rendezvous, awake func(context.Context) error) {
	m := w.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	m.network, m.awake = network, awake
	m.startSpending()
	if !w.Settled() {
		w.counter.Kick()
	}
	if len(m.relays) == 0 {
		m.doubting.Do(func() {}) // no seat rests on a mark
		m.progress.Store(uint32(allTried | allAnswered))
		return
	}
	m.guard(m.firstLineage)
	for address := range m.relays {
		m.startAsking(address)
	}
	m.askers.Go(func() {
		select {
		case <-m.online:
			if task.Sleep(m.ctx, relayPatience) {
				m.advance(patienceOver)
			}
		case <-m.ctx.Done():
		}
	})
}

// Checked reports whether the relays have said all that can be had from them on whether this run began on an old disk:
// one has shown a mark, or each has answered. If none had one, [Witness.Disk] has changed by then.
// Until then the node must not vote, unless all its fellow voters vouch for it.
// An only voter that needs no witness works without a network, so for it, having asked each is enough. Any other needs [Witness.Heard] too.
func (w *Witness) Checked(onlyVoter bool) bool {
	m := w.marks
	if onlyVoter {
		return m.reached(allTried)
	}
	return m.reached(allAnswered) || m.reached(markShown|patienceOver)
}

// HeardAll reports whether every relay has answered in this run. Any one may be alone in having seen the node's latest work.
func (w *Witness) HeardAll() bool { return w.marks.reached(allAnswered) }

// Asked reports whether the relays have had their chance to answer, though they may not have taken it.
func (w *Witness) Asked(onlyVoter bool) bool {
	return w.Checked(onlyVoter) || !onlyVoter && w.marks.reached(patienceOver)
}

// Unwitnessed reports whether some relay has failed to answer, and no other has a mark.
func (w *Witness) Unwitnessed() bool {
	m := w.marks
	return !m.reached(allAnswered) && !m.reached(markShown) && (m.reached(allTried) || m.reached(patienceOver))
}

// HasMark reports whether a relay has shown this run the node's mark, or that none is needed.
func (w *Witness) HasMark() bool { return w.marks.reached(markShown) }

// ForgoMark does now what the lack of a mark would once every relay had answered, which may change [Witness.Disk].
func (w *Witness) ForgoMark() { w.marks.doubtUnlessShown() }

// Online says that another device has been heard, so that the relays' time to answer has begun.
func (w *Witness) Online() { w.marks.goneOnline.Do(func() { close(w.marks.online) }) }

// Displaced says that a relay has given this node's place to another with its key. The mark then moves, which shows
// the other that it is a second copy.
func (w *Witness) Displaced() {
	w.displaced.Store(true)
	w.counter.Kick()
}

func (m *marks) reached(p progress) bool { return progress(m.progress.Load())&p == p }

func (m *marks) advance(p progress) {
	settled := m.w.Checked(false) && m.reached(p&(allTried|allAnswered))
	if progress(m.progress.Or(uint32(p)))&p != p && !settled {
		m.w.counter.Kick() // which leaves this run's first mark, if it may now
		m.w.changed()
	}
}

// review draws the conclusions from the relays' answers so far.
func (m *marks) review() {
	m.mu.Lock()
	p := allTried | allAnswered
	for _, relay := range m.relays {
		if !relay.tried {
			p &^= allTried
		}
		if !relay.answered {
			p &^= allAnswered
		}
	}
	m.mu.Unlock()
	if p&allAnswered != 0 {
		m.doubtUnlessShown()
	}
	m.advance(p)
}

// doubtUnlessShown keeps the lack of a mark from passing for a good one: the relays may have lost it, or had no room.
func (m *marks) doubtUnlessShown() {
	if !m.reached(markShown) && !m.needless {
		m.doubting.Do(m.w.doubt)
	}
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
			pause := task.Backoff(failures, timing.FirstRetry, timing.OutageRetry)
			if !m.w.Checked(false) {
				pause = min(pause, relayPatience)
			}
			select {
			case <-time.After(pause):
			case <-relay.hurry:
			case <-online:
				online, failures = nil, 0 // the relay's time has just begun to run
			case <-ctx.Done():
			}
		}
	})
}

// ask reports whether the relay answered. A mark of a run that never said that it stopped is read twice: that run
// either crashed, or is the original of this copy, and then it moves its mark meanwhile.
func (m *marks) ask(ctx context.Context, address string, relay *markedRelay) bool {
	at := []string{address}
	mark, err := m.firstMark(ctx, at, relay)
	if err == nil {
		task.Locked(&m.mu, func() { relay.failed = false })
		m.w.Online()
	}
	if mark.GetRun() == m.w.run {
		m.w.judgeNews(mark, m.firstLineage) // it may be a twin's
	}
	if mark != nil && mark.GetRun() != m.w.run {
		m.w.judge(mark, m.firstLineage)
		if !mark.GetStopped() && task.Sleep(ctx, rivalTime) {
			var later *wire.Mark
			if later, err = m.lookUp(ctx, m.patience(), m.firstLineage, at); later.GetCounter() != mark.GetCounter() {
				m.w.judgeNews(later, m.firstLineage)
			}
		}
		m.advance(markShown)
	} else if err == nil && m.needsNoMarkAt(relay.key) {
		m.advance(markShown)
	}
	m.mu.Lock()
	relay.tried, relay.answered = true, err == nil && ctx.Err() == nil
	relay.failed = err != nil && !errors.As(err, new(link.SlowRelayError))
	m.mu.Unlock()
	m.review()
	if m.tellWaiters(); err == nil {
		m.w.counter.Kick() // which leaves a mark there too
		if m.missed.Swap(false) {
			m.w.changed()
		}
	}
	return err == nil
}

// firstMark reads the mark that earlier runs left at a relay. A voter that needs no witness goes on once each has been
// tried, so the first try lasts its whole time, though the network gives up sooner on a relay that is much slower than another.
func (m *marks) firstMark(ctx context.Context, at []string, relay *markedRelay) (*wire.Mark, error) {
	m.mu.Lock()
	tried := relay.tried
	m.mu.Unlock()
	began, within := time.Now(), m.patience()
	if !tried {
		within = relayPatience
	}
	for {
		mark, err := m.lookUp(ctx, within-time.Since(began), m.firstLineage, at)
		if errors.As(err, new(link.SlowRelayError)) {
			within = max(within, firstPatience)
		}
		if err == nil || tried || time.Since(began)+timing.FirstRetry >= within || !task.Sleep(ctx, timing.FirstRetry) {
			return mark, err
		}
	}
}

// lookUp returns the furthest mark that some relays give within a time, or nil.
func (m *marks) lookUp(ctx context.Context, within time.Duration, lineage uint64, relays []string) (furthest *wire.Mark, err error) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	self := ids.DeviceOf(m.w.disk.Key())
	err = m.network.Lookup(ctx, m.secret(lineage), relays, func(publisher ids.Device, record []byte) {
		if mark := new(wire.Mark); publisher == self && wire.Unmarshal(record, mark) == nil && mark.GetCounter() > furthest.GetCounter() {
			furthest = mark
		}
	})
	return furthest, err
}

// secret is known to this device alone, so its marks tell nobody anything.
func (m *marks) secret(lineage uint64) [32]byte {
	return rendezvous.Lasting(sha256.Sum256(fmt.Appendf(nil, "strandline mark %x %x", m.w.disk.Key().Seed(), lineage)))
}

// guard has any mark that a filing would replace unread judged first. It returns the lineage's secret.
func (m *marks) guard(lineage uint64) [32]byte {
	secret := m.secret(lineage)
	m.network.Guard(secret, func(record []byte) bool {
		if mark := new(wire.Mark); wire.Unmarshal(record, mark) == nil {
			m.w.judgeNews(mark, lineage)
		}
		return m.w.lineage().GetId() == lineage && m.w.mayMark()
	})
	return secret
}

// markable returns the relays at which this run may leave a mark now.
func (m *marks) markable() []string {
	if !m.w.mayMark() {
		return nil
	}
	return m.answered()
}

// answered returns the relays whose first word this run has had.
func (m *marks) answered() (relays []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for address, relay := range m.relays {
		if relay.answered {
			relays = append(relays, address)
		}
	}
	slices.Sort(relays)
	return relays
}

// renew moves the mark to the present count, however long the relays take to be reached.
func (m *marks) renew() {
	for failures := 1; m.markable() != nil && m.awake(m.ctx) == nil; failures++ {
		m.w.AwaitAlert() // or the new mark could replace a clone's unread
		began := time.Now()
		if m.publish(m.ctx, m.patience(), false) != nil {
			task.Sleep(m.ctx, markEvery-time.Since(began))
			return
		}
		if !task.Retry(m.ctx, failures, timing.FirstRetry, timing.OutageRetry) {
			return
		}
	}
}

// publish reads the mark and leaves a new one. It returns the relays at which it has, if any.
func (m *marks) publish(ctx context.Context, within time.Duration, stopped bool) (relays []string) {
	if relays = m.markable(); relays == nil {
		return nil
	}
	lineage := m.w.lineage().GetId()
	found, err := m.lookUp(ctx, within, lineage, relays)
	if m.w.judgeNews(found, lineage); err != nil {
		return nil
	}
	m.doubtUnlessShown()
	_, relays = m.file(stopped)
	return relays
}

// file leaves a mark of the present count, if it may. It returns where.
func (m *marks) file(stopped bool) (secret [32]byte, relays []string) {
	m.filing.Lock() // so that a lower count can't follow a higher
	defer m.filing.Unlock()
	if saved := m.w.saved.Load(); saved.salt != m.w.self.Load().salt || saved.lineage.GetMarker() != m.w.run {
		m.w.counter.Kick() // a mark must not outlast a crash that the account of it doesn't
		return secret, nil
	}
	if relays = m.markable(); relays != nil {
		mark := &wire.Mark{Run: m.w.run, Counter: m.w.count.Load(), Stopped: stopped, Generation: m.w.generation}
		mark.Nonce = m.filed.add(mark.GetCounter())
		secret = m.guard(m.w.lineage().GetId())
		m.network.Publish(secret, relays, wire.Marshal(mark))
	}
	return secret, relays
}

func (m *marks) close(sealAt []string) {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	m.askers.Wait()
	m.publisher.Close()
	var filing sync.WaitGroup
	filing.Go(func() { m.deposit(sealAt) })
	relays := m.publish(context.Background(), lastMarkTime, true)
	ctx, cancel := context.WithTimeout(context.Background(), lastMarkTime)
	defer cancel()
	for _, address := range relays {
		filing.Go(func() { m.awaitLastMark(ctx, address) })
	}
	filing.Wait()
}

// awaitLastMark returns once a relay shows that this run has stopped, or can't be asked.
func (m *marks) awaitLastMark(ctx context.Context, address string) {
	for {
		mark, err := m.lookUp(ctx, lastMarkTime, m.w.lineage().GetId(), []string{address})
		if err != nil || mark.GetRun() == m.w.run && mark.GetStopped() || !task.Sleep(ctx, lastMarkTime/20) {
			return
		}
	}
}
