// Package relaylist judges changes of a strand's relays.
//
// A list that leads nowhere can't be mended by a commit, since the members no longer find each other. Nor can a member
// hear of a better list if its own has no address that it can use. So an address that serves some kind of member is
// given up only for one that does too.
package relaylist

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/strandline/strandline/internal/network/link"
)

// kinds names the members that depend on each way.
var kinds = [...]string{link.AnyWay: "its members", link.OnlyTCP: "members whose network blocks UDP", link.OnlyWeb: "browsers"}

func waysFor(browsers bool) []link.Way {
	if browsers {
		return []link.Way{link.AnyWay, link.OnlyTCP, link.OnlyWeb}
	}
	return []link.Way{link.AnyWay, link.OnlyTCP}
}

// Check is [link.Network.CheckRelay].
type Check func(ctx context.Context, address string, way link.Way) error

// Survey tries each address once in each way, however many strands ask. It is safe for concurrent use.
type Survey struct {
	check   func(probe) error
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	results map[probe]*result
}

type probe struct {
	address string
	way     link.Way
}

// result has its error once done is closed.
type result struct {
	done chan struct{}
	err  error
}

// NewSurvey returns one that must be closed. Once ctx has ended, what it says is worthless.
func NewSurvey(ctx context.Context, check Check) *Survey {
	ctx, stop := context.WithCancel(ctx)
	return &Survey{check: func(p probe) error { return check(ctx, p.address, p.way) }, stop: stop, results: map[probe]*result{}}
}

// Close ends the tries that nobody has waited for.
func (s *Survey) Close() {
	s.stop()
	s.running.Wait()
}

// Loss fails if a dropped address serves a kind of member that none of the kept ones does.
func (s *Survey) Loss(dropped, kept []string, browsers bool) error {
	ways := waysFor(browsers)
	for _, way := range ways { // together, since each may wait for a dead relay
		s.start(dropped, way)
		s.start(kept, way)
	}
	for _, way := range ways {
		if problem := s.any(kept, way); problem != nil && s.any(dropped, way) == nil {
			return fmt.Errorf("the strand would give up a relay that works for %s, and have none that does: %w", kinds[way], problem)
		}
	}
	return nil
}

// any fails unless one of some addresses works.
func (s *Survey) any(addresses []string, way link.Way) (problems error) {
	if len(addresses) == 0 {
		return errors.New("there is no relay")
	}
	answers := s.start(addresses, way)
	for range addresses {
		err := <-answers
		if err == nil {
			return nil
		}
		problems = errors.Join(problems, err)
	}
	return problems
}

func (s *Survey) start(addresses []string, way link.Way) <-chan error {
	s.mu.Lock()
	defer s.mu.Unlock()
	answers := make(chan error, len(addresses))
	for _, address := range addresses {
		p := probe{address, way}
		r := s.results[p]
		if r == nil {
			r = &result{done: make(chan struct{})}
			s.results[p] = r
			s.running.Go(func() {
				defer close(r.done)
				r.err = s.check(p)
			})
		}
		s.running.Go(func() {
			<-r.done
			answers <- r.err
		})
	}
	return answers
}
