package witness

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/wire"
)

// A reboot wipes the slate. So a clean stop moves the proof of the disk to some relays, and one later start takes it back.
// At a stop:
//
//  1. Every seat closes.
//  2. The node deposits a random number at each of some relays. It names up to three that have synced theirs.
//  3. It closes its network, and takes its token off the slate.
//  4. One batch saves the seal, which is this incarnation and those deposits, and begins the next incarnation.
//
// At a start:
//
//  5. The disk is in that next incarnation if the slate proves it, and otherwise in a new one. Both keep the seal.
//  6. It spends the seal: every named relay must swap the deposit for a number that only this incarnation has.
//  7. Then each seat that has the sealed incarnation, and the same disk id, passes to this one (see package voting).
//  8. Any other seat needs another proof. So does one that has staked a claim since.
//
// A sealed disk holds all that its incarnation ever said, and that incarnation can speak again only by spending the seal.
// One honest named relay lets that happen once, however many copies try, so the winner is a voter that merely paused.
// A copy that claims a seat instead is a clone, and the claims stop the sealed disk as they stop any original.
// A majority of the relays would not do, since two majorities may share only one that lies. internal/lab/reboots is the model.
//
// A disk that the slate has proved ever since the stop is the very one that was sealed, as it would be after a kill. It
// goes on without a relay that stays silent, once another has handed the seal back: that one now refuses every copy.
// It then stands where it would if the silent relay had gone down before the stop, and so had not been named.
//
// The operator's word lets a seat speak while its seal is unspent, and a rollback to that seal would then pass.
// So a deposit is never forgotten while its relay may still hold it: each run goes on trying to spend it.

const (
	// maxNamed is how many relays a seal names, of the first maxAsked.
	maxNamed, maxAsked = 3, 6
	// maxLeftovers bounds the unspent deposits of earlier seals that a disk remembers.
	maxLeftovers = 4 * maxNamed
	// depositTime is how long a node that stops gives its relays to sync, beyond their round trips.
	depositTime = 2 * time.Second
)

// sealing is what a run knows of its disk's seal.
type sealing struct {
	mu    sync.Mutex
	state *wire.Sealing
	// spent are the seal's deposits that this run knows its incarnation to have spent.
	spent []*wire.Deposit
	// decided is closed when a roll call need wait for the seal no longer.
	decided chan struct{}

	// made are the deposits of this run's stop, and asked the relays at which it tried.
	made  []*wire.Deposit
	asked Relays
}

// load is step 5. Trust in the disk is the operator's word.
func (s *sealing) load(last *wire.Sealing, trusted bool) {
	s.state, s.decided = cmp.Or(last, new(wire.Sealing)), make(chan struct{})
	s.state.Vouched = (s.state.GetVouched() || trusted) && len(s.unspent()) > 0
}

// unspent returns the deposits that relays may still hold. The caller holds s.mu.
func (s *sealing) unspent() []*wire.Deposit {
	return slices.DeleteFunc(slices.Concat(s.state.GetLeftovers(), s.state.GetDeposits()), func(d *wire.Deposit) bool { return slices.Contains(s.spent, d) })
}

// note takes a relay's word that it holds a deposit no longer, and whether that is because this incarnation has spent it.
func (s *sealing) note(d *wire.Deposit, spent bool, incarnation uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !spent && slices.Contains(s.state.GetDeposits(), d) { // the seal has failed
		s.state.Leftovers, s.state.Deposits = s.unspent(), nil
	}
	if slices.Contains(s.state.GetDeposits(), d) {
		invariant.Check(!slices.Contains(s.spent, d), "each named relay counts once towards spending a seal")
		if s.spent = append(s.spent, d); len(s.spent) == len(s.state.GetDeposits()) {
			s.state.Deposits, s.state.SpentBy = nil, incarnation
		}
	}
	s.state.Leftovers = slices.DeleteFunc(s.state.Leftovers, func(other *wire.Deposit) bool { return other == d })
	s.state.Vouched = s.state.GetVouched() && len(s.unspent()) > 0
}

// isBegun reports whether a relay has handed the seal back to this run, or none need.
func (s *sealing) isBegun() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.spent) > 0 || len(s.state.GetDeposits()) == 0
}

// forgoSilent counts a seal that no relay has refused as spent, and reports whether it was still open.
func (s *sealing) forgoSilent(incarnation uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.state.GetDeposits()) == 0 {
		return false
	}
	invariant.Check(len(s.spent) > 0, "a silent relay is done without only once another has handed the seal back")
	s.state.Leftovers, s.state.Deposits, s.state.SpentBy = s.unspent(), nil, incarnation
	return true
}

