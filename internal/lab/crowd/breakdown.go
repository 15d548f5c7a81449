package crowd

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

// listed is how many packages, tasks and locks a breakdown names.
const listed = 6

// Breakdown says where a role's time and bytes went during a stage, and so what ran out.
type Breakdown struct {
	// OwnCores counts the cores on which the role may run. Time divides their time by activity, and the rest is "idle".
	OwnCores int                `json:"own_cores"`
	Time     map[string]float64 `json:"time"`
	// Packages divides the time in which it was busy, by the innermost package of the project's.
	Packages []Share `json:"packages"`
	// BusiestTask is the share of the time in which one task of one process was running. Tasks adds up each kind, for the mean process.
	BusiestTask Share       `json:"busiest_task,omitzero"`
	Tasks       []TaskShare `json:"tasks,omitempty"`
	// Locks gives the mean number of goroutines that waited in a process, by the function that held them up.
	Locks       []Share          `json:"locks"`
	Queues      map[string]Queue `json:"queues"`
	Collections Collections      `json:"collections"`
	// Sent is by purpose, and Counts has the nodes' and relays' own counters. Both are for the whole role, a second.
	Sent   map[string]Flow    `json:"sent"`
	Counts map[string]float64 `json:"counts_per_s,omitempty"`
	// Spread lists each relay or process of servers.
	Spread []Load `json:"spread,omitempty"`
}

// Share is a name and its figure.
type Share struct {
	Name  string  `json:"name"`
	Share float64 `json:"share"`
}

// TaskShare adds how often the tasks ran, and how long they waited for their turns.
type TaskShare struct {
	Share
	StepsPerS float64 `json:"steps_per_s"`
	WaitMs    float64 `json:"wait_ms"`
}

// Queue sums up the waits in one queue, for the mean process.
type Queue struct {
	// Waiting is the mean number that were in it.
	Waiting float64 `json:"waiting,omitempty"`
	PerS    float64 `json:"per_s,omitempty"`
	MeanMs  float64 `json:"mean_ms,omitempty"`
	// P99Ms is rounded up to a power of two of microseconds.
	P99Ms float64 `json:"p99_ms,omitempty"`
}

// Collections is the garbage collector's work, for the mean process.
type Collections struct {
	Count float64 `json:"count"`
	// Underway is the share of the time in which one was.
	Underway      float64 `json:"underway"`
	AllocatedMBps float64 `json:"allocated_mb_s"`
	LiveMB        float64 `json:"live_mb"`
}

// Flow is a second's traffic.
type Flow struct {
	Packets float64 `json:"packets_per_s"`
	KB      float64 `json:"kb_per_s"`
}

// Load is what one process took.
type Load struct {
	Cores       float64 `json:"cores"`
	MemoryMB    int64   `json:"memory_mb"`
	LiveMB      uint64  `json:"live_mb"`
	BusiestTask float64 `json:"busiest_task,omitempty"`
	Stolen      float64 `json:"stolen"`
}

// Breakdowns returns one for each role, if the stage had accounts.
func (o Outcome) Breakdowns(w load.Window) map[Role]Breakdown {
	byRole := map[Role][]PartID{}
	for _, id := range slices.SortedFunc(maps.Keys(o.accounts), func(a, b PartID) int { return a.Index - b.Index }) {
		byRole[id.Role] = append(byRole[id.Role], id)
	}
	breakdowns := map[Role]Breakdown{}
	for role, parts := range byRole {
		var b Breakdown
		var accounts []account
		for _, id := range parts {
			a, samples := o.accounts[id], during(o.samples[id], w)
			accounts = append(accounts, a)
			for _, s := range samples[1:] {
				b.Collections.Underway += s.Collecting.Seconds() / w.Seconds() / float64(len(parts))
			}
			if role != Device {
				b.Spread = append(b.Spread, Load{
					load.Ratio(a.Used.CPU.Seconds(), a.Seconds), samples[len(samples)-1].Memory / 1e6, a.Used.LiveHeap / 1e6,
					load.Ratio(a.BusiestTook.Seconds(), a.Seconds), strainOver(samples).MachineStolen,
				})
			}
		}
		b.Collections.Underway = round(b.Collections.Underway)
		b.addTime(accounts)
		b.addLocks(accounts)
		b.addTasks(accounts)
		b.addQueues(accounts)
		b.addCounts(accounts)
		breakdowns[role] = b
	}
	return breakdowns
}

func round(figure float64) float64 { return load.Ratio(figure, 1) }

func milliseconds(d time.Duration) float64 { return load.Ratio(d, time.Millisecond) }

func processSeconds(accounts []account) (seconds float64) {
	for _, a := range accounts {
		seconds += a.Seconds
	}
	return seconds
}

// largest lists the largest figures, as shares of a whole.
func largest(figures map[string]float64, whole float64) (shares []Share) {
	for name, figure := range figures {
		if share := load.Ratio(figure, whole); share > 0 {
			shares = append(shares, Share{name, share})
		}
	}
	slices.SortFunc(shares, func(a, b Share) int { return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.Name, b.Name)) })
	return shares[:min(len(shares), listed)]
}

