package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/task"
)

// probe says how long a relay may take to answer a ping, beyond a few round trips.
type probe struct {
	// silent is when other relays are used in its place. Its connection stays, in case it was only slow.
	silent time.Duration
	// dead is when the connection is given up if not one packet has come.
	dead time.Duration
}

var (
	// idleProbe allows for a radio waking up.
	idleProbe = probe{2500 * time.Millisecond, 6 * time.Second}
	// stallProbe follows a session's silence.
	stallProbe = probe{700 * time.Millisecond, 3 * time.Second}
	// changeProbe follows sleep or a change of address, after which a connection is likelier dead than slow.
	changeProbe = probe{400 * time.Millisecond, 600 * time.Millisecond}
)

const (
	// stalledRelay is when any relay that has not answered is given up.
	stalledRelay = 12 * time.Second
	// hangUpAllowances is how many more times the allowance is waited before a connection is given up.
	hangUpAllowances = 4
	// A relay that has failed is dialled for a call's sake no sooner than half its outage, within these limits.
	minRedialGap, maxRedialGap = 500 * time.Millisecond, 5 * time.Second
	// maxRedials bounds dials in progress to relays that have failed. When every relay fails, the device's own link is likely congested.
	maxRedials = 2
	// A crowded relay is dialled again at these intervals, for so long.
	firstRequeue, lastRequeue, maxQueueing = 600 * time.Millisecond, 750 * time.Millisecond, 15 * time.Second
	// crowdMemory covers the longest of those, and the first call after it.
	crowdMemory = 3 * time.Second
	// loneGap is the least wait before dialling a relay that is likely down. Each dial is 15 KB, from all of its devices.
	loneGap = 20 * time.Second
)

var (
	errSilent   = errors.New("the relay stopped answering")
	errFull     = errors.New("the relay is full")
	errDraining = errors.New("the relay is shutting down")
)

// station is this device's dealings with one relay. The uplink's lock guards it.
type station struct {
	up      *uplink
	address relay.Address

	client   *relay.Client
	dialing  chan struct{} // closed when the dial in progress ends
	standing relay.Standing
	users    int // sessions and requests on the connection
	used     time.Time

	// failure is why the last connection or dial failed. It is cleared when the relay answers.
	failure      error
	failingSince time.Time
	failedAt     time.Time
	// lone says that it failed by silence while another relay answered, so it is likely down, and not this device's link.
	lone    bool
	stretch float64 // the random factor on this failure's backoff

	// The ping that is waiting for its answer, if awaited is beyond standing.Answered.
	awaited                         uint64
	pingedAt                        time.Time
	received                        uint64
	probe                           probe
	silent                          bool
	answeredAt, crowdedAt, silentAt time.Time

	leaveAt time.Time
	leaving atomic.Bool

	home   homing
	filing filing
	echo   echoing
}

// station returns the station for an unweighted address. The caller holds the uplink's lock.
func (up *uplink) station(a relay.Address) *station {
	st := up.stations[a]
	if st == nil {
		st = &station{up: up, address: a, used: time.Now()}
		up.stations[a] = st
	}
	return st
}

// isTroubled reports whether calls shouldn't wait on this relay alone.
func (st *station) isTroubled() bool {
	return st.failure != nil || st.silent || st.leaving.Load() || errors.Is(st.home.refusal, errNotForwarding)
}

// isLikelyDown holds only while some other relay works, since without one there is nothing to lose by dialling.
func (st *station) isLikelyDown() bool { return st.lone && st.othersAnswered(time.Time{}) }

// othersAnswered reports whether another relay is in working order, and has answered since the given time.
func (st *station) othersAnswered(since time.Time) bool {
	for _, other := range st.up.stations {
		if other != st && other.client != nil && !other.isTroubled() && other.answeredAt.After(since) {
			return true
		}
	}
	return false
}

// acquire returns a connection, dialling if need be. Unless it fails, the caller must release the station.
func (st *station) acquire(ctx context.Context) (*relay.Client, error) {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	st.used = time.Now()
	gap := min(max(st.failedAt.Sub(st.failingSince)/2, minRedialGap), maxRedialGap)
	if st.isLikelyDown() {
		gap = loneGap
	}
	if st.client == nil && time.Since(st.failedAt) > gap {
		st.dial(false)
	}
	if dialing := st.dialing; dialing != nil {
		st.up.mu.Unlock()
		select {
		case <-dialing:
		case <-ctx.Done():
		}
		st.up.mu.Lock()
	}
	if st.client == nil {
		if st.failure != nil {
			return nil, st.failure
		}
		return nil, errSilent
	}
	st.users++
	return st.client, nil
}

