package crowd

import (
	"bytes"
	"context"
	"log"
	"math"
	"math/bits"
	"os"
	"reflect"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/observe"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	// One wait for a lock in lockSample is recorded.
	lockSample = 20
	// One part of devices in profiledEvery is profiled. All of them ending their profiles at once would fill the machine.
	profiledEvery = 8
)

// account is where one part's time and bytes went during a stage.
type account struct {
	Seconds float64
	// Machine and Cores say where it could run.
	Machine string
	Cores   []int
	Used    totals
	// Tasks is by the name of each task's function. Busiest is the function of the one task that ran longest, for BusiestTook.
	Tasks       map[string]taskTime
	Busiest     string
	BusiestTook time.Duration
	Waits       map[string]*histogram
	Sent        map[string]traffic
	// These are in pprof's format, and empty if the part is not profiled. Those of locks count from the part's start.
	Profile, LocksBefore, Locks []byte
}

// totals are what the kernel, the runtime and the nodes count from the start of a process.
type totals struct {
	CPU, AwaitedCore       time.Duration
	Collections, Allocated uint64
	// Runnable is a sample of goroutines' waits for a thread.
	Runnable histogram
	Counts   map[string]float64
	// LiveHeap is no total, but what the last collection found.
	LiveHeap uint64
}

type taskTime struct {
	Steps        int
	Waited, Took time.Duration
}

func (t taskTime) plus(u taskTime) taskTime {
	return taskTime{t.Steps + u.Steps, t.Waited + u.Waited, t.Took + u.Took}
}

type traffic struct{ Packets, Bytes int }

// histogram counts waits by the power of two, in microseconds, that they are below.
type histogram struct {
	Count   int
	Total   time.Duration
	Buckets [32]int
}

func (h *histogram) add(wait time.Duration, times int) {
	wait = max(wait, 0)
	h.Count, h.Total = h.Count+times, h.Total+wait*time.Duration(times)
	h.Buckets[min(bits.Len64(uint64(wait.Microseconds())), len(h.Buckets)-1)] += times
}

// merge adds another's counts, or with a sign of -1 takes them away.
func (h *histogram) merge(other *histogram, sign int) {
	h.Count, h.Total = h.Count+sign*other.Count, h.Total+time.Duration(sign)*other.Total
	for i, count := range other.Buckets {
		h.Buckets[i] += sign * count
	}
}

// below returns a bound on a share of the waits, which is at most twice the least one.
func (h *histogram) below(share float64) time.Duration {
	left := int(math.Ceil(share * float64(h.Count)))
	for i, count := range h.Buckets {
		if left -= count; left <= 0 {
			return time.Microsecond << i
		}
	}
	return 0
}

// recorder is the process's [observe.Observer] during a stage.
type recorder struct {
	mu    sync.Mutex
	tasks map[taskID]taskTime
	waits map[string]*histogram
	sent  map[string]traffic
}

// taskID holds no pointer, which would keep a closed strand in memory.
type taskID struct {
	function uintptr
	strand   ids.Strand
}

func (r *recorder) Step(run func(), strand ids.Strand, waited, took time.Duration) {
	id := taskID{reflect.ValueOf(run).Pointer(), strand}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tasks[id] = r.tasks[id].plus(taskTime{1, waited, took})
	r.queue("loop").add(waited, 1)
}

func (r *recorder) Wait(queue string, waited time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queue(queue).add(waited, 1)
}

func (r *recorder) queue(name string) *histogram {
	h := r.waits[name]
	if h == nil {
		h = new(histogram)
		r.waits[name] = h
	}
	return h
}

func (r *recorder) Sent(purpose string, bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.sent[purpose]
	r.sent[purpose] = traffic{t.Packets + 1, t.Bytes + bytes}
}

