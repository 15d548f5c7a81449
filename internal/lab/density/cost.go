package density

import (
	"context"
	"log"
	"math"
	"os"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

const (
	// Servers are idle once they have used little more over idleSpan than they do at rest.
	idleSpan   = 2 * time.Second
	idleCPUMs  = 100
	idleDiskKB = 100
	// idlePatience ends the wait for servers that never are.
	idlePatience = time.Minute
)

// contender is three servers that hold all the ledgers.
type contender interface {
	books() load.Books
	read() reading
	// flush returns once the servers have begun all the work that they put off.
	flush(context.Context) error
	audit(context.Context) (rig.Verdict, error)
}

// reading is the servers' totals at one moment.
type reading struct {
	at               time.Time
	cpu              time.Duration
	written, relayed int64
	// others is the processor time of whatever makes and carries the load.
	others time.Duration
}

func readProcesses(pids []int) reading {
	r := reading{at: time.Now(), others: rig.UsageOf(os.Getpid()).CPU}
	for _, pid := range pids {
		usage := rig.UsageOf(pid)
		r.cpu += usage.CPU + usage.ChildrenCPU
		r.written += rig.WrittenBytes(pid)
	}
	return r
}

// usage is what the servers spent, in the units of the result.
type usage struct{ cpuMs, diskKB, relayKB float64 }

func (r reading) since(earlier reading) usage {
	return usage{(r.cpu - earlier.cpu).Seconds() * 1e3, float64(r.written-earlier.written) / 1e3, float64(r.relayed-earlier.relayed) / 1e3}
}

func (u usage) times(factor float64) usage {
	return usage{u.cpuMs * factor, u.diskKB * factor, u.relayKB * factor}
}

// beyond returns by how much u exceeds other, if at all.
func (u usage) beyond(other usage) usage {
	return usage{max(u.cpuMs-other.cpuMs, 0), max(u.diskKB-other.diskKB, 0), max(u.relayKB-other.relayKB, 0)}
}

// Cost is what the three servers together spent on each payment that was answered, from idle until idle again.
// After the last answer, only what they spent beyond their usage at rest counts.
type Cost struct {
	Rate  float64 `json:"rate"`
	CPUMs float64 `json:"cpu_ms"`
	// SettlingMs is the part of that which was spent after the last answer.
	SettlingMs float64 `json:"settling_ms"`
	// DiskKB is what their processes dirtied in the page cache, which can be far more than reaches the disk.
	// DeviceKB is what did reach it, from any process.
	DiskKB   float64 `json:"disk_kb"`
	DeviceKB float64 `json:"device_kb"`
	// RelayKB is what the relay sent, with IP headers.
	RelayKB float64 `json:"relay_kb"`
	// Settled is false if the servers were still not idle when the counting ended.
	Settled bool `json:"settled"`
	load.Beside
}

// bench measures one contender. Two benches that take the same steps offer the same payments.
type bench struct {
	contender
	*Scenario
	name    string
	env     rig.Env
	figures *Figures
	streams int
	// resting is what the servers spend in a second with no payments. Subscriptions make that far from nothing.
	resting usage
}

func (b *bench) offer(ctx context.Context, w load.Window, rate float64) {
	b.streams++
	b.books().OfferSkewed(ctx, b.env.Random(b.streams), w, rate, skew)
}

// warmUp pays once into each ledger, so that no cost includes what is done only once. Then it measures the servers at rest.
func (b *bench) warmUp(ctx context.Context) error {
	random, payments := b.env.Random(0), make([]load.Payment, len(b.books()))
	for i, book := range b.books() {
		payments[i] = book.Economy.Payments(random).Next()
	}
	err := rig.EachAtOnce(ctx, len(payments), b.atOnce(), func(ctx context.Context, i int) error {
		b.books()[i].Pay(ctx, payments[i], time.Now())
		return nil
	})
	if err != nil {
		return err
	}
	if _, err := b.settle(ctx); err != nil {
		return err
	}
	before := b.read()
	load.SleepUntil(ctx, before.at.Add(b.Settle))
	b.resting = b.read().since(before).times(1 / b.Settle.Seconds())
	b.figures.RestingCores = load.Ratio(b.resting.cpuMs, 1e3)
	log.Printf("%s at rest, each second: %+v", b.name, b.resting)
	return ctx.Err()
}

// settle waits for the work that was put off, and reports whether it came to an end.
func (b *bench) settle(ctx context.Context) (bool, error) {
	if err := b.flush(ctx); err != nil {
		return false, err
	}
	return b.awaitIdle(ctx), ctx.Err()
}

func (b *bench) awaitIdle(ctx context.Context) bool {
	for deadline := time.Now().Add(idlePatience); time.Now().Before(deadline); {
		before := b.read()
		load.SleepUntil(ctx, before.at.Add(idleSpan))
		extra := b.read().since(before).beyond(b.resting.times(idleSpan.Seconds()))
		if extra.cpuMs <= idleCPUMs && extra.diskKB <= idleDiskKB {
			return true
		} else if b.Quick {
			break
		}
	}
	log.Printf("%s is still not idle", b.name)
	return false
}

// measureCost begins and ends with idle servers.
func (b *bench) measureCost(ctx context.Context, rate float64) error {
	before, device, stopDisk := b.read(), rig.DeviceBytes(b.env.Dir), rig.WatchDisk(b.env.Dir)
	w := load.Window{To: time.Now()}.After(b.Duration)
	b.offer(ctx, w, rate)
	answered := b.read()
	worstSync, err := stopDisk()
	if err != nil {
		return err
	}
	c := Cost{Rate: rate}
	if c.Settled, err = b.settle(ctx); err != nil {
		return err
	}
	after := b.read()

	c.Summary, c.WorstSyncMs = load.Summarize(b.books().Records(), w), worstSync.Milliseconds()
	each := func(total float64) float64 { return load.Ratio(total, max(c.AnsweredShare*float64(c.Offered), 1)) }
	loaded, settling := answered.since(before), after.since(answered).beyond(b.resting.times(after.at.Sub(answered.at).Seconds()))
	c.CPUMs, c.SettlingMs = each(loaded.cpuMs+settling.cpuMs), each(settling.cpuMs)
	c.DiskKB, c.RelayKB = each(loaded.diskKB+settling.diskKB), each(loaded.relayKB+settling.relayKB)
	c.DeviceKB = each(float64(rig.DeviceBytes(b.env.Dir)-device) / 1e3)
	log.Printf("%s at %.0f a second: %.2f ms (%.2f of it afterwards), %.1f kB dirtied, %.1f kB to the device, %.1f kB relayed; goodput %.2f%%, p99 %.0f ms",
		b.name, rate, c.CPUMs, c.SettlingMs, c.DiskKB, c.DeviceKB, c.RelayKB, 100*c.GoodputShare, c.P99Ms)
	b.figures.Costs = append(b.figures.Costs, c)
	return nil
}

// Capacity is the outcome of one search.
type Capacity struct {
	PerS float64 `json:"per_s"`
	// The rest is of the last trial that failed, and shows what ran out: the servers' cores, the lab's and the relay's, or the disk.
	ServersCores float64 `json:"servers_cores"`
	OthersCores  float64 `json:"others_cores"`
	WorstSyncMs  int64   `json:"worst_sync_ms"`
}

func (b *bench) measureCapacity(ctx context.Context, guess float64) (err error) {
	if earlier := b.figures.Capacities; len(earlier) > 0 {
		guess = earlier[len(earlier)-1].PerS
	}
	var c Capacity
	c.PerS, err = load.FindCapacity(guess, func(rate float64) (bool, error) {
		b.awaitIdle(ctx)
		before, stopDisk := b.read(), rig.WatchDisk(b.env.Dir)
		w := load.Window{To: before.at.Add(time.Second)}.After(b.Trial)
		var offering sync.WaitGroup
		offering.Go(func() { b.offer(ctx, load.Window{From: time.Now(), To: w.To}, rate) })
		load.SleepUntil(ctx, w.To)
		after := b.read()
		offering.Wait()
		worstSync, err := stopDisk()
		if err != nil {
			return false, err
		}
		took, records := after.at.Sub(before.at), b.books().Records()
		trial := Capacity{math.Round(rate), load.Ratio(after.cpu-before.cpu, took), load.Ratio(after.others-before.others, took), worstSync.Milliseconds()}
		sustained := load.Sustains(records, w)
		log.Printf("%s: %+v, goodput %.2f%%, sustained: %v", b.name, trial, 100*load.Summarize(records, w).GoodputShare, sustained)
		if !sustained {
			c = trial
		}
		return sustained, ctx.Err()
	})
	if err != nil {
		return err
	}
	b.figures.Capacities = append(b.figures.Capacities, c)
	_, err = b.settle(ctx) // the other contender needs the same cores
	return err
}