func (st *station) retain() {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	st.users++
}

func (st *station) release() {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	st.users--
	st.used = time.Now()
}

// dial starts a connection if it may, and looks after it until it ends.
func (st *station) dial(reserve bool) {
	up := st.up
	if st.dialing != nil || (st.failure != nil && up.redials() >= maxRedials) {
		return
	}
	st.dialing = make(chan struct{})
	up.metrics.relayDials.Add(1)
	go func() {
		client, err := st.queueUp(reserve)
		if st.connected(client, err, reserve) {
			st.disconnected(client, client.Serve(stationEvents{st, client}))
		}
	}()
}

// queueUp dials, and again for as long as the relay is letting in a crowd. Its neighbours are likely as crowded.
func (st *station) queueUp(reserve bool) (*relay.Client, error) {
	up := st.up
	for try, began := 1, time.Now(); ; try++ {
		dialled := time.Now()
		client, err := relay.Dial(up.ctx, up.endpoint, st.address, relay.Visit{Instance: up.instance, Reserve: reserve, Pressing: up.isPressed()})
		if err == nil && client.OverUDP() {
			up.noteAnswer(time.Since(dialled))
		}
		if !errors.Is(err, relay.ErrCrowded) || time.Since(began) > maxQueueing {
			return client, err
		}
		up.slowness.raise(crowdAllowance)
		up.mu.Lock()
		st.crowdedAt = time.Now()
		up.mu.Unlock()
		if !task.Sleep(up.ctx, jitter(task.Backoff(try, firstRequeue, lastRequeue))) {
			return nil, err
		}
	}
}

func (up *uplink) redials() (n int) {
	for _, st := range up.stations {
		if st.dialing != nil && st.failure != nil {
			n++
		}
	}
	return n
}

func (st *station) connected(client *relay.Client, err error, reserve bool) bool {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	defer st.up.kick()
	close(st.dialing)
	st.dialing = nil
	if err != nil {
		st.fail(err)
		return false
	}
	if st.up.ctx.Err() != nil {
		go client.Close(0)
		return false
	}
	st.client, st.home.asked, st.used = client, reserve, time.Now()
	st.await(1, time.Now(), idleProbe)
	return true
}

func (st *station) disconnected(client *relay.Client, err error) {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	if st.client == client && st.up.ctx.Err() == nil {
		st.hangUp(0)
		if errors.Is(err, relay.ErrReplaced) {
			st.clash()
		} else {
			st.fail(err)
		}
		st.up.kick()
	}
}

// hangUp closes the connection, and so every session on it.
func (st *station) hangUp(why leg.Code) {
	go st.client.Close(why)
	st.client, st.standing, st.home.asked = nil, relay.Standing{}, false
	st.awaited, st.silent, st.leaveAt = 0, false, time.Time{}
	st.leaving.Store(false)
}

func (st *station) fail(err error) {
	if st.failure == nil && st.up.ctx.Err() == nil {
		st.up.log.Info("can't use a relay", "relay", st.address.HostPort, "error", err)
	}
	st.failure, st.failedAt, st.stretch = err, time.Now(), 0.5+rand.Float64()
	if st.failingSince.IsZero() {
		st.failingSince = st.failedAt
	}
	st.home.since = time.Time{}
}

// ping asks the relay for a sign of life, or tightens the limits on the ping that is already out.
func (st *station) ping(now time.Time, p probe) {
	switch {
	case st.client == nil:
	case st.awaited <= st.standing.Answered:
		st.await(st.client.Ask(st.home.asked), now, p)
	case p.dead < st.probe.dead:
		st.probe = p
	}
}

func (st *station) await(request uint64, now time.Time, p probe) {
	st.awaited, st.pingedAt, st.received, st.probe = request, now, st.client.Received(), p
}

// check is called when something through this relay has stalled.
func (st *station) check() {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	st.ping(time.Now(), stallProbe)
	st.up.kick()
}

