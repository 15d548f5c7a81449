package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
)

// leaveBeforeVerdict makes a write whose caller goes just before the answer comes, and returns its id.
func (d *device) leaveBeforeVerdict(key, sql string) string {
	d.Helper()
	d.mustExec("UPDATE t SET pad = NULL")
	ctx, cancel := context.WithCancel(d.Context())
	defer time.AfterFunc(oneWay, cancel).Stop()
	_, err := d.strand().Submit(ctx, strand.Request{Program: d.program(sql), Key: key})
	if !errors.Is(err, failure.UnknownOutcome) {
		d.Fatal("a write whose caller left gave", err)
	}
	return failure.From(err).ID
}

func TestARecoveryThatLosesNothingChangesNoVerdict(t *testing.T) {
	const overdraw = "UPDATE t SET n = n - 100"
	run(t, 1, 1, func(c *cluster) {
		server, phone := c.devices[0], c.devices[1]
		box := phone.strand().Outbox()
		c.isolate(phone)
		cancelled := phone.queueUnder("cancelled", increment)
		c.must(box.Cancel(c.Context(), cancelled))
		c.net.SetFate(healthy)
		phone.settled(cancelled)
		c.must(box.Dismiss(c.Context(), cancelled))

		phone.settled(phone.queueUnder("cancelled", increment))
		phone.settled(phone.queueUnder("overdrawn", overdraw))
		phone.settled(phone.queue(fmt.Sprintf("UPDATE t SET n = require(0, '%s')", strings.Repeat("why ", 200))))
		phone.settled(phone.leaveBeforeVerdict("late", overdraw))
		phone.settled(phone.leaveBeforeVerdict("", overdraw))
		phone.settled(phone.leaveBeforeVerdict("overdrawn", increment))
		phone.mustExec(increment) // the leader forgets the direct writes before it
		before, err := box.List()
		c.must(err)

		server.restoreAndRecover(server.image())
		phone.follow(server)
		phone.awaitFresh(1)
		for _, was := range before {
			if w := phone.settled(was.ID); was.Reason == nil || w.Reason == nil || *failure.From(w.Reason) != *failure.From(was.Reason) {
				c.Errorf("under the key %q, %q became %q", w.Key, was.Reason, w.Reason)
			}
		}
	})
}

func TestAConflictThatIsSentAgainNamesItsStatement(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		phone.awaitFresh(0)
		tx := phone.beginOptimistically()
		for _, sql := range []string{"SELECT 1", "SELECT n FROM t", increment} {
			_, err := tx.Run(c.Context(), programs.Statement{SQL: sql})
			c.must(err)
		}
		voter.mustExec(increment)
		lost := false
		c.overhear(func(e *wire.Envelope) bool {
			lose := !lost && len(e.GetVerdicts().GetVerdicts()) > 0
			lost = lost || lose
			return lose
		}, func() {
			_, err := tx.Finish(c.Context(), true)
			if !errors.Is(err, failure.Conflict) || failure.From(err).Statement != 2 || !strings.Contains(err.Error(), "statement 2") {
				c.Errorf("it gave %v, at statement %d", err, failure.From(err).Statement)
			}
		})
		if !lost {
			c.Fatal("no verdict was lost")
		}
	})
}

func TestARemovedSleeperStopsSendingWhatVotersWillNotTake(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		c.isolate(phone)
		large, err := phone.strand().Outbox().Add(c.Context(), phone.withBlob(1<<20), "", time.Time{})
		c.must(err)
		small := phone.queue(increment)
		phone.stop()
		voter.remove(phone)
		// Each upload takes long enough to pass for progress.
		c.net.SetFate(func(_, _ ids.Device, lane link.Lane, _ []byte) (time.Duration, bool) {
			if lane == link.Steady {
				return 14 * time.Second, false
			}
			return oneWay, false
		})
		phone.start()
		c.eventually("the news", phone.strand().Removed)
		time.Sleep(5 * time.Second)
		for _, id := range []string{large, small} {
			if w, err := phone.strand().Outbox().Get(id); err != nil || !errors.Is(w.Reason, failure.Removed) {
				c.Errorf("%s is %s: %v, %v", id, w.State, w.Reason, err)
			}
		}
	})
}

func TestAWriteThatLaterOnesPassedGetsItsKeysOutcome(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		server, phone := c.devices[0], c.devices[1]
		serverBackup := server.image()
		c.isolate(phone)
		first := phone.queueUnder("k", increment)
		phoneBackup := phone.snapshot()
		c.net.SetFate(healthy)
		later := phone.queue("UPDATE t SET pad = 1")
		phone.settled(later)
		c.must(phone.strand().Outbox().Dismiss(c.Context(), first))
		phone.stop() // or the recovery would go on from its replica
		server.restoreAndRecover(serverBackup)
		phone.start()
		phone.follow(server)
		phone.awaitFresh(0)
		phone.settled(later)
		repeat, err := phone.execUnder("k", increment)
		c.must(err)

		phone.stop()
		phone.fs = phoneBackup
		phone.copyFolder()
		phone.start()
		phone.follow(server)
		if w := phone.settled(first); w.Position != repeat.Position {
			c.Errorf("its key committed at %d, and it is %s: %v", repeat.Position, w.State, w.Reason)
		}
		server.wantCount(strand.Fresh, 1)
	})
}