// isOpen reports whether the seal may yet be spent.
func (s *sealing) isOpen() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.state.GetDeposits()) > 0
}

func (s *sealing) record() *wire.Sealing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return proto.CloneOf(s.state)
}

// registerSecret is known to this device alone.
func (w *Witness) registerSecret() [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "strandline seal %x", w.disk.Key().Seed()))
}

// startSpending is step 6. The caller holds m.mu.
func (m *marks) startSpending() {
	s := &m.w.sealing
	var unspent []*wire.Deposit
	var resumed bool
	task.Locked(&s.mu, func() { unspent, resumed = s.unspent(), s.state.GetSuccessor() == m.w.Incarnation() })
	if resumed {
		m.askers.Go(m.outlastSilent)
	}
	for _, d := range unspent {
		m.askers.Go(func() { m.spend(d) })
	}
	m.askers.Go(func() {
		defer close(s.decided)
		ctx, cancel := context.WithTimeout(m.ctx, relayPatience)
		defer cancel()
		if resumed && m.heard.Until(ctx, s.isBegun) == nil {
			ctx = m.ctx // the end is certain now, and nearer than that of a roll call that somebody misses
		}
		_ = m.heard.Until(ctx, func() bool { return !s.isOpen() }) // either way the wait is over
	})
}

// outlastSilent gives the other relays their time from the first one's answer, which shows that the network works.
func (m *marks) outlastSilent() {
	s := &m.w.sealing
	if m.heard.Until(m.ctx, s.isBegun) == nil && s.isOpen() && task.Sleep(m.ctx, m.patience()) && s.forgoSilent(m.w.Incarnation()) {
		m.sealChanged()
	}
}

func (m *marks) sealChanged() {
	m.heard.Broadcast()
	m.w.changed()
	_ = m.w.saveStart(m.ctx) // without it, the next run asks again
}

// spend asks one relay until it answers. Any run of this incarnation gets the same answer, and no other can.
func (m *marks) spend(d *wire.Deposit) {
	w, online, own := m.w, m.online, d.GetNumber()^m.w.Incarnation()
	for failures := 1; m.awake(m.ctx) == nil && m.ctx.Err() == nil; failures++ {
		held, err := m.network.Swap(m.ctx, w.registerSecret(), d.GetRelay(), d.GetNumber(), own)
		if err == nil {
			w.sealing.note(d, held == own, w.Incarnation())
			m.sealChanged()
			return
		}
		longest := timing.OutageRetry
		if w.sealing.isOpen() {
			longest = timing.BackgroundRetry
		}
		select {
		case <-time.After(task.Backoff(failures, timing.FirstRetry, longest)):
		case <-online:
			online, failures = nil, 0
		case <-m.ctx.Done():
		}
	}
}

// saveStart has the next sync save the seal's state, with the rest of the record that holds it.
func (w *Witness) saveStart(ctx context.Context) error {
	if err := w.raising.LockUnless(ctx); err != nil {
		return err
	}
	defer w.raising.Unlock()
	defer w.counter.Kick()
	return w.startBatch().Commit(false)
}

// AwaitSeal gives the relays a moment to answer for a sealed incarnation, which spares each of its seats a roll call.
func (w *Witness) AwaitSeal(ctx context.Context, incarnation uint64) {
	if w.SealWaitsFor(incarnation) != nil && !w.Inherits(incarnation) {
		select {
		case <-w.sealing.decided:
		case <-ctx.Done():
		}
	}
}

// Inherits reports whether this run holds all that a sealed incarnation has said, and is the only one to carry it on.
// A trusted disk needs no relay's word for that.
func (w *Witness) Inherits(incarnation uint64) bool {
	s := &w.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	return incarnation != 0 && incarnation == s.state.GetIncarnation() && (s.state.GetSpentBy() == w.Incarnation() || w.Trusted())
}

// SealWaitsFor returns the addresses of the relays that have yet to answer for a sealed incarnation.
func (w *Witness) SealWaitsFor(incarnation uint64) []string {
	s := &w.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	if incarnation != s.state.GetIncarnation() {
		return nil
	}
	return relaysOf(slices.DeleteFunc(s.unspent(), func(d *wire.Deposit) bool { return slices.Contains(s.state.GetLeftovers(), d) }))
}

func relaysOf(deposits []*wire.Deposit) (addresses []string) {
	for _, d := range deposits {
		addresses = append(addresses, d.GetRelay())
	}
	return addresses
}