// addTime takes the total from the kernel, and only its division from the profiles.
func (b *Breakdown) addTime(accounts []account) {
	own, activities, packages := map[string]bool{}, map[string]float64{}, map[string]float64{}
	var cores, profiled float64
	for _, a := range accounts {
		for _, core := range a.Cores {
			own[fmt.Sprint(a.Machine, "/", core)] = true
		}
		cores += a.Used.CPU.Seconds() / a.Seconds
		eachStack(a.Profile, func(s stack, seconds float64) {
			activity := s.activity()
			if activities[activity], profiled = activities[activity]+seconds, profiled+seconds; activity == computing {
				packages[packageOf(s.owner())] += seconds
			}
		})
	}
	busy := load.Ratio(cores, float64(len(own)))
	b.OwnCores, b.Time, b.Packages = len(own), map[string]float64{"idle": round(max(1-busy, 0))}, largest(packages, profiled)
	for _, activity := range []string{computing, sending, onDisk, collectingHeap, scheduling} {
		b.Time[activity] = load.Ratio(busy*activities[activity], profiled)
	}
}

func (b *Breakdown) addLocks(accounts []account) {
	waits, seconds, total := map[string]float64{}, 0.0, 0.0
	for _, a := range accounts {
		if len(a.Locks) > 0 {
			seconds += a.Seconds
		}
		eachStack(a.Locks, func(s stack, waited float64) { waits[s.owner()], total = waits[s.owner()]+waited, total+waited })
		eachStack(a.LocksBefore, func(s stack, waited float64) { waits[s.owner()], total = waits[s.owner()]-waited, total-waited })
	}
	b.Locks, b.Queues = largest(waits, seconds), map[string]Queue{"locks": {Waiting: load.Ratio(total, seconds)}}
}

func (b *Breakdown) addTasks(accounts []account) {
	tasks, took, seconds := map[string]taskTime{}, map[string]float64{}, processSeconds(accounts)
	for _, a := range accounts {
		if share := load.Ratio(a.BusiestTook.Seconds(), a.Seconds); share > b.BusiestTask.Share {
			b.BusiestTask = Share{a.Busiest, share}
		}
		for name, t := range a.Tasks {
			tasks[name], took[name] = tasks[name].plus(t), took[name]+t.Took.Seconds()
		}
	}
	for _, share := range largest(took, seconds) {
		t := tasks[share.Name]
		b.Tasks = append(b.Tasks, TaskShare{share, load.Ratio(float64(t.Steps), seconds), milliseconds(t.Waited / time.Duration(t.Steps))})
	}
}

func (b *Breakdown) addQueues(accounts []account) {
	waits, seconds := map[string]*histogram{}, processSeconds(accounts)
	var runnable histogram
	var awaitedCore time.Duration
	for _, a := range accounts {
		runnable.merge(&a.Used.Runnable, 1)
		awaitedCore += a.Used.AwaitedCore
		for name, h := range a.Waits {
			waits[name] = cmp.Or(waits[name], new(histogram))
			waits[name].merge(h, 1)
		}
	}
	mean := func(h *histogram) float64 { return milliseconds(h.Total / time.Duration(max(h.Count, 1))) }
	for name, h := range waits {
		b.Queues[name] = Queue{load.Ratio(h.Total.Seconds(), seconds), load.Ratio(float64(h.Count), seconds), mean(h), milliseconds(h.below(0.99))}
	}
	b.Queues["core"] = Queue{Waiting: load.Ratio(awaitedCore.Seconds(), seconds)}
	b.Queues["thread"] = Queue{MeanMs: mean(&runnable), P99Ms: milliseconds(runnable.below(0.99))}
}

func (b *Breakdown) addCounts(accounts []account) {
	b.Sent, b.Counts = map[string]Flow{}, map[string]float64{}
	c, parts := &b.Collections, float64(len(accounts))
	for _, a := range accounts {
		c.Count, c.LiveMB = round(c.Count+float64(a.Used.Collections)/parts), round(c.LiveMB+float64(a.Used.LiveHeap)/1e6/parts)
		c.AllocatedMBps = round(c.AllocatedMBps + float64(a.Used.Allocated)/1e6/a.Seconds/parts)
		for purpose, t := range a.Sent {
			sum := b.Sent[purpose]
			b.Sent[purpose] = Flow{round(sum.Packets + float64(t.Packets)/a.Seconds), round(sum.KB + float64(t.Bytes)/1e3/a.Seconds)}
		}
		for name, count := range a.Used.Counts {
			if count > 0 {
				b.Counts[name] = round(b.Counts[name] + count/a.Seconds)
			}
		}
	}
}

func (b Breakdown) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "of %d cores", b.OwnCores)
	for _, activity := range slices.Sorted(maps.Keys(b.Time)) {
		fmt.Fprintf(&text, " %s %.0f%%", activity, 100*b.Time[activity])
	}
	fmt.Fprintf(&text, "; packages %v; busiest task %v; locks %v; waiting for", b.Packages, b.BusiestTask, b.Locks[:min(len(b.Locks), 2)])
	for _, name := range slices.Sorted(maps.Keys(b.Queues)) {
		if q := b.Queues[name]; q.Waiting > 0 {
			fmt.Fprintf(&text, " %s %.2f", name, q.Waiting)
		}
	}
	return text.String()
}
