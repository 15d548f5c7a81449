package courier

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// A leader that has been silent for minSuspicion, or twice the usual wait, is checked on.
	minSuspicion = 200 * time.Millisecond
	lastResend   = 4 * time.Second
	// The first resends don't back off: a dead path takes the mesh about a second to replace, and loses them too.
	promptResends = 2
	// maxWait is how long a leader that answers probes, and isn't busy with long work, may take over a verdict.
	maxWait = 15 * time.Second
)

// attempt is one sending of a request.
type attempt struct {
	// allowance is how much longer than usual the answer may take.
	allowance time.Duration
	// While a large request is still leaving the device, the wait for its answer has not begun.
	unsent int
	leftAt time.Time
}

func (c *Courier) insist(ctx context.Context, signal <-chan struct{}, send func(ids.Device) attempt, check func() (bool, error)) error {
	return c.insistWithin(ctx, freshFor, signal, send, check)
}

// insistWithin sends a request to a leader heard within the given time, and again after a change of leader, a refusal
// or a long silence, until check, which runs under the lock after each signal, says that it is done.
func (c *Courier) insistWithin(ctx context.Context, heardWithin time.Duration, signal <-chan struct{},
	send func(to ids.Device) attempt, check func() (done bool, refusal error),
) error {
	began := time.Now()
	deadline, waitingSince := began.Add(GiveUpAfter), began
	if fed := c.fed.Load(); fed != nil && began.Sub(*fed) < freshFor {
		heardWithin = trustedFor
	}
	for attempts := 1; ; attempts++ {
		r, err := c.findRoute(ctx, heardWithin, deadline)
		if err != nil {
			return err
		}
		sent := time.Now()
		a := send(r.leader)
		done, err := c.await(ctx, r, &a, task.Backoff(attempts-promptResends, 3*c.suspicion(), lastResend), signal, check)
		waitingSince = waitingSince.Add(a.leftAt.Sub(sent))
		c.mu.Lock()
		if done {
			c.trip += (min(time.Since(sent), freshFor/2) - c.trip) / 8
			c.waiting = time.Time{}
		}
		if err == nil && c.heard.After(sent) {
			deadline = c.heard.Add(GiveUpAfter) // the leader is there, and working on it
		}
		if c.busy.After(waitingSince) {
			waitingSince = c.busy
		}
		c.mu.Unlock()
		switch {
		case done:
			return err
		case time.Since(waitingSince) > maxWait+2*a.allowance:
			return failure.New(failure.NoQuorum, "the leader is there, but its answers don't arrive; is a copy of this device running?")
		case time.Now().After(deadline) && err != nil:
			return c.noQuorum()
		case err != nil && !task.Sleep(ctx, task.Backoff(attempts, 5*time.Millisecond, lastProbeGap/2)):
			return context.Cause(ctx)
		}
		heardWithin = freshFor
	}
}

// Trip is how long the leader usually takes to answer, or 0 if it never has.
func (c *Courier) Trip() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.trip
}

func (c *Courier) suspicion() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(minSuspicion, 2*c.trip, c.recentLag())
}

// await waits for one attempt. It returns early if the leader changes or falls silent.
func (c *Courier) await(ctx context.Context, r route, a *attempt, patience time.Duration, signal <-chan struct{},
	check func() (bool, error),
) (bool, error) {
	timer := time.NewTimer(c.suspicion())
	defer timer.Stop()
	sent := time.Now()
	for a.leftAt = sent; ; {
		if a.unsent > 0 {
			if unsent := c.Unsent(r.leader, link.Steady); unsent < a.unsent {
				a.unsent, a.leftAt = unsent, time.Now()
			}
		}
		changed := c.changed.Next()
		c.mu.Lock()
		done, refusal := check()
		moved, silence := c.route != r && !c.route.leader.IsZero(), min(time.Since(c.heard), time.Since(sent))
		c.mu.Unlock()
		if done || refusal != nil || moved || time.Since(a.leftAt) > patience+a.allowance || silence > GiveUpAfter {
			return done, refusal
		}
		if silence >= c.suspicion() {
			c.Probe(wire.Probe_INSISTENT)
		}
		select {
		case <-signal:
		case <-changed:
		case <-timer.C:
			timer.Reset(firstProbeGap / 2)
		case <-ctx.Done():
			return true, context.Cause(ctx)
		}
	}
}
