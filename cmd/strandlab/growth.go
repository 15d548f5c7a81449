package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
)

const (
	batchesAtOnce  = 3
	growthPatience = 15 * time.Minute
)

// The stages of a growth end in these meetings.
const (
	grown   = "grown"
	inPlace = "in-place"
)

// growth fills some strands, by index, with incompressible messages, which leaves their sleeping devices far behind.
type growth map[int]spurt

// spurt adds moreMB to a strand, or whatever else brings it to leastMB.
type spurt struct{ leastMB, moreMB int }

// deviceBytes is about what the devices' folders hold once all have caught up.
func (g growth) deviceBytes(plan crowd.Plan) int64 {
	megabytes := plan.Devices
	for index, spurt := range g {
		megabytes += max(spurt.leastMB, spurt.moreMB) * len(slices.Concat(plan.Strands[index].Members...))
	}
	return int64(megabytes) * 1e6
}

// conduct returns the moment at which the strands have grown, and all who are online have followed.
func (g growth) conduct(ctx context.Context, c *crowd.Conductor) (time.Time, error) {
	log.Printf("growing %d strands", len(g))
	if _, err := c.Meet(ctx, grown); err != nil {
		return time.Time{}, err
	}
	log.Print("waiting for their online replicas")
	return c.Meet(ctx, inPlace)
}

// lead is the storage parts' side of conduct.
func (g growth) lead(ctx context.Context, p *crowd.Part) (time.Time, error) {
	err := crowd.Each(ctx, p.Seats, func(ctx context.Context, s *crowd.Seat) error {
		if spurt, grows := g[s.Index]; grows && s.Rank == 0 {
			return spurt.write(ctx, p, s)
		}
		return nil
	})
	if err != nil {
		return time.Time{}, err
	}
	return g.follow(ctx, p, func(*crowd.Seat) bool { return true })
}

// follow is the device parts' side. The seats that are online must be held awake. The others are spared the audit.
func (g growth) follow(ctx context.Context, p *crowd.Part, online func(*crowd.Seat) bool) (time.Time, error) {
	if _, err := p.Meet(ctx, grown); err != nil {
		return time.Time{}, err
	}
	bounded, cancel := context.WithTimeout(ctx, growthPatience)
	defer cancel()
	err := crowd.Each(bounded, p.Seats, func(ctx context.Context, s *crowd.Seat) error {
		if _, grows := g[s.Index]; !grows {
			return nil
		}
		for s.Unaudited = !online(s); !s.Unaudited; {
			_, err := s.Strand().Query(ctx, lastMessage)
			if err == nil || !load.SleepUntil(ctx, time.Now().Add(time.Second)) {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return time.Time{}, fmt.Errorf("follow a growing strand: %w", err)
	}
	return p.Meet(ctx, inPlace)
}

var lastMessage = strandline.SQL("SELECT coalesce(max(id), 0) FROM message")

func (sp spurt) write(ctx context.Context, p *crowd.Part, s *crowd.Seat) error {
	var had int64
	err := p.Step(ctx, "count messages", func(ctx context.Context) error {
		if _, err := s.Strand().Exec(ctx, load.MessageTable); err != nil {
			return err
		}
		rows, err := s.DB().Query(ctx, lastMessage)
		if err == nil {
			had, err = load.Scalar(rows)
		}
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(batchesAtOnce)
	wanted := max(int64(sp.leastMB)*1e6, had*load.MessageBytes+int64(sp.moreMB)*1e6)
	for last := had; last*load.MessageBytes < wanted && ctx.Err() == nil; last += load.MessagesPerBatch {
		group.Go(func() error {
			batch := load.Messages{Seed: p.Env.Seed, Strand: s.Index}.Batch(last)
			return p.Step(ctx, "write messages", func(ctx context.Context) error { return s.DB().Batch(ctx, batch) })
		})
	}
	return group.Wait()
}
