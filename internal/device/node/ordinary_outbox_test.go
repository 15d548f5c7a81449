package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// No backup is restored in any of these, so nothing may pass for a revived write.
func TestTheWritesOfSeveralRunsCommitAfterOrdinaryEvents(t *testing.T) {
	rejoin := func(c *cluster, phone *device) {
		s, err := phone.node.Join(c.Context(), c.devices[0].invite("write"), "again")
		c.must(err)
		c.must(s.WaitReady(c.Context()))
	}
	type event func(c *cluster, phone *device)
	for name, test := range map[string]struct{ before, after, online event }{
		"restarts":       {},
		"a dropped copy": {before: func(c *cluster, phone *device) { c.must(phone.strand().DropCopy(c.Context())) }},
		"joining again after a removal": {before: func(c *cluster, phone *device) {
			c.devices[0].remove(phone)
			c.eventually("news of the removal", phone.strand().Removed)
			rejoin(c, phone)
		}},
		"joining again after forgetting": {before: func(c *cluster, phone *device) {
			c.must(phone.node.Forget(phone.strand()))
			rejoin(c, phone)
		}},
		"joining again with no copy": {before: func(c *cluster, phone *device) {
			c.must(phone.node.Forget(phone.strand()))
			_, err := phone.node.JoinWithoutCopy(c.Context(), c.devices[0].invite("write"), "again")
			c.must(err)
		}},
		"a recovery": {after: func(c *cluster, _ *device) {
			c.devices[0].crash()
			c.devices[2].mustRecover()
		}, online: func(c *cluster, phone *device) { phone.follow(c.devices[2]) }},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone, admin := c.devices[1], c.join("admin")
				c.overhear(func(e *wire.Envelope) bool { return e.GetFeed() != nil }, func() { // so no replica places what follows
					c.must(phone.strand().Outbox().Dismiss(c.Context(), phone.settled(phone.queue("UPDATE t SET n = 1")).ID))
				})
				if test.before != nil {
					test.before(c, phone)
				}
				c.isolate(phone)
				admin.awaitFresh(1)
				var queued []string
				for _, digit := range []string{"2", "3", "4"} {
					phone.crash()
					phone.start()
					queued = append(queued, phone.queue("UPDATE t SET n = n * 10 + "+digit))
				}
				if test.after != nil {
					test.after(c, phone)
				}
				time.Sleep(time.Second)
				phone.stop()
				c.net.SetFate(healthy)
				phone.start()
				if test.online != nil {
					test.online(c, phone)
				}
				for _, id := range queued {
					phone.wantOutcome(id, outbox.Committed)
				}
				admin.wantCount(strand.Fresh, 1234)
			})
		})
	}
}

// No leader has ever noted a commit that a release before 81810f18 sent. So nothing stands in the way of what such a release
// left queued, unless its device has since committed from another copy of the folder.
func TestWritesOfAnOlderReleaseCommitUnlessTheyAreRevivedLate(t *testing.T) {
	for name, revived := range map[string]bool{"upgraded": false, "revived": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone := c.devices[1]
				without := phone.backUp()
				c.isolate(phone)
				phone.start()
				var queued []string
				for _, digit := range []string{"2", "3", "4"} {
					phone.crash()
					phone.start()
					queued = append(queued, phone.queue("UPDATE t SET n = n * 10 + "+digit))
				}
				phone.ageOutbox()
				with := phone.backUp()
				c.net.SetFate(healthy)
				if revived {
					phone.startFrom(without)
					phone.settled(phone.queue("UPDATE t SET n = 20"))
					phone.stop()
				}
				phone.startFrom(with)
				for _, id := range queued {
					if revived {
						phone.wantOutcome(id, outbox.Rejected)
					} else {
						phone.wantOutcome(id, outbox.Committed)
					}
				}
				if revived {
					c.devices[0].wantCount(strand.Fresh, 20)
				} else {
					c.devices[0].wantCount(strand.Fresh, 234)
				}
			})
		})
	}
}

// ageOutbox leaves only what 9df918d stored: entries with no position, and no record of dismissed commits.
func (d *device) ageOutbox() {
	disk, id := d.node.Disk().Records(), d.strand().ID()
	key := func(kind byte) []byte { return slices.Concat([]byte{outbox.KeyPrefix}, id[:], []byte{kind}) }
	batch := disk.NewBatch()
	batch.Delete(key('c'))
	batch.Delete(key('h'))
	d.must(disk.Scan(key('w'), key('x'), func(key, value []byte) bool {
		w := new(wire.QueuedWrite)
		d.must(wire.Unmarshal(value, w))
		w.QueuedAfter, w.TicketTail = 0, ""
		batch.Set(key, wire.Marshal(w))
		return true
	}))
	d.must(batch.Commit(true))
}

// dropTraces leaves nothing of the dismissed writes, as if they were too old to be listed again.
func (d *device) dropTraces() {
	id, batch := d.strand().ID(), d.node.Disk().Records().NewBatch()
	prefix := slices.Concat([]byte{outbox.KeyPrefix}, id[:])
	batch.DeleteRange(slices.Concat(prefix, []byte{'d'}), slices.Concat(prefix, []byte{'e'}))
	d.must(batch.Commit(true))
}

// Its cancellation would make the leader pass over the earlier writes of its run, which are about to be sent again.
func TestAwaitingADismissedWriteSparesThoseThatARecoveryHasLost(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		phone.awaitFresh(0)
		c.must(phone.strand().DropCopy(c.Context())) // or it would hold the lost commits, and wait for its user
		time.Sleep(time.Second)
		admin.awaitFresh(0)
		c.isolate(admin)
		var kept []string
		for range 20 {
			kept = append(kept, phone.settled(phone.queue(increment)).ID)
		}
		dismissed := phone.settled(phone.queue(increment)).ID
		c.must(phone.strand().Outbox().Dismiss(c.Context(), dismissed))
		phone.dropTraces()
		voter.crash()
		phone.stop()
		c.net.SetFate(healthy)
		admin.mustRecover()
		phone.start()
		var awaiting sync.WaitGroup
		defer awaiting.Wait()
		awaiting.Go(func() {
			for range 5 { // each gives up after a while
				_, _ = phone.strand().Await(c.Context(), dismissed)
			}
		})
		time.Sleep(time.Second)
		c.overhear(func(e *wire.Envelope) bool {
			return slices.ContainsFunc(e.GetSubmit().GetTransactions(), func(tx *wire.Transaction) bool { return !tx.GetCancel() })
		}, func() {
			phone.follow(admin)
			time.Sleep(10 * time.Second)
		})
		phone.wantOutcome(dismissed, outbox.Rejected)
		for _, id := range kept {
			phone.wantOutcome(id, outbox.Committed)
		}
		admin.wantCount(strand.Fresh, 20)
	})
}
