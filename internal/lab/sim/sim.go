// Package sim runs real nodes on a virtual clock, a simulated network and disks that drop unsynced writes. A seed picks
// the size of the strand, the load and the faults. Package check judges the answers, and once the faults have stopped
// the replicas must converge and fall silent.
//
// Under `go test` a seed fixes the scenario's shape but not the order of goroutines. Package exact fixes that too.
package sim

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/sim/exact"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	strandName = "ledger"
	// patience is how long anything may take once the faults have stopped.
	patience = 3 * time.Minute
	// hangAfter is far more virtual time than any run needs.
	hangAfter = 24 * time.Hour
)

// world is one run.
type world struct {
	dice
	*journal
	network  *network
	recorder check.Recorder
	// histories holds the run's record, and then one for each history that a recovery made.
	histories []*check.Record
	// minVoters is how many storage devices the strand starts with. It never has fewer.
	minVoters int
	// ballast counts the writes still to come that are large enough for the voters to trim their logs.
	ballast    atomic.Int32
	hasBallast bool
	// raised says that the strand had the next level once the faults had ended.
	raised bool
	// badClock is the one machine whose clock may jump.
	badClock *machine
	// retired holds the hosts that have been drained or removed from the pool, once the faults have stopped.
	retired []*machine
	// These count the jumps that may put an only voter's clock back by an invitation's life.
	longJumpsBegun, longJumpsEnded atomic.Int32

	// While idle, clients ask for nothing. While calm, no fault starts.
	idle, calm atomic.Bool
	// faulting ends when it is time for everything to heal.
	faulting     context.Context //nolint:containedctx // a phase of the run
	activeFaults atomic.Int32
	transfers    atomic.Int64
	// chaos counts the goroutines that make faults, and leftovers those that close crashed nodes.
	chaos, leftovers sync.WaitGroup

	mu       sync.Mutex
	machines []*machine
}

// Run plays one seed, and tells its story to trace unless that is nil. Watching a run doesn't change it.
func Run(t *testing.T, seed uint64, trace io.Writer) exact.Result { return run(t, seed, plain, trace) }

// RunUpgrade is Run for a strand whose devices are upgraded to the next level meanwhile.
func RunUpgrade(t *testing.T, seed uint64, trace io.Writer) exact.Result {
	return run(t, seed, upgraded, trace)
}

// A plot is what happens to the strand besides its faults.
type plot int

const (
	plain plot = iota
	upgraded
	pooled
)

func run(t *testing.T, seed uint64, p plot, trace io.Writer) exact.Result {
	var w *world
	inBubble(t, seed, func() {
		w = &world{dice: newDice(seed), journal: newJournal()}
		watchdog := time.AfterFunc(hangAfter, func() { w.hang(trace) })
		defer watchdog.Stop()
		w.play(p)
		last := w.histories[len(w.histories)-1]
		last.Findings = w.recorder.Finish(last.Audit).Findings // closing the nodes may add some
	})
	result := exact.Result{Seed: seed}
	result.Hash, result.Counts = w.summarise(trace)
	result.Counts["commits"], result.Counts["requests"] = len(w.histories[0].Audit.Ledger), len(w.histories[0].Ops)
	if w.hasBallast && slices.ContainsFunc(w.messagesSince(0), behindTheLog) {
		result.Counts["runs with a replica behind the log"] = 1
	}
	if slices.ContainsFunc(w.messagesSince(0), func(e *wire.Envelope) bool { return e.GetPeer().GetChallenge().GetBacks() }) {
		result.Counts["runs with a backed challenge"] = 1
	}
	if w.raised {
		result.Counts["runs with a raised level"] = 1
	}
	for _, record := range w.histories {
		report := check.Check(record)
		for promise, n := range report.Tested {
			result.Counts["checked "+string(promise)] += n
		}
		if result.Violations = report.Examples; report.Violations() > 0 {
			break // later histories begin with this one's requests
		}
	}
	return result
}

// inBubble calls play on a virtual clock, in an empty folder, with every source of chance seeded.
func inBubble(t *testing.T, seed uint64, play func()) {
	// The shared codec's channels must be made outside any bubble.
	if _, err := pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1); err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	cryptotest.SetGlobalRandom(t, seed)
	seedRuntime(seed)
	bubble.Test(t, func(*testing.T) { play() })
}

// hang ends the process, since nothing else can end a bubble whose goroutines are stuck.
func (w *world) hang(trace io.Writer) {
	var stacks strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&stacks, 1) // a Builder never fails
	w.summarise(trace)
	panic(fmt.Sprintf("the run hangs, having found %v\n%s", w.recorder.Finish(check.Audit{}).Findings, &stacks))
}

