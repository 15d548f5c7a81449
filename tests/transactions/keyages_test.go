package transactions_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// till is a strand whose keys last two hours, with a phone that can be suspended.
type till struct {
	*testkit.Errands
	node  *strandline.Node
	phone *strandline.Strand
}

const tillsKeyLife = 2 * time.Hour

var payment = testkit.Statements("INSERT INTO payments VALUES (1)")

func atTill(t *testing.T, story func(*till)) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		must(e.Voter.Exec(e.Context(), "CREATE TABLE payments(coins)"))
		must(e.Voter.SetKeyLifetime(e.Context(), tillsKeyLife))
		time.Sleep(2 * time.Hour)
		c := &till{Errands: e, node: e.OpenOn(vfs.NewMem(), nil)}
		c.phone = must(c.node.Join(e.Context(), e.Link(strandline.InviteOptions{Can: "write"}), strandline.JoinOptions{}))
		story(c)
	})
}

// inEachTill tells a story in a strand that keeps its spent keys, and in one that has a standing order to forget them.
func inEachTill(t *testing.T, story func(c *till, forgets bool)) {
	for _, forgets := range []bool{false, true} {
		t.Run(fmt.Sprint("forgets ", forgets), func(t *testing.T) {
			atTill(t, func(c *till) {
				must(c.Voter.KeepForgettingKeys(c.Context(), forgets))
				story(c, forgets)
			})
		})
	}
}

// trade passes time with other keyed commits, which sweep old keys away.
func (c *till) trade(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		time.Sleep(5 * time.Minute)
		must(c.Voter.Batch(c.Context(), testkit.Statements("UPDATE payments SET coins = coins + 1"), strandline.Key(time.Now().String())))
	}
}

func (c *till) ends(id string, state strandline.WriteState, payments int) strandline.Write {
	c.Helper()
	c.node.Resume()
	w := must(c.phone.Await(c.Context(), id))
	if paid := len(must(c.Voter.Query(c.Context(), strandline.SQL("SELECT * FROM payments"))).Rows); w.State != state || paid != payments {
		c.Errorf("it is %+v, with %d payments; want %s, with %d", w, paid, state, payments)
	}
	return w
}

func TestARepeatThatIsQueuedLateInItsKeysLifePaysOnce(t *testing.T) {
	inEachTill(t, func(c *till, _ bool) {
		first := must(c.phone.Batch(c.Context(), payment, strandline.Key("rent")))
		c.trade(100 * time.Minute)
		c.node.Suspend()
		id := must(c.phone.Queue(c.Context(), payment, strandline.Key("rent")))
		c.trade(100 * time.Minute)
		if w := c.ends(id, strandline.Spent, 1); w.CommittedAt != first.Position || w.Code != strandline.ErrSpent || w.Position != 0 {
			c.Errorf("it is %+v, and the first attempt committed at %d", w, first.Position)
		}
	})
}

func TestAPhoneThatHasOnlyWatchedForLongCanQueueOffline(t *testing.T) {
	inEachTill(t, func(c *till, _ bool) {
		disk := vfs.NewMem()
		c.node = c.OpenOn(disk, nil)
		c.phone = must(c.node.Join(c.Context(), c.Link(strandline.InviteOptions{Can: "write"}), strandline.JoinOptions{NoCopy: true}))
		watching, stop := context.WithTimeout(c.Context(), 3*tillsKeyLife)
		defer stop()
		for _, err := range c.phone.Watch(watching, strandline.SQL("SELECT * FROM payments")) {
			if watching.Err() == nil {
				c.Succeeds(err)
			}
		}
		reboot := func() {
			c.Succeeds(c.node.Close())
			c.node = c.OpenOn(disk, nil)
			c.phone = must(c.node.Strand(c.phone.ID()))
		}
		reboot()
		c.node.Suspend()
		id := must(c.phone.Queue(c.Context(), payment, strandline.Key("rent")))
		reboot()
		c.ends(id, strandline.Committed, 1)
	})
}

