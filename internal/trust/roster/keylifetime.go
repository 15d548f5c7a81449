package roster

import (
	"cmp"
	"slices"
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

// Only a leader below level 4 reads the eras. One may lead again until the level has risen, so they must stay true.

// keyEra tells of keys that were used before their lifetime was lengthened: none lasts less than lifeMs, or beyond endMs.
type keyEra struct{ lifeMs, endMs int64 }

// shorterKeys has an era for each recent lengthening, oldest first. Rosters share it, so it is never changed.
type shorterKeys []keyEra

const maxKeyEras = 16

func shorterKeysOf(lives, ends []int64) (s shorterKeys) {
	for i := range min(len(lives), len(ends)) {
		s = append(s, keyEra{lives[i], ends[i]})
	}
	return s
}

func (s shorterKeys) columns() (lives, ends []int64) {
	for _, era := range s {
		lives, ends = append(lives, era.lifeMs), append(ends, era.endMs)
	}
	return lives, ends
}

// with adds the era of a life that is lengthened now. It drops those so old that a write from then has outwaited any key.
func (s shorterKeys) with(life time.Duration, now time.Time) shorterKeys {
	s = slices.DeleteFunc(slices.Clone(s), func(era keyEra) bool { return era.endMs < now.Add(-DefaultKeyLifetime).UnixMilli() })
	if len(s) >= maxKeyEras { // merging can only reject more writes
		s = slices.Replace(s, 0, 2, keyEra{min(s[0].lifeMs, s[1].lifeMs), max(s[0].endMs, s[1].endMs)})
	}
	return append(s, keyEra{life.Milliseconds(), now.Add(life).UnixMilli()})
}

// longerKeys is the life from before a shortening, which queued writes may go on waiting for until endMs.
// So a shortening that is taken back in time rejects none.
type longerKeys struct{ lifeMs, endMs int64 }

const timeToTakeBack = time.Hour

// keyPatience is how long such a leader lets a keyed write wait, and so how long it keeps keys past their expiry.
func (r *Roster) keyPatience(now time.Time) time.Duration {
	if now.UnixMilli() < r.longerKeys.endMs {
		return time.Duration(r.longerKeys.lifeMs) * time.Millisecond
	}
	return r.KeyLifetime()
}

// LeastKeyLifetime is at most the shortest that keys have ever had. isDefault says that they have had no other.
func (r *Roster) LeastKeyLifetime() (_ time.Duration, isDefault bool) {
	if r.keyLifetime == 0 {
		return DefaultKeyLifetime, true
	}
	return MinKeyLifetime, false
}

// Founded returns when the strand was made, or zero if the row of the device that made it has been replaced.
func (r *Roster) Founded() (at time.Time) {
	for _, d := range r.Devices {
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
	old := c.keyPatience(c.Now)
	if c.longerKeys = (longerKeys{}); ms > old.Milliseconds() {
		c.shorterKeys = c.shorterKeys.with(old, c.Now)
	} else if ms < old.Milliseconds() {
		c.longerKeys = longerKeys{old.Milliseconds(), c.Now.Add(timeToTakeBack).UnixMilli()}
	}
	c.keyLifetime = time.Duration(ms) * time.Millisecond
	return c.saveSettings(c.db)
}
