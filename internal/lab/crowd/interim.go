package crowd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

// Stage is a stretch of a script that is reported as soon as it is over, and has profiles of its own.
type Stage struct {
	Name string
	load.Window
}

func (s Stage) topic() string { return fmt.Sprint("interim/", s.From.UnixNano()) }

// Observe returns at once. It tells the conductor of each stage, once the last of its payments is answered or given up.
func (p *Part) Observe(ctx context.Context, stages []Stage) {
	const lastAnswer = load.Tries*load.TryPatience + time.Second
	for _, s := range stages {
		go func() {
			load.SleepUntil(ctx, s.From)
			p.beginStage(ctx, s.Name)
			load.SleepUntil(ctx, s.To.Add(lastAnswer))
			// These fail only if the run has.
			_ = Report(ctx, p, s.topic()+"/samples", p.samplesSince(s.From))
			_ = Report(ctx, p, s.topic(), p.recordsTouching(s.Window))
		}()
	}
}

func (p *Part) recordsTouching(w load.Window) map[int][]load.Record {
	p.mu.Lock()
	all := maps.Clone(p.records) // payers only append, and needn't wait for the rest
	p.mu.Unlock()
	touching := map[int][]load.Record{}
	for strand, records := range all {
		for _, r := range records {
			if r.End >= w.From.UnixNano() && r.Start <= w.To.UnixNano() {
				r.Payment, r.Shape = load.Payment{}, ""
				touching[strand] = append(touching[strand], r)
			}
		}
	}
	return touching
}

// Interim waits for every part's report of a stage. The outcome has only times, answers and costs, and is not audited.
func (c *Conductor) Interim(ctx context.Context, s Stage) (o Outcome, err error) {
	if o.samples, err = c.gatherSamples(ctx, s.topic()+"/samples"); err != nil {
		return o, err
	}
	if o.Records, err = c.gatherRecords(ctx, s.topic()); err != nil || c.Layout.Profiles == "" {
		return o, err
	}
	return o, c.saveWaits(s, o)
}

// saveWaits lists a stage's payments, so that one can see what the slowest have in common.
func (c *Conductor) saveWaits(s Stage, o Outcome) error {
	text := []byte("strand,founder,laptop,class,start_ms,wait_ms,repeats,code\n")
	for index, records := range o.Records {
		strand := c.Plan.Strands[index]
		for _, r := range records {
			start := time.Unix(0, r.Start).Sub(s.From)
			text = fmt.Appendf(text, "%d,%d,%t,%d,%d,%d,%d,%s\n",
				index, strand.Servers[0], strand.Laptop, r.Class, start.Milliseconds(), r.Wait().Milliseconds(), r.Repeats, r.Code)
		}
	}
	name := fmt.Sprintf("waits-%s-%s.csv", s.To.Format("150405"), s.Name)
	return errors.Join(os.MkdirAll(c.Layout.Profiles, 0o755), os.WriteFile(filepath.Join(c.Layout.Profiles, name), text, 0o644))
}