func (w *world) play(p plot) {
	w.network = newNetwork(w)
	w.minVoters = oneOf(w.dice, 1, 2, 3, 3, 3, 3, 3, 3, 4, 5)
	if w.hasBallast = w.oneIn(8); w.hasBallast {
		w.ballast.Store(8)
	}
	w.idle.Store(true)
	var stop context.CancelFunc
	w.faulting, stop = context.WithCancel(context.Background())
	defer w.shutDown()
	defer stop()
	if p == pooled {
		w.minVoters = 1 // until the pool has the strand
	}
	if !w.found() || p == pooled && !w.foundPool() {
		w.endHistory(check.Audit{})
		return
	}
	w.badClock = oneOf(w.dice, w.all()...)
	w.network.worsen()
	w.chaos.Go(w.injectFaults)
	if p == pooled {
		w.chaos.Go(w.changeHosts)
	} else {
		w.chaos.Go(w.changeMembers)
	}
	if p == upgraded {
		w.chaos.Go(w.upgrade)
	}
	for range 2 + w.IntN(3) {
		w.idle.Store(false)
		time.Sleep(w.between(time.Second, 8*time.Second))
		if w.oneIn(2) {
			w.note("", "idle period")
			w.idle.Store(true)
			time.Sleep(w.between(2*time.Second, time.Minute))
		}
	}
	w.note("", "the faults stop")
	w.idle.Store(true)
	stop()
	w.network.mend()
	if w.chaos.Wait(); p == pooled {
		w.settlePool()
	}
	audit := w.converge()
	w.raised = p == upgraded && len(w.all(isStorage, holdsNextLevel)) > 0
	if record := w.endHistory(audit); len(record.Findings) == 0 && p != pooled && w.oneIn(3) {
		w.recoverRepeatedly(record)
	}
}

func (w *world) endHistory(audit check.Audit) *check.Record {
	record := w.recorder.Finish(audit)
	w.histories = append(w.histories, record)
	return record
}

func (w *world) shutDown() {
	for _, m := range w.all() {
		m.stop()
	}
	w.leftovers.Wait()
	time.Sleep(patience) // for what is still in the network
}

// all returns the machines for which match holds, or every one.
func (w *world) all(match ...func(*machine) bool) []*machine {
	w.mu.Lock()
	machines := slices.Clone(w.machines)
	w.mu.Unlock()
	for _, wanted := range match {
		machines = slices.DeleteFunc(machines, func(m *machine) bool { return !wanted(m) })
	}
	return machines
}

// wait lets a fault last a while, or until all faults stop.
func (w *world) wait(least, most time.Duration) bool {
	return task.Sleep(w.faulting, w.between(least, most))
}

// eventually waits for done, and reports a violation if it doesn't hold in good time after the faults have stopped.
func (w *world) eventually(what string, done func() bool) bool {
	for deadline := time.Now().Add(patience); !done(); time.Sleep(w.between(100*time.Millisecond, time.Second)) {
		if w.faulting.Err() == nil && !w.calm.Load() {
			deadline = time.Now().Add(patience)
		}
		if time.Now().After(deadline) {
			w.report(check.Converges, "never happened: %s", what)
			return false
		}
	}
	return true
}

func (w *world) report(p check.Promise, format string, args ...any) {
	w.note("", "violation", "detail", fmt.Sprintf(format, args...))
	w.recorder.Report(p, format, args...)
}

// suffer records an effect on a machine, from now until end is called.
func (w *world) suffer(m *machine, effect check.Effect) (end func()) {
	start := w.now()
	return func() { w.recorder.AddFault(check.Fault{Node: m.name, Effect: effect, Start: start, End: w.now()}) }
}

// dice are the run's random choices. They are safe for concurrent use.
type dice struct{ *rand.Rand }

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

func newDice(seed uint64) dice { return dice{rand.New(&lockedSource{source: rand.NewPCG(seed, 1)})} }

func (d dice) oneIn(n int) bool { return n > 0 && d.IntN(n) == 0 }

// between favours short durations, so that both the quick races and the long waits are tried.
func (d dice) between(least, most time.Duration) time.Duration {
	f := d.Float64()
	return least + time.Duration(f*f*float64(most-least))
}

// oneOf returns the zero value if there is no choice.
func oneOf[T any](d dice, choices ...T) (choice T) {
	if len(choices) > 0 {
		choice = choices[d.IntN(len(choices))]
	}
	return choice
}
