package crowd

import (
	"context"
	"fmt"
	"log"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// Every part posts a bulletin at each multiple of bulletinEvery, and the conductor logs what each role did in between.
// So a long run explains itself as it goes, even if it never ends.
const (
	bulletinEvery = 10 * time.Second
	bulletinWait  = 3 * time.Second
)

// bulletin is a part's totals since it started.
type bulletin struct {
	At time.Time
	rig.Usage
	Counts map[string]float64
	// Strain is since the bulletin before.
	Strain Strain
}

// tally counts a part's events by name.
type tally struct {
	mu     sync.Mutex
	counts map[string]float64
}

func (t *tally) add(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.counts == nil {
		t.counts = map[string]float64{}
	}
	t.counts[name]++
}

func (t *tally) copyTo(counts map[string]float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.Copy(counts, t.counts)
}

// everyBulletin calls do with each bulletin's topic, a delay after it is due.
func everyBulletin(ctx context.Context, delay time.Duration, do func(topic string)) {
	for {
		due := time.Now().Truncate(bulletinEvery).Add(bulletinEvery)
		if !load.SleepUntil(ctx, due.Add(delay)) {
			return
		}
		do(fmt.Sprint("bulletin/", due.Unix()))
	}
}

func (p *Part) postBulletins(ctx context.Context) {
	everyBulletin(ctx, 0, func(topic string) {
		b := bulletin{time.Now(), rig.UsageOf(os.Getpid()), map[string]float64{}, strainOver(p.samplesSince(time.Now().Add(-bulletinEvery)))}
		p.tally.copyTo(b.Counts)
		if metrics := p.watched.Load(); metrics != nil {
			rig.AddCounters(b.Counts, metrics)
		}
		_ = Report(ctx, p, topic, b) // this fails only if the run has
	})
}

func (c *Conductor) logBulletins(ctx context.Context) {
	last := map[PartID]bulletin{}
	everyBulletin(ctx, bulletinWait/2, func(topic string) {
		ctx, cancel := context.WithTimeout(ctx, bulletinWait)
		defer cancel()
		parts := c.Layout.Parts(roles...)
		news := make([]bulletin, len(parts))
		var reading sync.WaitGroup
		for i, id := range parts {
			reading.Go(func() { news[i], _ = Await[bulletin](ctx, &c.Crowd, topic+"/"+id.String()) }) // a part may be dead or starved
		}
		reading.Wait()
		for _, role := range roles {
			sum := digest{counts: map[string]float64{}}
			for i, id := range parts {
				if id.Role == role && sum.add(last[id], news[i]) {
					last[id] = news[i]
				}
			}
			log.Printf("  %s: %s", role, sum)
		}
	})
}

// digest is what the parts of a role did between two bulletins.
type digest struct {
	cores, busiest float64
	memory         int64
	silent         int
	strain         Strain
	counts         map[string]float64
}

// add takes in one part, and reports false if it was not heard from.
func (d *digest) add(before, now bulletin) bool {
	if now.At.IsZero() {
		d.silent++
		return false
	}
	elapsed := bulletinEvery
	if !before.At.IsZero() {
		elapsed = now.At.Sub(before.At)
	}
	cores := load.Ratio((now.CPU - before.CPU).Seconds(), elapsed.Seconds())
	d.cores, d.busiest, d.memory = d.cores+cores, max(d.busiest, cores), d.memory+now.Memory
	d.strain = d.strain.orWorse(now.Strain)
	for name, count := range now.Counts {
		d.counts[name] += count - before.Counts[name]
	}
	return true
}

func (d digest) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.1f cores (busiest %.1f), %d MB, %s", d.cores, d.busiest, d.memory/1e6, d.strain)
	if d.silent > 0 {
		fmt.Fprintf(&text, ", %d silent", d.silent)
	}
	return text.String() + rig.FormatCounts(d.counts)
}