func TestNothingRunsUnderASpentKeyUntilItIsForgotten(t *testing.T) {
	large := testkit.Statements(fmt.Sprintf("INSERT INTO payments VALUES (1) RETURNING '%s'", strings.Repeat("x", 300)))
	key := strandline.Key("rent")
	awaited := func(c *till, cancel bool) error {
		c.node.Suspend()
		id := must(c.phone.Queue(c.Context(), large, key))
		if cancel {
			c.Succeeds(c.phone.Cancel(c.Context(), id))
		}
		w := c.ends(id, strandline.Spent, 1)
		return &strandline.Error{Code: w.Code, CommittedAt: w.CommittedAt}
	}
	update := func(c *till, text string) error {
		return errOf(c.phone.Update(c.Context(), func(tx *strandline.Tx) error { return errOf(tx.Exec(text)) }, key))
	}
	for way, repeat := range map[string]func(c *till) error{
		"direct":            func(c *till) error { return errOf(c.phone.Batch(c.Context(), large, key)) },
		"another write":     func(c *till) error { return errOf(c.phone.Batch(c.Context(), payment, key)) },
		"withdrawn":         func(c *till) error { return errOf(c.phone.Withdraw(c.Context(), "rent")) },
		"queued":            func(c *till) error { return awaited(c, false) },
		"cancelled":         func(c *till) error { return awaited(c, true) },
		"interactive":       func(c *till) error { return update(c, "INSERT INTO payments VALUES (1)") },
		"one that declines": func(c *till) error { return update(c, "SELECT 1") },
		"one whose statement fails": func(c *till) error {
			tx := must(c.phone.Begin(c.Context(), key))
			defer tx.Discard()
			return errOf(tx.Exec("SELECT require(0, 'paid already')"))
		},
		"database/sql": func(c *till) error {
			db := c.phone.DB(key)
			defer db.Close()
			return errOf(db.ExecContext(c.Context(), "INSERT INTO payments VALUES (1)"))
		},
		"a removed device": func(c *till) error {
			must(c.phone.Leave(c.Context()))
			return errOf(c.phone.Batch(c.Context(), large, key))
		},
	} {
		t.Run(way, func(t *testing.T) {
			atTill(t, func(c *till) {
				ctx := c.Context()
				first := must(c.phone.Batch(ctx, large, key))
				time.Sleep(tillsKeyLife + 10*time.Minute)
				must(c.phone.Query(ctx, strandline.SQL("SELECT 1")))
				err := repeat(c)
				if e, _ := errors.AsType[*strandline.Error](err); !errors.Is(err, strandline.ErrSpent) || e.CommittedAt != first.Position {
					c.Fatalf("the repeat gave %#v, and the first attempt committed at %d", err, first.Position)
				}
				if way == "a removed device" {
					return
				}
				if _, err := c.phone.ForgetKeys(ctx); !errors.Is(err, strandline.ErrForbidden) {
					c.Error("a member who is no admin got", err)
				}
				must(c.Voter.ForgetKeys(ctx))
				must(c.phone.Query(ctx, strandline.SQL("SELECT 1")))
				c.ends(must(c.phone.Queue(ctx, large, key)), strandline.Committed, 2)
			})
		})
	}
}

func TestAWriteThatWaitsThroughAForgettingIsNotRunButTheNextIs(t *testing.T) {
	for _, noCopy := range []bool{false, true} {
		atTill(t, func(c *till) {
			ctx := c.Context()
			c.node = c.OpenOn(vfs.NewMem(), nil)
			c.phone = must(c.node.Join(ctx, c.Link(strandline.InviteOptions{Can: "write"}), strandline.JoinOptions{NoCopy: noCopy}))
			must(c.phone.Batch(ctx, payment, strandline.Key("rent")))
			c.node.Suspend()
			repeat, keyless := must(c.phone.Queue(ctx, payment, strandline.Key("rent"))), must(c.phone.Queue(ctx, payment))
			c.trade(2 * tillsKeyLife)
			must(c.Voter.ForgetKeys(ctx))
			c.trade(time.Hour)
			c.node.Resume()
			must(c.phone.Await(ctx, repeat))
			next := must(c.phone.Queue(ctx, payment, strandline.Key("eggs")))
			c.ends(next, strandline.Committed, 3)
			c.ends(keyless, strandline.Committed, 3)
			c.ends(repeat, strandline.Spent, 3)
		})
	}
}

