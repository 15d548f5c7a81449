package transactions_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestASpentKeySaysThatARestoreHasUndoneItsCommit(t *testing.T) {
	atTill(t, func(c *till) {
		ctx, key := c.Context(), strandline.Key("rent")
		unpaid, paid := filepath.Join(t.TempDir(), "unpaid.db"), filepath.Join(t.TempDir(), "paid.db")
		restore := func(file string) {
			must(c.Voter.Restore(ctx, file))
			must(c.phone.Query(ctx, strandline.SQL("SELECT 1")))
		}
		must(c.Voter.Export(ctx, unpaid))
		first := must(c.phone.Batch(ctx, payment, key))
		must(c.Voter.Export(ctx, paid))
		time.Sleep(tillsKeyLife + 10*time.Minute)
		before := must(c.phone.Queue(ctx, payment, key))
		c.ends(before, strandline.Spent, 1)
		restore(unpaid)
		c.ends(before, strandline.Undone, 0)
		after := must(c.phone.Queue(ctx, payment, key))
		c.ends(after, strandline.Undone, 0)
		for way, err := range map[string]error{"repeat": errOf(c.phone.Batch(ctx, payment, key)), "withdrawal": errOf(c.phone.Withdraw(ctx, "rent"))} {
			if !errors.Is(err, strandline.ErrUndone) {
				c.Errorf("a direct %s gave %v", way, err)
			}
		}
		restore(paid)
		for _, id := range []string{before, after} {
			if w := c.ends(id, strandline.Spent, 1); w.CommittedAt != first.Position {
				c.Errorf("it is %+v, and the first attempt committed at %d", w, first.Position)
			}
		}
	})
}

// Only keyed commits make a standing order act, so others trade all the while.
func TestAPhoneThatStaysInTouchKeepsAheadOfAStandingOrder(t *testing.T) {
	watch := func(query string) func(context.Context, *till) {
		return func(ctx context.Context, c *till) {
			for _, err := range c.phone.Watch(ctx, strandline.SQL(query)) {
				if ctx.Err() == nil {
					c.Succeeds(err)
				}
			}
		}
	}
	each := func(use func(context.Context, *till) error) func(context.Context, *till) {
		return func(ctx context.Context, c *till) {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Minute) {
				if err := use(ctx, c); ctx.Err() == nil {
					c.Succeeds(err)
				}
			}
		}
	}
	for way, use := range map[string]func(context.Context, *till){
		"it watches what changes": watch("SELECT * FROM payments"),
		"it watches what doesn't": watch("SELECT * FROM notices"),
		"it reads": each(func(ctx context.Context, c *till) error {
			return errOf(c.phone.Query(ctx, strandline.SQL("SELECT * FROM notices")))
		}),
		"it wakes only to queue": each(func(ctx context.Context, c *till) error {
			defer c.node.Suspend()
			c.node.Resume()
			return errOf(c.phone.Await(ctx, must(c.phone.Queue(c.Context(), testkit.Statements("INSERT INTO notices VALUES (1)")))))
		}),
		"it wakes only to be rejected": each(func(ctx context.Context, c *till) error {
			defer c.node.Suspend()
			c.node.Resume()
			return errOf(c.phone.Await(ctx, must(c.phone.Queue(c.Context(), testkit.Statements("INSERT INTO notices VALUES (0)")))))
		}),
	} {
		for _, noCopy := range []bool{false, true} {
			t.Run(fmt.Sprint(way, ", no copy: ", noCopy), func(t *testing.T) {
				atTill(t, func(c *till) {
					ctx, disk := c.Context(), vfs.NewMem()
					must(c.Voter.Exec(ctx, "CREATE TABLE notices(n CHECK(n))"))
					must(c.Voter.Batch(ctx, payment))
					must(c.Voter.KeepForgettingKeys(ctx, true))
					c.node = c.OpenOn(disk, nil)
					c.phone = must(c.node.Join(ctx, c.Link(strandline.InviteOptions{Can: "write"}), strandline.JoinOptions{NoCopy: noCopy}))
					inTouch, stop := context.WithTimeout(ctx, 2*tillsKeyLife)
					defer stop()
					var trading sync.WaitGroup
					trading.Go(func() { c.trade(2 * tillsKeyLife) })
					use(inTouch, c)
					trading.Wait()
					c.Succeeds(c.node.Close())
					nowhere := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, true })
					offline := testkit.Wrap(must(node.Open(node.Config{Dir: "/data", FS: disk, Connect: nowhere.Connect})))
					id := must(offline.Strands()[0].Queue(ctx, payment, strandline.Key("rent")))
					c.Succeeds(offline.Close())
					c.node = c.OpenOn(disk, nil)
					c.phone = c.node.Strands()[0]
					c.ends(id, strandline.Committed, 2)
				})
			})
		}
	}
}

func TestAReadJustBeforeAWriteShowsThatItFollowsAForgetting(t *testing.T) {
	for _, noCopy := range []bool{false, true} {
		atTill(t, func(c *till) {
			ctx := c.Context()
			c.node = c.OpenOn(vfs.NewMem(), nil)
			c.phone = must(c.node.Join(ctx, c.Link(strandline.InviteOptions{Can: "write"}), strandline.JoinOptions{NoCopy: noCopy}))
			time.Sleep(2 * tillsKeyLife)
			must(c.Voter.ForgetKeys(ctx))
			must(c.phone.Query(ctx, strandline.SQL("SELECT * FROM payments")))
			c.ends(must(c.phone.Queue(ctx, payment, strandline.Key("rent"))), strandline.Committed, 1)
		})
	}
}
