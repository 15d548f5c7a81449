package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/task"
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

// spurt brings a strand to leastMB, and makes at least freshMB of it new. In a kept network the new messages replace
// old ones, so that every run leaves the strand at the same size.
type spurt struct{ leastMB, freshMB int }

// deviceBytes is about what the devices' folders hold once all have caught up.
func (g growth) deviceBytes(plan crowd.Plan) int64 {
	megabytes := plan.Devices
	for index, spurt := range g {
		megabytes += max(spurt.leastMB, spurt.freshMB) * len(slices.Concat(plan.Strands[index].Members...))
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
	var mu sync.Mutex
	ends := map[int]strandline.Position{}
	err := crowd.Each(ctx, p.Seats, func(ctx context.Context, s *crowd.Seat) error {
		spurt, grows := g[s.Index]
		if !grows || s.Rank > 0 {
			return nil
		}
		end, err := spurt.write(ctx, p, s)
		task.Locked(&mu, func() { ends[s.Index] = end })
		return err
	})
	if err == nil {
		err = crowd.Report(ctx, p, grown, ends)
	}
	if err != nil {
		return time.Time{}, err
	}
	return g.follow(ctx, p, func(*crowd.Seat) bool { return true })
}

// grownTo returns the position at which each strand had grown.
func grownTo(ctx context.Context, p *crowd.Part) (map[int]strandline.Position, error) {
	reports, err := crowd.Gather[map[int]strandline.Position](ctx, &p.Crowd, grown, p.Layout.Parts(crowd.Storage))
	ends := map[int]strandline.Position{}
	for _, report := range reports {
		maps.Copy(ends, report)
	}
	return ends, err
}

// follow is the device parts' side. The seats that don't keep up are spared the audit.
func (g growth) follow(ctx context.Context, p *crowd.Part, keepsUp func(*crowd.Seat) bool) (time.Time, error) {
	if _, err := p.Meet(ctx, grown); err != nil {
		return time.Time{}, err
	}
	bounded, cancel := context.WithTimeout(ctx, growthPatience)
	defer cancel()
	err := crowd.Each(bounded, p.Seats, func(ctx context.Context, s *crowd.Seat) error {
		if _, grows := g[s.Index]; !grows {
			return nil
		}
		if s.Unaudited = !keepsUp(s); s.Unaudited {
			return nil
		}
		release, _ := s.Node.Hold()
		defer release()
		for {
			_, err := s.Strand().Query(ctx, lastMessage)
			if err == nil || !load.SleepUntil(ctx, time.Now().Add(time.Second)) {
				return err
			}
		}
	})
	if err != nil {
		return time.Time{}, fmt.Errorf("follow a growing strand: %w", err)
	}
	return p.Meet(ctx, inPlace)
}

// lastMessage waits for the replica, as any read does that asks for its position.
var lastMessage = strandline.SQL("SELECT coalesce(max(id), 0) FROM message WHERE strand_position() > 0")

// write returns the position at which it had done.
func (sp spurt) write(ctx context.Context, p *crowd.Part, s *crowd.Seat) (end strandline.Position, err error) {
	var had int64
	err = p.Step(ctx, "count messages", func(ctx context.Context) error {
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
		return 0, err
	}
	group, writing := errgroup.WithContext(ctx)
	group.SetLimit(batchesAtOnce)
	fresh, least := int64(sp.freshMB)*1e6, int64(sp.leastMB)*1e6
	for last := int64(0); last*load.MessageBytes < max(fresh, least) && writing.Err() == nil; last += load.MessagesPerBatch {
		if last < had && last*load.MessageBytes >= fresh {
			continue
		}
		group.Go(func() error {
			old := strandline.SQL("DELETE FROM message WHERE id > ? AND id <= ?", last, last+load.MessagesPerBatch)
			batch := append([]load.Statement{old}, load.Messages{Seed: p.Env.Seed, Strand: s.Index}.Batch(last)...)
			return p.Step(writing, "write messages", func(ctx context.Context) error { return s.DB().Batch(ctx, batch) })
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	err = p.Step(ctx, "count messages", func(ctx context.Context) error {
		result, err := s.Strand().Query(ctx, lastMessage)
		if err == nil {
			end = result.Position
		}
		return err
	})
	return end, err
}
