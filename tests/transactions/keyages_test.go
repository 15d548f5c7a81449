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

// trade passes time with other keyed commits, which sweep old keys away.
func (c *till) trade(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		time.Sleep(5 * time.Minute)
		must(c.Voter.Batch(c.Context(), testkit.Statements("UPDATE payments SET coins = coins + 1"), strandline.Key(time.Now().String())))
	}
}

func (c *till) ends(id string, state strandline.WriteState, payments int) {
	c.Helper()
	c.node.Resume()
	w := must(c.phone.Await(c.Context(), id))
	if paid := len(must(c.Voter.Query(c.Context(), strandline.SQL("SELECT * FROM payments"))).Rows); w.State != state || paid != payments {
		c.Errorf("it is %+v, with %d payments; want %s, with %d", w, paid, state, payments)
	}
}

func TestARepeatThatIsQueuedLateInItsKeysLifePaysOnce(t *testing.T) {
	atTill(t, func(c *till) {
		must(c.phone.Batch(c.Context(), payment, strandline.Key("rent")))
		c.trade(100 * time.Minute)
		c.node.Suspend()
		id := must(c.phone.Queue(c.Context(), payment, strandline.Key("rent")))
		c.trade(100 * time.Minute)
		c.ends(id, strandline.Committed, 1)
	})
}

func TestAPhoneThatHasOnlyWatchedForLongCanQueueOffline(t *testing.T) {
	atTill(t, func(c *till) {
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

func TestAnExpiredKeyIsFreeThoughNothingHasSweptItAway(t *testing.T) {
	large := testkit.Statements(fmt.Sprintf("INSERT INTO payments VALUES (1) RETURNING '%s'", strings.Repeat("x", 300)))
	for _, way := range []string{"direct", "queued", "cancelled", "withdrawn"} {
		t.Run(way, func(t *testing.T) {
			atTill(t, func(c *till) {
				ctx, key := c.Context(), strandline.Key("rent")
				must(c.phone.Batch(ctx, large, key))
				time.Sleep(tillsKeyLife + 10*time.Minute)
				must(c.phone.Query(ctx, strandline.SQL("SELECT 1")))
				state, payments := strandline.Committed, 2
				switch way {
				case "direct":
					must(c.phone.Batch(ctx, large, key))
				case "withdrawn":
					if _, err := c.phone.Withdraw(ctx, "rent"); !errors.Is(err, strandline.ErrRejected) || !strings.Contains(err.Error(), "had expired") {
						c.Error("the withdrawal gave", err)
					}
					state, payments = strandline.Rejected, 1
				}
				c.node.Suspend()
				id := must(c.phone.Queue(ctx, large, key))
				if way == "cancelled" {
					c.Succeeds(c.phone.Cancel(ctx, id))
					state, payments = strandline.Rejected, 1
				}
				c.ends(id, state, payments)
			})
		})
	}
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
		batch.Set(key, wire.Marshal(w))
		return true
	}), batch.Commit(true))
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/one-key-one-outcome.md.
func TestAnEarlierReleasesRepeatPaysOnceThoughItsClockWasFast(t *testing.T) {
	for fast, payments := range map[time.Duration]int{0: 1, 3 * tillsKeyLife: 2} {
		atTill(t, func(c *till) {
			must(c.phone.Batch(c.Context(), payment, strandline.Key("rent")))
			c.node.Suspend()
			id := must(c.phone.Queue(c.Context(), payment, strandline.Key("rent")))
			c.Succeeds(withoutDates(c.node, c.phone, fast))
			c.trade(3 * tillsKeyLife)
			c.node.Resume()
			must(c.phone.Await(c.Context(), id))
			if paid := len(must(c.Voter.Query(c.Context(), strandline.SQL("SELECT * FROM payments"))).Rows); paid != payments {
				c.Errorf("a clock that was %v fast made %d payments: %s", fast, paid, testkit.FaultIsGone)
			}
		})
	}
}