// handOver leaves the recorder empty, for the calls that are still on their way.
func (r *recorder) handOver(a *account) {
	r.mu.Lock()
	tasks := r.tasks
	a.Waits, a.Sent = r.waits, r.sent
	r.tasks, r.waits, r.sent = map[taskID]taskTime{}, map[string]*histogram{}, map[string]traffic{}
	r.mu.Unlock()
	byFunction, busiest := map[uintptr]taskTime{}, uintptr(0)
	for id, t := range tasks {
		if byFunction[id.function] = byFunction[id.function].plus(t); t.Took > a.BusiestTook {
			busiest, a.BusiestTook = id.function, t.Took
		}
	}
	a.Tasks, a.Busiest = map[string]taskTime{}, shortName(runtime.FuncForPC(busiest).Name())
	for function, t := range byFunction {
		name := shortName(runtime.FuncForPC(function).Name())
		a.Tasks[name] = a.Tasks[name].plus(t)
	}
}

func newRecorder() *recorder {
	r := new(recorder)
	r.handOver(new(account))
	return r
}

func (p *Part) readTotals() totals {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/sched/latencies:seconds"},
	}
	metrics.Read(samples)
	t := totals{
		CPU: rig.UsageOf(os.Getpid()).CPU, AwaitedCore: rig.AwaitedCore(), Counts: map[string]float64{},
		Collections: samples[0].Value.Uint64(), Allocated: samples[1].Value.Uint64(), LiveHeap: samples[2].Value.Uint64(),
	}
	latencies := samples[3].Value.Float64Histogram()
	for i, count := range latencies.Counts {
		t.Runnable.add(time.Duration(max(latencies.Buckets[i], 0)*float64(time.Second)), int(count))
	}
	if counters := p.counters.Load(); counters != nil {
		rig.AddCounters(t.Counts, counters)
	}
	return t
}

func (t totals) since(before totals) totals {
	t.CPU, t.AwaitedCore = t.CPU-before.CPU, t.AwaitedCore-before.AwaitedCore
	t.Collections, t.Allocated = t.Collections-before.Collections, t.Allocated-before.Allocated
	t.Runnable.merge(&before.Runnable, -1)
	for name, count := range before.Counts {
		t.Counts[name] -= count
	}
	return t
}

func (p *Part) isProfiled() bool { return p.ID.Role != Device || p.ID.Index%profiledEvery == 0 }

// keepAccounts takes the stages one after another, since a process has only one profile.
func (p *Part) keepAccounts(ctx context.Context, stages <-chan Stage) {
	var locks []byte
	for s := range stages {
		load.SleepUntil(ctx, s.From)
		a := p.account(ctx, s)
		a.LocksBefore, locks = locks, a.Locks
		go func() { _ = Report(ctx, p, s.topic()+"/account", a) }() // this fails only if the run has
	}
}

func (p *Part) account(ctx context.Context, s Stage) account {
	a := account{Machine: p.Layout.Self}
	if p.isProfiled() {
		p.cutProfile(ctx, cut{next: s.Name, wanted: true})
		runtime.SetMutexProfileFraction(lockSample)
	}
	r, began, before := newRecorder(), time.Now(), p.readTotals()
	stop := observe.With(r)
	load.SleepUntil(ctx, s.To)
	stop()
	a.Seconds, a.Used = time.Since(began).Seconds(), p.readTotals().since(before)
	a.Cores, _ = rig.Cores() // where they are unknown, so are the shares of their time
	r.handOver(&a)
	if p.isProfiled() {
		runtime.SetMutexProfileFraction(0)
		a.Profile = p.cutProfile(ctx, cut{next: s.Name + "-rest"})
		var locks bytes.Buffer
		if err := pprof.Lookup("mutex").WriteTo(&locks, 0); err != nil {
			log.Print("profile the locks: ", err)
		}
		a.Locks = locks.Bytes()
	}
	return a
}

// collecting follows the garbage collector. The runtime counts a collection only once it is over, but it pauses at its start too.
type collecting struct {
	cycles, pauses uint64
	samples        []metrics.Sample
}

// lately reports whether a collection has been at work since the last call.
func (c *collecting) lately() bool {
	if c.samples == nil {
		c.samples = []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/sched/pauses/total/gc:seconds"}}
	}
	metrics.Read(c.samples)
	cycles, pauses := c.samples[0].Value.Uint64(), uint64(0)
	for _, count := range c.samples[1].Value.Float64Histogram().Counts {
		pauses += count
	}
	if cycles == c.cycles {
		return pauses != c.pauses
	}
	c.cycles, c.pauses = cycles, pauses
	return true
}
