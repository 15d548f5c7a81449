package mesh

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/task"
)

const (
	// hedge is how long one relay has before the next is tried too. A cold call on a mobile link takes less.
	hedge = 250 * time.Millisecond
	// attemptTimeout bounds a call through one relay, its dial included.
	attemptTimeout = 6 * time.Second
	// searchDepth is how many working relays must deny knowing a device before it counts as offline. Most devices
	// that can't be found are asleep, so for searchGap after that only the first relay is asked.
	searchDepth = 3
	searchGap   = 2 * time.Second
	// A device can be further down its list for reasons of its own, so every deepSearch-th search asks them all.
	deepSearch = 4
	// hold is how long messages wait for a peer with no session at all.
	hold = 2 * time.Second
	// These bound storage's searches for the devices that it serves.
	callsBackPerSecond, callsBackBurst = 50, 100
)

var (
	errNoRelay    = errors.New("no relay is known through which to call the device")
	errCallsSpent = errors.New("too many devices are being looked for; this one will call when it is back")
	errOffline    = errors.New("the device is not at its relays, so it is probably offline")
)

// calling is the state of a peer's search for a session of one class.
type calling struct {
	running   bool
	answered  chan struct{} // signalled when a session comes into use
	trying    []route
	failures  int
	notBefore time.Time
	searches  int
	searched  time.Time
	// spare is a first flight that a relay turned down. Making one costs more than all the rest of a failed call.
	spare *firstFlight
}

// reset forgets past failures.
func (c *calling) reset() {
	*c = calling{running: c.running, answered: c.answered, trying: c.trying}
}

func (c calling) isBusy() bool { return c.running || len(c.trying) > 0 }

// call looks for a session, unless that is under way. The caller holds the lock.
func (p *peer) call(c class) {
	state := &p.calls[c]
	if state.running || p.up.ctx.Err() != nil {
		return
	}
	state.running, state.answered = true, make(chan struct{}, 1)
	go func(answered chan struct{}, began, notBefore time.Time) {
		for again := true; again; {
			var problem error
			if p.pause(time.Until(notBefore), answered) {
				problem = p.round(c, answered)
			}
			again, notBefore = p.endRound(c, problem, began)
		}
	}(state.answered, time.Now(), state.notBefore)
}

// mayCall rations storage's searches for the devices that it serves. They call when they need something, and when a
// relay dies thousands of them can't be found for a while.
func (p *peer) mayCall(c class) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.served || (p.current[live] != nil && p.calls[c].failures == 0) || p.up.callsBack.Allow()
}

// pause waits for d, and reports whether a session is still to be found.
func (p *peer) pause(d time.Duration, answered chan struct{}) bool {
	if d <= 0 {
		return true
	}
	select {
	case <-time.After(d):
		return true
	case <-answered:
	case <-p.up.ctx.Done():
	}
	return false
}

func (p *peer) endRound(c class, problem error, began time.Time) (again bool, notBefore time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	state, now := &p.calls[c], time.Now()
	if problem != nil {
		limit := time.Second
		if state.failures > 60 {
			limit = 3 * time.Second
		}
		state.notBefore = now.Add(jitter(task.Backoff(state.failures+1, 100*time.Millisecond, limit)))
		state.failures++
	}
	if problem != nil && p.current[c] == nil {
		p.problem = problem
		p.giveUpOn(c, now.Sub(began))
	}
	p.used = now
	state.running = p.current[c] == nil && p.hasQueued(c) && p.up.ctx.Err() == nil
	return state.running, state.notBefore
}

// giveUpOn deals with messages for which no session was found. Those whose session may yet recover keep waiting.
func (p *peer) giveUpOn(c class, waited time.Duration) {
	switch {
	case slices.ContainsFunc(p.sessions, func(s *session) bool { return s.class == c }):
	case c == bulk && p.current[live] != nil:
		p.bulkOnLive = true
		task.Notify(p.current[live].wake)
	case waited > hold:
		for lane := range p.queues {
			if p.classOf(link.Lane(lane)) == c {
				p.up.metrics.dropped.Add(int64(p.queues[lane].clear()))
			}
		}
	}
}

// candidate is a route to try.
type candidate struct {
	route
	// troubled routes are tried but not waited for, and nor are those on which a session has stalled.
	troubled, stalled bool
}

// candidateAt is called with the peer and the uplink locked.
func (p *peer) candidateAt(a relay.Address) candidate {
	r := route{station: p.up.station(a)}
	stalled := slices.ContainsFunc(p.sessions, func(s *session) bool { return s.route == r && s.suspect })
	return candidate{r, r.station.isTroubled(), stalled}
}

// search is the plan for one round.
type search struct {
	routes []candidate // likeliest first
	// depth is how many denials end the search, and budget how many working relays may be tried without one.
	depth, budget int
}

func (s *search) hasMore() bool { return len(s.routes) > 0 && s.depth > 0 && s.budget > 0 }

func (s *search) needsNewConnection() bool { return s.hasMore() && s.routes[0].progress() == 0 }

func (s *search) take() candidate {
	next := s.routes[0]
	if s.routes = s.routes[1:]; !next.troubled {
		s.budget--
	}
	return next
}