func TestAStandingOrderRefusesOnlyADeviceThatWasAwayForLongerThanKeysLast(t *testing.T) {
	inEachTill(t, func(c *till, forgets bool) {
		c.trade(3 * tillsKeyLife)
		queueAfter := func(away time.Duration, key string) string {
			must(c.phone.Query(c.Context(), strandline.SQL("SELECT 1")))
			c.node.Suspend()
			c.trade(away)
			return must(c.phone.Queue(c.Context(), payment, strandline.Key(key)))
		}
		c.ends(queueAfter(tillsKeyLife-10*time.Minute, "rent"), strandline.Committed, 1)
		if id := queueAfter(2*tillsKeyLife, "eggs"); forgets {
			c.ends(id, strandline.Spent, 1)
		} else {
			c.ends(id, strandline.Committed, 2)
		}
	})
}

func TestAShorteningThatIsTakenBackRejectsNoWaitingWrite(t *testing.T) {
	atTill(t, func(c *till) {
		ctx := c.Context()
		must(c.phone.Batch(ctx, payment, strandline.Key("rent")))
		c.node.Suspend()
		repeat, fresh := must(c.phone.Queue(ctx, payment, strandline.Key("rent"))), must(c.phone.Queue(ctx, payment, strandline.Key("eggs")))
		c.trade(70 * time.Minute)
		must(c.Voter.SetKeyLifetime(ctx, time.Hour))
		c.trade(10 * time.Minute)
		must(c.Voter.SetKeyLifetime(ctx, tillsKeyLife))
		c.ends(fresh, strandline.Committed, 2)
		c.ends(repeat, strandline.Committed, 2)
	})
}

func TestAQueuedMisuseOfAKeyDoesNotBarItsTrueRepeat(t *testing.T) {
	atTill(t, func(c *till) {
		key := strandline.Key("rent")
		must(c.phone.Batch(c.Context(), payment, key))
		c.ends(must(c.phone.Queue(c.Context(), testkit.Statements("DELETE FROM payments"), key)), strandline.Rejected, 1)
		c.ends(must(c.phone.Queue(c.Context(), payment, key)), strandline.Committed, 1)
	})
}

// withoutDates leaves in a device's queued writes only what an earlier release stored, by a clock that was so fast.
func withoutDates(n *strandline.Node, s *strandline.Strand, fast time.Duration) error {
	disk, id := node.Unwrap(n).Disk().Records(), must(ids.ParseStrand(s.ID()))
	entries, batch := slices.Concat([]byte{outbox.KeyPrefix}, id[:], []byte{'w'}), disk.NewBatch()
	return errors.Join(disk.Scan(entries, append(slices.Clone(entries), 0xff), func(key, value []byte) bool {
		w := new(wire.QueuedWrite)
		must(0, wire.Unmarshal(value, w))
		w.QueuedMs, w.Transaction.QueuedMs, w.Boot, w.UptimeMs = w.GetQueuedMs()+fast.Milliseconds(), 0, 0, 0
		w.Transaction.MadeAfter, w.QueuedAfter = nil, 0
		batch.Set(key, wire.Marshal(w))
		return true
	}), batch.Commit(true))
}

func TestAnEarlierReleasesRepeatPaysOnceThoughItsClockWasFast(t *testing.T) {
	for _, fast := range []time.Duration{0, 3 * tillsKeyLife} {
		inEachTill(t, func(c *till, _ bool) {
			must(c.phone.Batch(c.Context(), payment, strandline.Key("rent")))
			c.node.Suspend()
			id := must(c.phone.Queue(c.Context(), payment, strandline.Key("rent")))
			c.Succeeds(withoutDates(c.node, c.phone, fast))
			c.trade(3 * tillsKeyLife)
			c.ends(id, strandline.Spent, 1)
		})
	}
}
