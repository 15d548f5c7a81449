package roster

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// The bounds on how long an idempotency key gives its outcome. The least is far longer than the product goes on repeating a write by itself.
const (
	MinKeyLifetime     = time.Hour
	DefaultKeyLifetime = 30 * 24 * time.Hour
)

// KeyLifetime is how long an idempotency key that is used now will give its outcome, before it is spent.
func (r *Roster) KeyLifetime() time.Duration { return cmp.Or(r.keyLifetime, DefaultKeyLifetime) }

// LeastKeyLifetime is at most the shortest that keys have ever had. isDefault says that they have had no other.
func (r *Roster) LeastKeyLifetime() (_ time.Duration, isDefault bool) {
	if r.keyLifetime == 0 {
		return DefaultKeyLifetime, true
	}
	return MinKeyLifetime, false
}

// Founded returns when the strand was made, or zero if the row of the device that made it has been replaced.
func (r *Roster) Founded() (at time.Time) {
	for d := range r.Devices.All() {
		if d.AddedBy == "" && d.LogFrom == 0 && (at.IsZero() || d.Joined.Before(at)) {
			at = d.Joined
		}
	}
	return at
}

// SetKeyLifetime changes [Roster.KeyLifetime]. Keys that have been used keep the life that they were promised.
func SetKeyLifetime(life time.Duration) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_KeyLifetimeMs{KeyLifetimeMs: life.Milliseconds()}})
}

func (c *change) setKeyLifetime(ms int64) error {
	if err := need(c.holds, caps.Admin, "changing how long keys last"); err != nil {
		return err
	}
	if ms < MinKeyLifetime.Milliseconds() || ms > DefaultKeyLifetime.Milliseconds() {
		return failure.New(failure.Invalid, "an idempotency key may last from an hour to 30 days")
	}
	c.keyLifetime = time.Duration(ms) * time.Millisecond
	return c.saveSettings(c.db)
}
