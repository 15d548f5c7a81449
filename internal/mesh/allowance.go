package mesh

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// The allowance is added to every wait for an answer. When everything is slow, giving up on one path only throws work
// away, and looking for another adds handshakes to the load. So it grows with each sign of slowness, as opposed to
// silence: a timer that fired late, an answer that did come in the end, or a relay's word that it is crowded.
const (
	maxAllowance = 20 * time.Second
	// It halves in twice its own length, so that a hiccup is soon forgotten, or in maxHalfLife.
	maxHalfLife = 8 * time.Second
	// lagFactor is about how many goroutines an answer passes through, each of which may be as late as a timer.
	lagFactor = 4
	// An answer within slowAnswer may just have lost a packet or two.
	slowAnswer     = 1500 * time.Millisecond
	crowdAllowance = 4 * time.Second
)

// fading is a duration that halves as time passes.
type fading struct{ last atomic.Pointer[reading] }

type reading struct {
	value time.Duration
	at    time.Time
}

func (f *fading) get() time.Duration {
	last := f.last.Load()
	if last == nil {
		return 0
	}
	halfLife := min(2*last.value, maxHalfLife)
	return time.Duration(float64(last.value) * math.Exp2(-float64(time.Since(last.at))/float64(halfLife)))
}

// raise makes it at least d. Of two calls at once one may be lost, but signs of slowness come in numbers.
func (f *fading) raise(d time.Duration) {
	if d = min(d, maxAllowance); d > f.get() {
		f.last.Store(&reading{d, time.Now()})
	}
}

func (up *uplink) allowance() time.Duration { return up.slowness.get() }

// noteLag takes how late a timer fired.
func (up *uplink) noteLag(late time.Duration) {
	if late < frozen {
		up.slowness.raise(lagFactor * late)
	}
}

// noteAnswer takes how long a relay or storage took to answer.
func (up *uplink) noteAnswer(took time.Duration) {
	if took > slowAnswer && took < frozen {
		up.slowness.raise(2 * took)
	}
}

// withPatience returns a context that ends after d and the allowance, which may grow meanwhile.
func (up *uplink) withPatience(d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(up.ctx)
	began := time.Now()
	var lookAt func(time.Time)
	lookAt = func(due time.Time) {
		timer := time.AfterFunc(time.Until(due), func() {
			up.noteLag(time.Since(due))
			if left := d + up.allowance() - time.Since(began); left > time.Millisecond {
				lookAt(time.Now().Add(min(left, max(hedge, left/4))))
			} else {
				cancel()
			}
		})
		context.AfterFunc(ctx, func() { timer.Stop() })
	}
	lookAt(began.Add(d))
	return ctx, cancel
}

// overdue returns a channel that is closed after d and the allowance.
func (up *uplink) overdue(d time.Duration) <-chan struct{} {
	ctx, _ := up.withPatience(d) // it soon ends by itself
	return ctx.Done()
}
