package crowd

import (
	"context"
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

func interimTopic(w load.Window) string { return fmt.Sprint("interim/", w.From.UnixNano()) }

// ReportInterim tells the conductor of a window's payments, once the last of them is answered or given up.
func (p *Part) ReportInterim(ctx context.Context, w load.Window) {
	load.SleepUntil(ctx, w.To.Add(load.Patience+time.Second))
	touching := map[int][]load.Record{}
	p.mu.Lock()
	for strand, records := range p.records {
		for _, r := range records {
			if r.End >= w.From.UnixNano() && r.Start <= w.To.UnixNano() {
				touching[strand] = append(touching[strand], load.Record{Start: r.Start, End: r.End, Outcome: r.Outcome, Code: r.Code, Class: r.Class})
			}
		}
	}
	p.mu.Unlock()
	_ = Report(ctx, p, interimTopic(w), touching) // this fails only if the run has
}

// Interim waits for every device part's ReportInterim. The outcome has only times and answers, and is not audited.
func (c *Conductor) Interim(ctx context.Context, w load.Window) (o Outcome, err error) {
	o.Records, err = c.gatherRecords(ctx, interimTopic(w))
	return o, err
}
