package courier

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// outage is a search for a quorum that has failed.
type outage struct {
	courier *Courier
	at      time.Time
	err     error
}

// Unreached reports whether err may be that of a search that found no leader, and no majority that was merely busy.
func Unreached(err error) bool {
	return errors.Is(err, failure.NoQuorum) || errors.Is(err, failure.UpgradeRequired)
}

type outageKey struct{}

// WithOneSearch returns a context for a request of many steps. Once one has failed for want of a quorum, those that
// follow within a second fail at once, unless a quorum has since been proven. Otherwise each would wait as long again.
func WithOneSearch(ctx context.Context) context.Context {
	if ctx.Value(outageKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, outageKey{}, new(atomic.Pointer[outage]))
}

func (c *Courier) noteOutage(ctx context.Context, err error) {
	if last, ok := ctx.Value(outageKey{}).(*atomic.Pointer[outage]); ok {
		last.Store(&outage{c, time.Now(), err})
	}
}

// futility returns the reason, if there is one, not to start waiting under a context.
func (c *Courier) futility(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	last, ok := ctx.Value(outageKey{}).(*atomic.Pointer[outage])
	if !ok {
		return nil
	}
	if o := last.Load(); o != nil && o.courier == c && time.Since(o.at) < freshFor &&
		look(c, func(m *machine) bool { return m.progressAt.Before(o.at) }) {
		return o.err
	}
	return nil
}
