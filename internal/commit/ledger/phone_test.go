package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// phone sends what docs/formats/protocol.md says that an outbox of its level does.
type phone struct {
	id    ids.Device
	level level.Level
	// clock says how one of level 3 comes to date its writes. One of level 4 sends a fast clock's only for what it has queued before its upgrade.
	clock clockKind
	// A run has two incarnations: for queued writes, and the next for direct ones.
	incarnation, queued, direct uint64
	folder
	backup *folder
}

type clockKind int

const (
	strandsClock clockKind = iota
	// A paused machine counts no wait, and a fast clock that is put right hides it.
	pausedMachine
	fastClock
	clockKinds
)

// folder is what a phone keeps on its disk.
type folder struct {
	holds                        map[uint64]uint64
	history, heard, latestCommit uint64
	marks                        []uint64
	entries                      []entry
}

func (f folder) clone() folder {
	f.entries = slices.Clone(f.entries)
	return f
}

type entry struct {
	*attempt
	incarnation, sequence, madeAfter, committedAt uint64
	isDoubt, isCancelled, isWaiting               bool
	marks                                         []uint64
	verdict                                       *wire.Verdict
}

// withdrawal is the amount of one.
const withdrawal = -1

func (a *attempt) transaction(sequence uint64) *wire.Transaction {
	tx := &wire.Transaction{Sequence: sequence}
	if a.keyed {
		tx.Key = a.name
	}
	if a.amount != withdrawal {
		tx.Program = must(programs.OneShot([]programs.Statement{
			{SQL: `INSERT INTO paid VALUES (hex(randomblob(8)), ?, ?)`, Args: []any{a.name, a.amount}},
		}, programs.OneShotOptions{}))
	}
	return tx
}

func (w *world) boot(p *phone) {
	w.incarnations += 2
	p.incarnation, p.queued, p.direct = w.incarnations, 0, 0
}

// hear brings a phone to the strand's history and position. After a move it asks again for whatever that may lack.
func (w *world) hear(p *phone) {
	if p.history != w.history() {
		kept := shared(p.holds, w.holds)
		for i := range p.entries {
			e := &p.entries[i]
			if v := e.verdict; v != nil && v.GetFailure() == nil && e.committedAt == 0 {
				e.committedAt = v.GetPosition()
			}
			e.madeAfter = min(e.madeAfter, kept)
			e.isWaiting = e.isWaiting || e.verdict.GetFailure() != nil || max(e.verdict.GetPosition(), e.verdict.GetUndoneBy()) > kept
		}
		p.history, p.holds, p.latestCommit = w.history(), maps.Clone(w.holds), min(p.latestCommit, kept)
	}
	p.heard, p.marks = w.position(), w.Replica.State().Roster.Forgettings.Marks()
}

func (w *world) queue(p *phone, a *attempt) {
	if !slices.ContainsFunc(p.entries, func(e entry) bool { return e.isWaiting && e.name == a.name }) {
		p.queued++
		p.entries = append(p.entries, entry{attempt: a, incarnation: p.incarnation, sequence: p.queued, madeAfter: p.heard, marks: p.marks, isWaiting: true})
	}
}

// write makes a direct write. If that or its answer is lost, the outbox takes it over.
func (w *world) write(p *phone, a *attempt) {
	w.hear(p)
	p.direct++
	isLost := a.amount != withdrawal && p.level >= level.Ledger && w.IntN(3) == 0
	if isLost {
		p.entries = append(p.entries, entry{attempt: a, incarnation: p.incarnation + 1, sequence: p.direct, madeAfter: p.heard, marks: p.marks, isDoubt: true, isWaiting: true})
	}
	if isLost && w.IntN(2) == 0 {
		return
	}
	v := w.submit(p.id, &wire.Submit{Incarnation: p.incarnation + 1, Floor: 1, Transactions: []*wire.Transaction{a.transaction(p.direct)}})[p.direct]
	w.trace("%+v gets %v", *a, v)
	w.observe([]*attempt{a}, []*wire.Verdict{v})
	if w.judge(a, v, false); a.amount == withdrawal && v.GetFailure().Is(failure.Rejected) {
		w.withdrawn[a.name] = w.step
	}
}

