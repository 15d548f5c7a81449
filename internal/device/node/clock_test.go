package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// commitWithTime commits an interactive transaction that uses the time, and returns how far that was from the real one.
func (d *device) commitWithTime() (off time.Duration, err error) {
	tx, err := d.strand().Transactions().Begin(d.Context(), txn.Options{})
	d.must(err)
	r, err := tx.Run(d.Context(), programs.Statement{SQL: "UPDATE t SET pad = uuid7() RETURNING unixepoch('subsec')"})
	d.must(err)
	off = time.Until(time.UnixMilli(int64(1000 * r.Rows[0][0].(float64)))).Abs()
	_, err = tx.Finish(d.Context(), true)
	return off, err
}

func TestTimeRunsOnWithOneWrongClockAndOneVoterAway(t *testing.T) {
	for name, wrong := range map[string]struct {
		voter int // 0 is the leader
		by    time.Duration
	}{
		"slow leader": {0, -time.Hour}, "slow follower": {1, -time.Hour}, "fast leader": {0, time.Hour}, "fast follower": {1, time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				leader, phone := c.leader(), c.devices[3]
				voters := append([]*device{leader}, slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == leader })...)
				voters[wrong.voter].clockError.Store(int64(wrong.by))
				voters[2].crash()
				for _, pause := range []time.Duration{0, time.Second, 5 * time.Second, time.Minute, 3 * time.Hour, time.Second} {
					time.Sleep(pause)
					if off, err := phone.commitWithTime(); err != nil || off > time.Second {
						c.Fatalf("after a pause of %v the time is off by %v: %v", pause, off, err)
					}
				}
			})
		})
	}
}

func TestDevicesGoByTheStrandsTimeWhileItStandsStill(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		voter.clockError.Store(int64(-time.Hour))
		for range 3 {
			time.Sleep(time.Minute)
			_, err := phone.commitWithTime()
			c.must(err)
		}
		// A new leader learns the strand's time with its first transaction, whose verdict passes it on.
		voter.crash()
		voter.start()
		c.leader()
		_, err := phone.commitWithTime()
		if errors.Is(err, failure.Conflict) {
			_, err = phone.commitWithTime()
		}
		c.must(err)
	})
}

func TestALinkEndsAfterItsLifetimeWhateverTheOnlyVotersClockDoes(t *testing.T) {
	for name, clock := range map[string]struct{ atIssue, later time.Duration }{
		"it falls back":            {0, -100 * time.Hour},
		"a fast one is made right": {8000 * time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				voter := c.devices[0]
				voter.clockError.Store(int64(clock.atIssue))
				prompt, late := voter.invite("write"), voter.invite("write")
				voter.clockError.Store(int64(clock.later))
				time.Sleep(23 * time.Hour)
				_, err := c.newDevice().node.Join(c.Context(), prompt, "punctual")
				c.must(err)
				time.Sleep(2 * time.Hour)
				c.newDevice().isRefused(late, failure.InviteExpired)
			})
		})
	}
}

// Until a device has heard from a leader, it has only its own clock.
func TestATransactionThatWritesNothingIsNotConfirmedOnAWrongClock(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		for _, o := range []txn.Options{{Freshness: txn.Remote, ReadOnly: true}, {Freshness: txn.Optimistic}, {Freshness: txn.Chained}} {
			for _, wrong := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
				phone.stop()
				phone.clockError.Store(int64(wrong))
				phone.start()
				var seen time.Time
				_, err := phone.strand().Transactions().Retry(c.Context(), o, func(tx *txn.Tx) (txn.Receipt, error) {
					r, err := tx.Run(c.Context(), programs.Statement{SQL: "SELECT unixepoch()"})
					c.must(err)
					seen = time.Unix(r.Rows[0][0].(int64), 0)
					return tx.Finish(c.Context(), true)
				})
				if off := time.Until(seen); err != nil || off.Abs() > time.Minute {
					c.Errorf("at level %d the time was %v off: %v", o.Freshness, off, err)
				}
			}
		}
	})
}
