package crowd

import (
	"context"
	"log"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// levelPatience is how long a part goes on with reads that have already counted as violations.
const levelPatience = 4 * time.Minute

// Levelling is how the crowd was served that woke at once to bring every replica up to date.
type Levelling struct {
	Reads int `json:"reads"`
	// Seconds is the time of the slowest process. Half of those with devices had done after HalfS, and 90% after NinetyS.
	Seconds float64 `json:"seconds"`
	HalfS   float64 `json:"half_s"`
	NinetyS float64 `json:"ninety_s"`
	// FailedTries counts every error, and FailedReads the reads that failed all their tries. Each of those is a violation.
	FailedTries int `json:"failed_tries"`
	FailedReads int `json:"failed_reads"`
}

type levelled struct {
	Levelling
	Verdict rig.Verdict
}

// level has every seat make a fresh read, as fast as they are answered. A read that fails all its tries fails the run,
// but only at its end, so that the later stages still give their figures.
// The servers go first, since after a restart their strands have no leaders.
func (p *Part) level(ctx context.Context) error {
	if _, err := p.Meet(ctx, "seated"); err != nil {
		return err
	}
	seats := byNode(p.Seats)
	if p.ID.Role == Device {
		seats = slices.DeleteFunc(seats, func(s *Seat) bool { return p.Plan.Strands[s.Index].Grows || s.Node.Kind == Light })
		if _, err := Await[bool](ctx, &p.Crowd, "led"); err != nil {
			return err
		}
	}
	began, result := time.Now(), levelled{Levelling: Levelling{Reads: len(seats)}}
	err := Each(ctx, seats, func(ctx context.Context, s *Seat) error {
		release, _ := s.Node.Hold()
		defer release()
		failedTries := 0
		read := func() error {
			return p.Step(ctx, "read "+strandName(s.Index), func(ctx context.Context) error {
				_, err := s.Strand().Query(ctx, strandline.SQL("SELECT 1"))
				if err != nil {
					failedTries++
				}
				return err
			})
		}
		violation := read()
		err := violation
		for err != nil && ctx.Err() == nil && time.Since(began) < levelPatience {
			err = read()
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if result.FailedTries += failedTries; violation != nil {
			result.Verdict.Violate("%s %d: %v", p.ID.Role, s.Node.Number, violation)
		}
		return err
	})
	if err != nil {
		return err
	}
	result.Seconds = time.Since(began).Seconds()
	return Report(ctx, p, "level", result)
}

func (c *Conductor) awaitLevel(ctx context.Context) error {
	if _, err := c.Meet(ctx, "seated"); err != nil {
		return err
	}
	if err := c.countRun(); err != nil {
		return err
	}
	log.Print("bringing every replica up to date")
	if _, err := Gather[levelled](ctx, &c.Crowd, "level", c.Layout.Parts(Storage)); err != nil {
		return err
	}
	if err := Post(ctx, &c.Crowd, "led", true); err != nil {
		return err
	}
	reports, err := Gather[levelled](ctx, &c.Crowd, "level", c.Layout.Parts(Storage, Device))
	if err != nil {
		return err
	}
	l := &c.Levelling
	for _, r := range reports {
		l.Reads, l.FailedTries, l.Seconds = l.Reads+r.Reads, l.FailedTries+r.FailedTries, max(l.Seconds, load.Ratio(r.Seconds, 1))
		c.verdict.Add(r.Verdict)
	}
	var times load.Durations
	for _, r := range reports[len(c.Layout.Parts(Storage)):] {
		times = append(times, time.Duration(r.Seconds*float64(time.Second)))
	}
	l.HalfS, l.NinetyS = load.Ratio(times.Ms(0.5), 1000), load.Ratio(times.Ms(0.9), 1000)
	l.FailedReads = c.verdict.Violations
	log.Printf("every replica is level: %+v", *l)
	return nil
}