// watch acts on a ping that is overdue, and on a drain.
func (st *station) watch(next *earliest) {
	if !st.leaveAt.IsZero() && next.reached(st.leaveAt) && !st.leaving.Swap(true) {
		go st.up.eachSession(func(s *session) { s.arm(time.Now()) })
	}
	if st.awaited <= st.standing.Answered {
		return
	}
	due := st.pingedAt.Add(3*st.client.RoundTrip() + st.up.allowance())
	// While packets come, the answer is likelier queued than lost.
	quiet, patience := st.client.Received() == st.received, idleProbe.silent
	if quiet {
		patience = st.probe.silent
	}
	if next.reached(due.Add(patience)) {
		st.fallSilent()
	}
	// Others are in use by then, so hanging up gains little, and on a relay that was only slow it costs every session.
	// It is urgent only if none of them answers, when a new connection may be what the device needs.
	due = due.Add(hangUpAllowances * st.up.allowance())
	lone := st.othersAnswered(st.pingedAt)
	if (next.reached(due.Add(st.probe.dead)) && quiet && !lone) || next.reached(due.Add(stalledRelay)) {
		st.hangUp(relay.CodeSilent)
		st.fail(errSilent)
		if st.lone = lone; !lone {
			st.failedAt = time.Time{} // a new connection may well work at once
		}
	}
}

// giveUpOn is called when a session has found its connection to this relay silent.
func (st *station) giveUpOn(conn leg.Conn) {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	if st.client != nil && st.client.Conn == conn && st.awaited > st.standing.Answered {
		st.fallSilent()
		st.up.kick()
	}
}

// fallSilent has other relays used in this one's place, until it answers its ping.
func (st *station) fallSilent() {
	if !st.silent {
		st.silent, st.silentAt = true, time.Now()
		go st.up.eachSession(func(s *session) {
			if s.route.station == st {
				s.doubt(time.Now())
			}
		})
	}
}

// progress is the connection's count of what has arrived, or 0 if there is no connection to wait on.
func (st *station) progress() uint64 {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	if st.client == nil || st.isTroubled() {
		return 0
	}
	return st.client.Received()
}

// stationEvents ignores a connection that its station has given up.
type stationEvents struct {
	*station
	from *relay.Client
}

func (e stationEvents) Circuit(from ids.Device, s leg.Stream) {
	if from == e.up.keys.self {
		answerSelf(s)
	} else {
		e.up.answer(from, s, route{station: e.station})
	}
}

func (e stationEvents) Standing(s relay.Standing) {
	st, now := e.station, time.Now()
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	if st.client != e.from {
		return
	}
	if s.Instance != st.standing.Instance {
		st.up.publisher.Met(st.address, s.Instance, now)
		st.filing.notBefore = time.Time{}
	} else {
		// Not on the first answer, so that a relay that answers once and hangs up is still backed off from.
		st.failingSince = time.Time{}
	}
	if st.standing.Answered < st.awaited && st.awaited <= s.Answered {
		st.up.noteAnswer(now.Sub(st.pingedAt))
	}
	st.standing, st.failure, st.silent, st.lone, st.answeredAt = s, nil, false, false, now
	if s.RetryAfter > 0 {
		st.refused(errFull, now.Add(min(max(s.RetryAfter, time.Second), maxHomeBackoff)))
	}
	if s.Reserved {
		st.home.refusal, st.home.since = nil, time.Time{}
		if st.echo.failures > 0 {
			st.testEcho()
		}
	}
	if s.LeaveWithin > 0 && st.leaveAt.IsZero() {
		st.leaveAt = now.Add(rand.N(min(s.LeaveWithin, time.Minute)))
	}
	st.up.kick()
}

func (up *uplink) relayState(a relay.Address) link.RelayState {
	up.mu.Lock()
	defer up.mu.Unlock()
	state := link.RelayState{Address: a.Public()}
	st := up.stations[a]
	if st == nil {
		return state
	}
	state.Reserved, state.Crowded = st.standing.Reserved && !st.silent, time.Since(st.crowdedAt) < crowdMemory
	if st.client != nil {
		state.RoundTrip = st.client.RoundTrip()
	}
	switch {
	case st.silent:
		state.Problem = errSilent.Error()
	case st.failure != nil:
		state.Problem = st.failure.Error()
	case st.leaving.Load():
		state.Problem = errDraining.Error()
	case st.home.refusal != nil:
		state.Problem = st.home.refusal.Error()
	}
	return state
}