// note takes the failure of a route.
func (s *search) note(err error) {
	if errors.Is(err, relay.ErrAbsent) {
		s.depth--
	}
	if isDenial(err) {
		s.budget++
	}
}

func (p *peer) plan(c class) search {
	relays, pools := p.up.directory.whereabouts(p.id)
	shortcuts := p.up.directory.shortcuts(p.id, p.up.hub.Load())
	p.mu.Lock()
	defer p.mu.Unlock()
	var routes []candidate
	if direct := p.directPath(); (c == bulk || c == steady) && direct != nil {
		routes = append(routes, candidate{route: route{direct: direct}})
		if p.current[c] != nil {
			return search{routes, 1, 1}
		}
	}
	p.up.mu.Lock()
	defer p.up.mu.Unlock()
	// A live session may date from before the peer was a hub. Copies that followed those would all meet at its home.
	spread := c == bulk && len(shortcuts) > 0 && p.up.station(shortcuts[0]).client != nil
	if s := p.current[live]; s != nil && c != live && c != mirror && !s.route.isDirect() && !spread {
		shortcuts = []relay.Address{s.route.station.address} // the peer was there a moment ago
	}
	shortcuts = p.up.usable(shortcuts)
	for _, a := range append(shortcuts, slices.DeleteFunc(relays, func(a relay.Address) bool { return slices.Contains(shortcuts, a) })...) {
		if next := p.candidateAt(a); p.current[c] == nil || !next.isLeaving() {
			routes = append(routes, next)
		}
	}
	// A mirror is best kept apart from what it mirrors, and storage has a standby.
	if s := p.current[live]; c == mirror && s != nil && s.storage && len(routes) > 1 && routes[0].route == s.route {
		routes[0], routes[1] = routes[1], routes[0]
	}
	depth := p.searchDepth(c, pools, len(relays))
	if len(shortcuts) > 0 { // other relays would be new connections, and no likelier to reach a peer that is slow
		return search{routes, depth + len(shortcuts), maxShortcuts}
	}
	return search{routes, depth, max(depth, searchDepth)}
}

func (p *peer) searchDepth(c class, pools, relays int) int {
	state := &p.calls[c]
	if time.Since(state.searched) < searchGap {
		return pools
	}
	state.searched = time.Now()
	if state.searches++; state.searches%deepSearch == 0 && errors.Is(p.problem, errOffline) {
		return relays
	}
	return searchDepth + pools - 1
}

// round tries routes in order, each as soon as the one before has failed or is slow, until a session is in use.
// Attempts are never cancelled, since the callee may already be answering on one.
func (p *peer) round(c class, answered chan struct{}) (problem error) {
	if !p.mayCall(c) {
		return errCallsSpent
	}
	plan := p.plan(c)
	results, pending := make(chan error, len(plan.routes)), 0
	problem = errNoRelay
	// A callee that is merely slow must not send its callers on to every relay, each a new connection.
	var last attempted
	for linger := false; ; {
		wait, more := 2*hedge, plan.hasMore()
		if more && !linger {
			next := plan.take()
			wait, last = hedge, attempted{next.route, next.progress()}
			if !p.startAttempt(c, next.route, results) {
				problem = errStalled
				continue
			}
			if pending++; next.troubled || next.stalled {
				continue
			}
		} else if pending == 0 {
			return problem
		}
		select {
		case err := <-results:
			if pending, linger = pending-1, false; err == nil {
				return nil
			}
			plan.note(err)
			problem = worse(problem, err)
		case <-p.up.overdue(wait):
			if !more {
				return worse(problem, errStalled)
			}
			linger = !linger && last.isAdvancing() && plan.needsNewConnection()
		case <-answered:
			return nil
		case <-p.up.ctx.Done():
			return errSuspended
		}
	}
}

// attempted is a route, and its progress when it was tried.
type attempted struct {
	route
	before uint64
}

// isAdvancing reports whether the relay has been heard since. Such a call gets longer before a new connection is made beside it.
func (a attempted) isAdvancing() bool { return a.progress() > a.before }

func (r route) progress() uint64 {
	if r.isDirect() {
		return 0
	}
	return r.station.progress()
}

// worse picks the more telling of two reasons: that a relay failed says more than that another lacks the device.
func worse(old, fresh error) error {
	if isDenial(fresh) {
		fresh = errOffline
	}
	if errors.Is(old, errNoRelay) || errors.Is(old, errOffline) {
		return fresh
	}
	return old
}

// startAttempt tries a route, unless an earlier attempt is still on it.
func (p *peer) startAttempt(c class, r route, result chan<- error) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	state := &p.calls[c]
	if slices.Contains(state.trying, r) {
		return false
	}
	state.trying = append(state.trying, r)
	go func() {
		err := p.attempt(c, r)
		if err != nil && !r.isDirect() {
			err = fmt.Errorf("relay %s: %w", r.station.address.HostPort, err)
		}
		p.mu.Lock()
		state.trying = slices.DeleteFunc(state.trying, func(other route) bool { return other == r })
		p.mu.Unlock()
		result <- err
	}()
	return true
}
