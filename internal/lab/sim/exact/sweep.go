package exact

import (
	"context"
	"io"
	"log"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/rig"
)

// Options configure a sweep over consecutive seeds.
type Options struct {
	Program     string
	First       uint64
	Seeds, Jobs int
	// Pulses plays pulses of load and loss on the real transport, in place of random faults.
	Pulses bool
	// Upgrades has the devices upgraded to the next level among the random faults.
	Upgrades bool
	// Pools has a pool choose the voters, and replace them among the random faults.
	Pools bool
	// Twice plays each seed again, and compares the traces.
	Twice bool
	// UntilFailure ends the sweep at the first seed that fails.
	UntilFailure bool
	Trace        io.Writer
}

// Summary is the verdict on a sweep.
type Summary struct {
	Seeds int `json:"seeds"`
	// Repeated counts the seeds whose second run had the same trace.
	Repeated int      `json:"repeated,omitempty"`
	Failed   []uint64 `json:"failed_seeds,omitempty"`
	// Broken counts the seeds that broke each promise.
	Broken map[check.Promise]int `json:"broken,omitempty"`
	Counts map[string]int        `json:"counts"`
	rig.Verdict
}

// Sweep plays seeds until they are done or ctx ends.
func Sweep(ctx context.Context, o Options) Summary {
	const progressEvery = 1000
	s := Summary{Broken: map[check.Promise]int{}, Counts: map[string]int{}}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	var jobs errgroup.Group
	jobs.SetLimit(o.Jobs)
	for i := 0; i < o.Seeds && ctx.Err() == nil; i++ {
		jobs.Go(func() error {
			r := o.Play(ctx, o.First+uint64(i), o.Trace)
			repeated := o.Twice && o.Play(ctx, r.Seed, nil).Hash == r.Hash
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() != nil {
				return nil //nolint:nilerr // an interrupted run says nothing
			}
			if s.add(r); repeated {
				s.Repeated++
			} else if o.Twice {
				s.Violate("seed %d did not repeat exactly", r.Seed)
			}
			if o.UntilFailure && len(s.Failed) > 0 {
				stop()
			}
			if s.Seeds%progressEvery == 0 {
				log.Printf("%d seeds played, %d failed", s.Seeds, len(s.Failed))
			}
			return nil
		})
	}
	_ = jobs.Wait() // no job fails
	slices.Sort(s.Failed)
	return s
}

func (s *Summary) add(r Result) {
	s.Seeds++
	for name, n := range r.Counts {
		s.Counts[name] += n
	}
	if len(r.Violations) == 0 {
		return
	}
	log.Printf("seed %d fails: %s: %.160q", r.Seed, r.Violations[0].Promise, r.Violations[0].Detail)
	s.Failed = append(s.Failed, r.Seed)
	broken := map[check.Promise]bool{}
	for _, v := range r.Violations {
		if !broken[v.Promise] {
			broken[v.Promise] = true
			s.Broken[v.Promise]++
			s.Violate("seed %d: %s", r.Seed, v)
		}
	}
}
