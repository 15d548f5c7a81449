package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Nothing tells the only voter that it was rolled back, and the phone's replica may never have had the lost commits.
func TestQueuedWritesThatTheVotersLostAreSentAgainInOrder(t *testing.T) {
	appendDigit := func(digit int) string { return fmt.Sprint("UPDATE t SET n = 10 * n + ", digit) }
	for name, test := range map[string]struct{ fed, restarts, queuesMore bool }{
		"a later write, with the replica ahead":           {fed: true, queuesMore: true},
		"a later write of a new run, with the same":       {fed: true, restarts: true, queuesMore: true},
		"a later write, with the replica behind":          {queuesMore: true},
		"a later write of a new run, with the one behind": {restarts: true, queuesMore: true},
		"no later write":                {},
		"no later write, and a restart": {restarts: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				server, phone := c.devices[0], c.devices[1]
				image := server.image()
				c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					e := new(wire.Envelope)
					return oneWay, !test.fed && wire.Unmarshal(message, e) == nil && e.GetFeed() != nil
				})
				writes := []string{phone.queue(appendDigit(1)), phone.queue(appendDigit(2))}
				phone.settled(writes[1])
				if test.fed {
					phone.awaitFresh(12)
				}
				server.stop()
				time.Sleep(time.Second)
				c.net.SetFate(healthy)
				if test.restarts {
					phone.stop()
				}
				server.fs = image
				server.start()
				if test.restarts {
					for range 5 { // the log passes the place where the lost commits were
						server.mustExec("UPDATE t SET pad = random()")
					}
					phone.start()
				}
				want := int64(12)
				if test.queuesMore {
					writes, want = append(writes, phone.queue(appendDigit(3))), 123
					phone.settled(writes[2])
				}
				phone.eventually("a fresh read", func() bool { _, err := phone.count(strand.Fresh); return err == nil })
				time.Sleep(time.Minute)
				server.wantCount(strand.Fresh, want)
				for _, id := range writes {
					if w := phone.settled(id); w.State != outbox.Committed {
						c.Errorf("settled as %+v", w)
					}
				}
			})
		})
	}
}

// The roll call leaves a floor in the false history's terms, which are above any that the true one will reach.
func TestAVoterThatGoesBackToAnEarlierHistoryVotesThere(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		admin, exAdmin := c.devices[0], c.newDevice()
		exAdmin.stop()
		exAdmin.adapt = admin.adapt
		exAdmin.start()
		_, err := exAdmin.node.Join(c.Context(), admin.invite("admin"), exAdmin.name)
		c.must(err)
		exAdmin.awaitFresh(0)
		c.isolate(exAdmin)
		c.must(admin.op(roster.Grant(exAdmin.id.String(), caps.MustParse("write"))))
		_, err = exAdmin.strand().Recover(c.Context(), idsOf(c.devices[:2]...)...)
		c.must(err)
		exAdmin.mustExec(increment)
		time.Sleep(5 * time.Second)
		exAdmin.stop()
		exAdmin.copyFolder()
		exAdmin.start()
		exAdmin.awaitFresh(1)

		c.net.SetFate(healthy)
		exAdmin.haltsAndReturnsTo(admin)
		c.converge(0, exAdmin)
		c.must(admin.op(roster.Grant(exAdmin.id.String(), caps.MustParse("storage"))))
		c.awaitVoters(3, c.devices...)
		leader := c.leader()
		leader.crash()
		exAdmin.eventually("a commit", func() bool { _, err := exAdmin.exec("UPDATE t SET pad = 1"); return err == nil })
	})
}

func TestARecoveryWaitsForAVoterThatIsBrieflyOutOfReach(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, survivor := c.join("admin"), c.devices[2]
		admin.awaitFresh(0)
		c.isolate(admin)
		survivor.mustExec(increment)
		survivor.wantCount(strand.Fresh, 1)
		c.devices[0].crash()
		c.devices[1].crash()
		time.AfterFunc(13*time.Second, func() { c.net.SetFate(healthy) })
		recovery, err := admin.strand().Recover(c.Context())
		c.must(err)
		admin.wantCount(strand.Fresh, 1)
		if len(recovery.Unheard) != 2 || slices.Contains(recovery.Unheard, survivor.id) {
			c.Fatal("the recovery never heard", recovery.Unheard)
		}
	})
}
