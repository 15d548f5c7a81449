package mesh

import (
	"math/rand/v2"
	"time"

	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/task"
)

const (
	// homePatience is how long a reservation may be on its way before the next relay is asked too.
	homePatience = time.Second
	// calmSpread spreads the moves of devices that already have a home, as when a relay is added.
	calmSpread = 10 * time.Second
	// overlap is how long a reservation outlasts the need for it, for callers whose list of relays is behind.
	overlap = 10 * time.Second
	// spareConnection is how long a connection is kept with no reservation and no use.
	spareConnection = 20 * time.Second
	// maxHomeBackoff keeps a relay that is gone for good from costing a phone more than 1 MB a day.
	maxHomeBackoff = 10 * time.Minute
)

// homing is the part of a station's state that concerns its reservation.
type homing struct {
	wanted   bool // some pool would like a reservation here
	homeless bool // and that pool has none anywhere
	wantedAt time.Time

	asked bool      // the relay was last asked to reserve
	since time.Time // when the attempt in progress began

	calmUntil    time.Time
	refusal      error
	refusedUntil time.Time
	clashes      int
}

// settle brings every station one step closer to what the circles need.
func (up *uplink) settle(next *earliest) {
	needs, due := up.directory.needs(up.decideHub(next.now)), up.publisher.Due(next.now)
	up.mu.Lock()
	defer up.mu.Unlock()
	for _, st := range up.stations {
		st.watch(next)
		st.home.wanted, st.home.homeless = false, false
	}
	for _, n := range needs {
		up.chooseHomes(n, next)
	}
	for _, a := range due {
		up.station(a).fileWhenDue(next, len(due))
	}
	for a, st := range up.stations {
		st.pursue(next)
		if !st.home.wanted && st.client == nil && st.dialing == nil && next.now.Sub(st.used) > 2*maxHomeBackoff {
			delete(up.stations, a)
		}
	}
}

// chooseHomes wants each relay in turn until enough of them are likely to work. Those passed over stay wanted,
// so a device returns by itself to where its fellow members look first.
func (up *uplink) chooseHomes(n need, next *earliest) {
	held, findable := 0, false
	for place, a := range n.homes {
		if st := up.stations[a]; st != nil && st.isHome() {
			held, findable = held+1, findable || place < searchDepth
		}
	}
	missing := n.count
	for _, a := range n.homes {
		if missing == 0 {
			return
		}
		st := up.station(a)
		h := &st.home
		if held < n.count || !findable {
			h.calmUntil = time.Time{}
		} else if !h.asked && next.now.Sub(h.wantedAt) > overlap {
			h.calmUntil = next.now.Add(rand.N(calmSpread))
		}
		h.wanted, h.wantedAt = true, next.now
		h.homeless = h.homeless || held == 0
		if st.isHome() || st.isPromising(next) {
			missing--
		}
	}
}

func (st *station) isHome() bool { return st.standing.Reserved && st.home.asked && !st.isTroubled() }

func (st *station) isPromising(next *earliest) bool {
	h := &st.home
	return !st.isTroubled() && h.refusal == nil && next.reached(h.calmUntil) &&
		(h.since.IsZero() || !next.reached(h.since.Add(homePatience+st.up.allowance())))
}

// pursue takes or gives up the reservation, and closes a connection that is no longer of use.
func (st *station) pursue(next *earliest) {
	h := &st.home
	leaving := st.leaving.Load()
	switch {
	case h.asked && ((leaving && !h.homeless) || (!h.wanted && next.reached(h.wantedAt.Add(overlap)))):
		st.ask(false)
	case h.asked:
	case h.wanted && !leaving && next.reached(st.mayAskAt()):
		if h.since.IsZero() {
			h.since = next.now
			next.reached(h.since.Add(homePatience))
		}
		if st.client != nil {
			st.ask(true)
		} else {
			st.dial(true)
		}
	case st.client != nil && st.users == 0 && next.now.Sub(st.used) > spareConnection:
		st.hangUp(0)
	}
}

func (st *station) ask(reserve bool) {
	st.home.asked = reserve
	request := st.client.Ask(reserve)
	if st.awaited <= st.standing.Answered {
		st.await(request, time.Now(), idleProbe)
	}
}

// mayAskAt is when a reservation may next be tried. A device with no home tries far more often than one that would
// merely like a better one.
func (st *station) mayAskAt() time.Time {
	at := st.home.calmUntil
	if st.home.refusedUntil.After(at) {
		at = st.home.refusedUntil
	}
	if st.failure == nil || st.failedAt.IsZero() {
		return at
	}
	// Waiting as long as the outage has lasted doubles the wait each time.
	outage := st.failedAt.Sub(st.failingSince)
	wait := min(max(outage, 5*time.Second), maxHomeBackoff)
	if st.isLikelyDown() {
		wait = max(wait, 2*loneGap) // the stretch may halve it
	} else if st.home.homeless {
		wait = max(min(outage, 2*time.Second), 100*time.Millisecond, min(outage/60, 30*time.Second))
	}
	if retry := st.failedAt.Add(time.Duration(float64(wait) * st.stretch)); retry.After(at) {
		return retry
	}
	return at
}

func (st *station) refused(why error, until time.Time) {
	h := &st.home
	h.asked, h.since, h.refusal, h.refusedUntil = false, time.Time{}, why, until
}

// clash leaves the relay to another copy of this device, for longer each time, so that the two don't take turns.
func (st *station) clash() {
	st.up.log.Warn("another running copy of this device, with the same key, is using a relay", "relay", st.address.HostPort)
	st.refused(relay.ErrReplaced, time.Now().Add(jitter(task.Backoff(st.home.clashes+1, 30*time.Second, maxHomeBackoff))))
	st.home.clashes++
}
