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

// Stage is a stretch of a script that is reported as soon as it is over. It may be announced afterwards, unless it is Accounted.
type Stage struct {
	Name string
	load.Window
	// Accounted has every part measure where its time and bytes go. Such stages must not overlap.
	Accounted bool
}

func (s Stage) topic() string {
	return fmt.Sprint("interim/", s.Name, "/", s.From.UnixNano(), "/", s.To.UnixNano())
}

func stageKey(number int) string { return fmt.Sprint("stage/", number) }

// Announce tells the parts of a stage. So what comes next can depend on how the earlier ones went.
func (c *Conductor) Announce(ctx context.Context, s Stage) error {
	c.stages++
	return Post(ctx, &c.Crowd, stageKey(c.stages), s)
}

// EndStages says that there are no more.
func (c *Conductor) EndStages(ctx context.Context) error { return c.Announce(ctx, Stage{}) }

// FollowStages calls begin with each stage as it is announced, until there are no more.
// It tells the conductor of each, once the last of its payments is answered or given up.
func (p *Part) FollowStages(ctx context.Context, begin func(Stage)) error {
	const mostAhead = 1000 // stages
	accounted := make(chan Stage, mostAhead)
	defer close(accounted)
	go p.keepAccounts(ctx, accounted)
	for number := 1; ; number++ {
		s, err := Await[Stage](ctx, &p.Crowd, stageKey(number))
		if err != nil || s.Name == "" {
			return err
		}
		if begin(s); s.Accounted {
			accounted <- s
		}
		go func() {
			// The second lets a late part begin all that it should have, and take a sample beyond the end.
			for load.SleepUntil(ctx, s.To.Add(time.Second)) && p.isPayingFrom(s.To) {
				load.SleepUntil(ctx, time.Now().Add(2*tick))
			}
			// These fail only if the run has.
			_ = Report(ctx, p, s.topic()+"/samples", p.samplesSince(s.From))
			_ = Report(ctx, p, s.topic(), p.recordsTouching(s.Window))
		}()
	}
}

// isPayingFrom reports whether a payment is under way that was to start by a moment.
func (p *Part) isPayingFrom(moment time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for start := range p.paying {
		if !start.After(moment) {
			return true
		}
	}
	return false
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
	if o.samples, err = gatherLiving[[]sample](ctx, c, s.topic()+"/samples"); err != nil {
		return o, err
	}
	if s.Accounted {
		if o.accounts, err = gatherLiving[account](ctx, c, s.topic()+"/account"); err != nil {
			return o, err
		}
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