// Vouched must succeed before a seat is saved as proved by its operator's word.
func (w *Witness) Vouched(ctx context.Context) error {
	s := &w.sealing
	var exposed bool
	if task.Locked(&s.mu, func() { exposed = len(s.unspent()) > 0; s.state.Vouched = exposed }); !exposed {
		return nil
	}
	return w.saveStart(ctx)
}

// Exposed returns the addresses of the relays that may still hold a seal which the operator's word has bypassed.
func (w *Witness) Exposed() []string {
	s := &w.sealing
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.state.GetVouched() {
		return nil
	}
	return relaysOf(s.unspent())
}

// deposit is step 2, at relays that are given best first.
func (m *marks) deposit(relays []string) {
	s, w := &m.w.sealing, m.w
	if len(relays) == 0 || w.Trusted() || !w.Settled() || w.disk.Full() {
		return
	}
	var asked []string
	for _, address := range relays {
		if key := keyOf(address); len(asked) < maxAsked && !slices.Contains(s.asked, key) {
			asked, s.asked = append(asked, address), append(s.asked, key)
		}
	}
	trips := m.patience() - relayPatience
	ctx, cancel := context.WithTimeout(context.Background(), depositTime+trips)
	defer cancel()
	// One that is much slower than another would hold up the start as well.
	hurry := sync.OnceFunc(func() { time.AfterFunc(lastMarkTime+trips, cancel) })
	taken := make([]*wire.Deposit, len(asked))
	var asking sync.WaitGroup
	for i, address := range asked {
		asking.Go(func() {
			if taken[i] = m.depositAt(ctx, address); taken[i] != nil {
				hurry()
			}
		})
	}
	asking.Wait()
	taken = slices.DeleteFunc(taken, func(d *wire.Deposit) bool { return d == nil })
	s.made = taken[:min(len(taken), maxNamed)]
}

// depositAt returns nil unless the relay has synced a fresh number, in place of whatever it held.
func (m *marks) depositAt(ctx context.Context, address string) *wire.Deposit {
	secret := m.w.registerSecret()
	for tries := 0; tries < 2 && ctx.Err() == nil; tries++ { // the first may only show that the relay has restarted
		d := &wire.Deposit{Relay: address, Number: ids.Nonce()}
		held, err := m.network.Swap(ctx, secret, address, 0, 0)
		if err == nil {
			held, err = m.network.Swap(ctx, secret, address, held, d.GetNumber())
		}
		if err == nil && held == d.GetNumber() {
			return d
		}
		m.w.log.Debug("a relay took no deposit for the seal", "error", err)
	}
	return nil
}

// Seal is steps 3 and 4, if [Witness.Close] has made any deposit. Nothing else may speak for the disk or write to it by now.
// handOn adds to the batch the seats that are to be in the next incarnation.
func (w *Witness) Seal(handOn func(batch *store.Batch, next uint64) error) error {
	s := &w.sealing
	if len(s.made) == 0 {
		return nil
	}
	invariant.Check(len(s.made) <= maxNamed, "a seal names only a few relays, since each can hold up the start")
	s.mu.Lock()
	// A deposit has replaced whatever its relay held. Any other is given up only with its relay, and if nothing has bypassed it.
	leftovers := slices.DeleteFunc(s.unspent(), func(old *wire.Deposit) bool {
		replaces := func(d *wire.Deposit) bool { return d.GetRelay() == old.GetRelay() }
		return slices.ContainsFunc(s.made, replaces) || !s.state.GetVouched() && !slices.Contains(s.asked, keyOf(old.GetRelay()))
	})
	seal := &wire.Sealing{Incarnation: w.Incarnation(), Deposits: s.made, Leftovers: leftovers[max(len(leftovers)-maxLeftovers, 0):]}
	seal.Vouched = s.state.GetVouched() && len(leftovers) > 0
	s.mu.Unlock()
	batch, next := w.disk.NewBatch(), ids.Nonce()
	seal.Successor = next
	if err := handOn(batch, next); err != nil {
		return err
	}
	batch.Set(startKey, wire.Marshal(&wire.Start{Token: w.run, Incarnation: next, Sealing: seal}))
	// Until the slate has this batch's count, it must prove no disk: one from before the batch would know of no seal.
	if err := w.start.name(0); err != nil {
		return err
	}
	if err := batch.Commit(true); err != nil {
		return err
	}
	w.log.Info("this stop has left a seal", "relays", relayaddr.HostPorts(relaysOf(s.made)))
	return w.start.name(w.run)
}
