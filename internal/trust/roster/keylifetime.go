package roster

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// The bounds on how long a strand remembers an idempotency key. The least is far longer than the product goes on repeating a write by itself.
const (
	MinKeyLifetime     = time.Hour
	DefaultKeyLifetime = 30 * 24 * time.Hour
)

// KeyLifetime is how long an idempotency key that is used now will be remembered.
func (r *Roster) KeyLifetime() time.Duration { return cmp.Or(r.keyLifetime, DefaultKeyLifetime) }

// shorterKeys tells of the keys that were used before their lifetime was lengthened: none lasts less than lifeMs, or beyond endMs.
type shorterKeys struct{ lifeMs, endMs int64 }

// KeyLifetimeSince is the shortest life of any key that has been remembered since a time.
func (r *Roster) KeyLifetimeSince(t time.Time) time.Duration {
	if r.shorterKeys.lifeMs != 0 && t.UnixMilli() <= r.shorterKeys.endMs {
		return min(r.KeyLifetime(), time.Duration(r.shorterKeys.lifeMs)*time.Millisecond)
	}
	return r.KeyLifetime()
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
	if old := c.KeyLifetime(); ms > old.Milliseconds() {
		shortest := c.KeyLifetimeSince(c.Now.Add(-DefaultKeyLifetime))
		c.shorterKeys = shorterKeys{shortest.Milliseconds(), max(c.shorterKeys.endMs, c.Now.Add(old).UnixMilli())}
	}
	c.keyLifetime = time.Duration(ms) * time.Millisecond
	return c.saveSettings(c.db)
}