// send sends the first few entries that wait, and may lose their verdicts.
func (w *world) send(p *phone) {
	w.hear(p)
	var batch []*entry
	m, most := new(wire.Submit), 1+w.IntN(3)
	for i := range p.entries {
		e := &p.entries[i]
		if !e.isWaiting {
			continue
		}
		if len(batch) == 0 {
			m.Incarnation, m.Ordered, m.Floor = e.incarnation, !e.isDoubt, e.sequence
		} else if len(batch) == most || e.incarnation != m.GetIncarnation() || e.sequence != m.GetFloor()+uint64(len(batch)) ||
			slices.ContainsFunc(batch, func(other *entry) bool { return other.name == e.name }) {
			m.Followed = p.level >= level.Strict
			break
		}
		batch, m.Transactions = append(batch, e), append(m.Transactions, w.outgoing(p, e))
	}
	if len(batch) == 0 {
		return
	}
	if !m.GetOrdered() {
		m.Floor = 0
	}
	bySequence := w.submit(p.id, m)
	var sent []*attempt
	var answers []*wire.Verdict
	for _, e := range batch {
		sent, answers = append(sent, e.attempt), append(answers, bySequence[e.sequence])
	}
	w.observe(sent, answers)
	areLost := w.IntN(5) == 0
	for i, v := range answers {
		if v.GetRefused() {
			break
		}
		e := batch[i]
		w.trace("level %d sends %v, and gets %v", p.level, m.GetTransactions()[i], v)
		// Below level 4 a cancellation doesn't say when its write was made.
		if w.judge(e.attempt, v, p.level < level.Ledger && m.GetTransactions()[i].GetCancel()); areLost {
			continue
		}
		if e.verdict, e.isWaiting = v, false; v.GetFailure() == nil && !v.GetOfKey() && !e.isDoubt {
			p.latestCommit = max(p.latestCommit, v.GetPosition())
		}
	}
}

func (w *world) outgoing(p *phone, e *entry) *wire.Transaction {
	tx := e.transaction(e.sequence)
	if tx.CommittedAt = e.committedAt; p.level < level.Strict {
		tx.CommittedAt = 0
	}
	if e.isDoubt || e.isCancelled || e.verdict.GetFailure() != nil || e.verdict.GetUndoneBy() != 0 {
		tx.Cancel, tx.Digest, tx.Program = true, protocol.KeyDigest(tx), nil
	} else {
		tx.UnknownFrom = max(e.madeAfter, p.latestCommit) + 1
	}
	switch {
	case p.level >= level.Ledger:
		tx.MadeAfter = &wire.Moment{History: p.history, Position: e.madeAfter, Forgettings: e.marks}
		if e.keyed && p.clock == fastClock {
			tx.QueuedMs, tx.WaitedMs = w.now().Add(time.Hour).UnixMilli(), 1
		} else if e.keyed {
			tx.QueuedMs = e.time.UnixMilli()
		}
	case p.level < level.Strict || !e.keyed:
	case p.clock == strandsClock:
		tx.QueuedMs = e.time.UnixMilli()
	case p.clock == pausedMachine:
		tx.QueuedMs = w.now().UnixMilli()
	default:
		tx.QueuedMs, tx.WaitedMs = w.now().Add(time.Hour).UnixMilli(), 1
	}
	return tx
}

// oldPhone returns a world with a short key life, and a phone of level 3 whose dates prove nothing.
func oldPhone(t *testing.T) (w *world, p *phone, pays func(key string) *wire.Verdict) {
	t.Helper()
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(func() { pool.Close() })
	w = newWorld(t, pool, 0, map[string]int{}, anyPast)
	w.life, p = time.Hour, w.phones[0]
	w.administer(&wire.Transaction{Op: roster.SetKeyLifetime(w.life)})
	p.level, p.clock, p.entries = level.Strict, pausedMachine, nil
	w.hear(p)
	return w, p, func(key string) *wire.Verdict { return w.pay(p, key) }
}

// pay queues a keyed write, and sends it until it has its verdict.
func (w *world) pay(p *phone, key string) *wire.Verdict {
	w.step++
	w.queue(p, &attempt{name: key, keyed: true, amount: 1, step: w.step, time: w.now(), freedBy: w.freedBy})
	for p.entries[len(p.entries)-1].isWaiting {
		w.send(p)
	}
	return p.entries[len(p.entries)-1].verdict
}

func TestAnOldPhoneIsRefusedAfterAForgettingWhateverPositionItGives(t *testing.T) {
	w, p, pays := oldPhone(t)
	pays("rent")
	w.clock.Add(3 * 3600)
	w.noteFreeing()
	w.administer(&wire.Transaction{Op: roster.ForgetKeys()})
	w.awaitSweep()
	p.heard = w.position() // as it may have from commits that a rollback has lost
	if v := pays("rent"); v.GetFailure().Why() != wire.Reason_REASON_KEY_FORGOTTEN {
		t.Errorf("the repeat got %v", v)
	}
}

func TestAStandingOrderDropsNoKeysWhileAnOldPhoneIsInUse(t *testing.T) {
	w, _, pays := oldPhone(t)
	w.administer(&wire.Transaction{Op: roster.KeepForgettingKeys(true)})
	othersPay := func(days int) roster.Forgettings {
		for range days {
			w.clock.Add(24 * 3600)
			w.noteFreeing()
			w.step++
			w.write(w.phones[1], &attempt{name: fmt.Sprint("daily ", w.step), keyed: true, amount: 1, step: w.step, time: w.now(), freedBy: w.freedBy})
		}
		return w.Replica.State().Roster.Forgettings
	}
	w.phones[1].level = level.Strict // whose direct writes the model never loses
	for month := range 3 {
		if v := pays(fmt.Sprint("rent ", month)); v.GetFailure() != nil {
			t.Fatalf("month %d: %v", month, v)
		}
		if f := othersPay(29); len(f) > 3 {
			t.Fatalf("the forgettings pile up: %v", f)
		}
	}
	if v := pays("rent 0"); v.GetFailure().Why() != wire.Reason_REASON_KEY_COMMITTED {
		t.Errorf("a repeat got %v", v)
	}
	if f := othersPay(4); f.Horizon().SpentBy < w.now().Add(-48*time.Hour).Unix() {
		t.Errorf("once the phone is silent, the forgettings are %v", f)
	}
}

func TestAnOldPhonePaysOnceItHasHeardOfTheStrandSinceTheRise(t *testing.T) {
	pool, risen := engine.NewPool(t.TempDir()), 0
	t.Cleanup(func() { pool.Close() })
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			w := newWorld(t, pool, seed, map[string]int{}, oldBacklogs)
			mayHaveDropped := w.Replica.State().Roster.Forgettings != nil
			if mayHaveDropped {
				risen++
			} else if w.position() > 100 {
				t.Errorf("with no key dropped, the positions have leapt to %d", w.position())
			}
			for _, p := range w.phones {
				p.entries = nil
				pays := func(runs bool) {
					t.Helper()
					if v := w.pay(p, fmt.Sprint("new ", w.step)); (v.GetFailure() == nil) != runs {
						t.Errorf("a phone of level %d got %v at step %d", p.level, v, w.step)
					}
				}
				pays(!mayHaveDropped) // it has heard of the strand as it sent that
				for range 3 {
					pays(true)
				}
			}
		})
	}
	if risen == 0 || risen == 12 {
		t.Errorf("%d strands of 12 may have dropped a key", risen)
	}
}
