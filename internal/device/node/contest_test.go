package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

// isHalted demands that the device commits nothing, answers only stale reads, and says why.
func (d *device) isHalted(count int64) {
	d.Helper()
	_, written := d.exec(increment)
	_, read := d.count(strand.Fresh)
	for _, err := range []error{written, read} {
		if !errors.Is(err, failure.NoQuorum) || !strings.Contains(err.Error(), "until you choose") || !d.warnsOf("until you choose") {
			d.Fatalf("%s gave %v, and warns %v", d.name, err, d.strand().Status().Warnings)
		}
	}
	d.wantCount(strand.Stale, count)
}

func TestARemovedAdminThatRemovesTheTrueVoterStopsAcknowledging(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, exAdmin := c.devices[0], c.devices[1], c.join("admin")
		exAdmin.stop()
		phone.stop()
		voter.remove(exAdmin)
		voter.stop()
		exAdmin.start()
		phone.start()
		exAdmin.mustRecover(voter)
		exAdmin.remove(voter)
		phone.follow(exAdmin)
		phone.mustExec("UPDATE t SET n = 100")
		phone.awaitFresh(100)
		voter.start()
		time.Sleep(time.Minute)
		exAdmin.isHalted(100)
		phone.isHalted(100)

		// Neither a restart out of the voter's reach nor another recovery ends that.
		voter.stop()
		queued := map[*device]string{}
		for _, d := range []*device{exAdmin, phone} {
			d.crash()
			d.start()
			queued[d] = d.queue(increment)
			d.isHalted(100)
		}
		if _, err := exAdmin.strand().Recover(c.Context()); !errors.Is(err, failure.Invalid) {
			c.Fatal("another recovery gave", err)
		}

		// What the former admin chooses binds nobody else.
		exAdmin.follow(exAdmin)
		exAdmin.settled(queued[exAdmin])
		phone.isHalted(100)

		voter.start()
		phone.follow(voter)
		if w := phone.settled(queued[phone]); w.State != outbox.Committed || len(phone.abandoned()) != 1 {
			c.Fatalf("settled as %+v, having abandoned %v", w, phone.abandoned())
		}
		voter.wantCount(strand.Fresh, 1)
		l := voter.invite("write")
		l.Key = exAdmin.recoveryKey() // the strand knows it no better than an address's
		if _, err := exAdmin.node.Join(c.Context(), l, ""); err == nil || !exAdmin.strand().Removed() {
			c.Fatal("the true strand's address gave the former admin", err)
		}
		c.eventually("a verdict", func() bool { return exAdmin.strand().Outbox().Waiting() == 0 })
		if w := exAdmin.settled(queued[exAdmin]); !errors.Is(w.Reason, failure.Removed) {
			c.Fatalf("settled as %+v", w)
		}
	})
}

func TestAVoterThatOnlyAFalseHistoryMadeAnAdminHaltsIt(t *testing.T) {
	run(t, 2, 1, func(c *cluster) {
		admin, voter, phone, exAdmin := c.devices[0], c.devices[1], c.devices[2], c.join("admin")
		admin.grant(admin, "admin")
		c.awaitVoters(1, voter)
		exAdmin.awaitFresh(0)
		c.isolate(exAdmin, phone)
		admin.remove(exAdmin)
		exAdmin.mustRecover(voter)
		exAdmin.grant(voter, "admin")
		exAdmin.remove(voter)
		phone.follow(exAdmin)
		phone.mustExec("UPDATE t SET n = 100")
		c.net.SetFate(healthy)
		phone.haltsAndReturnsTo(voter)
		exAdmin.haltsAndReturnsTo(voter)
		c.eventually("news of the removal", exAdmin.strand().Removed)
		c.converge(0, phone)
	})
}

func TestAThiefCallsNobodyBack(t *testing.T) {
	for name, test := range map[string]struct{ demoted, handsOn, noPages, founderSleeps bool }{
		"whose device was demoted before its removal": {demoted: true},
		"who hands the strand to another device":      {handsOn: true},
		"before the removal has been copied":          {noPages: true},
		"while the copy waits for the admin":          {noPages: true, founderSleeps: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				stolen, phone, admin := c.devices[0], c.devices[1], c.join("admin")
				stolen.stop()
				admin.mustRecover()
				if test.demoted {
					admin.grant(stolen, "write")
				}
				if test.founderSleeps || !test.noPages {
					admin.remove(stolen)
				}
				inside := map[ids.Device]bool{admin.id: true, phone.id: true}
				fate := func(split bool) {
					c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
						e := new(wire.Envelope)
						isCopy := from == phone.id && to == admin.id && wire.Unmarshal(message, e) == nil && e.GetCall().GetPages() != nil
						return oneWay, test.noPages && isCopy || split && inside[from] != inside[to]
					})
				}
				fate(true)
				phone.follow(admin)
				time.Sleep(time.Minute)
				if test.founderSleeps {
					admin.stop()
				} else if test.noPages {
					admin.remove(stolen)
				}

				stolen.start()
				stolen.remove(admin)
				thief := stolen
				if test.handsOn {
					thief = c.join("admin,storage")
					c.awaitVoters(2, thief)
					stolen.grant(stolen, "admin")
					c.awaitVoters(1, thief)
				}
				thief.mustExec("UPDATE t SET n = 100")
				fate(false)
				time.Sleep(5 * time.Minute)
				phone.isHalted(0)
				thief.wantCount(strand.Fresh, 100)
			})
		})
	}
}

func TestAThiefDoesNotCallAHostBackByItsAddress(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		stolen, admin, host := c.devices[0], c.join("admin"), c.newHost(node.HostQuota{})
		c.must(stolen.node.Enlist(c.Context(), host.node.HostAddress(), stolen.hostLink(), 0))
		c.awaitVoters(2, host)
		stolen.grant(host, "read")
		c.awaitVoters(1, stolen)
		host.awaitFresh(0)
		stolen.stop()
		admin.mustRecover()
		admin.remove(stolen)
		c.must(admin.node.Enlist(c.Context(), host.node.HostAddress(), admin.hostLink(), 0))
		admin.mustExec(increment)
		host.awaitFresh(1)

		c.isolate(stolen)
		stolen.start()
		stolen.remove(admin)
		c.net.SetFate(healthy)
		time.Sleep(time.Minute)
		admin.follow(admin)
		_ = stolen.node.Enlist(c.Context(), host.node.HostAddress(), stolen.hostLink(), 0) // the host may say that it is a member already
		time.Sleep(time.Minute)
		host.awaitFresh(1)
	})
}

func TestAHostsAddressTakesNoMembersDeviceDuringItsFirstCopy(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, exAdmin, sleeper := c.devices[0], c.join("admin"), c.newHost(node.HostQuota{})
		exAdmin.stop()
		voter.remove(exAdmin)
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			return oneWay, wire.Unmarshal(message, e) == nil && e.GetCall().GetPages() != nil
		})
		_, err := sleeper.node.Join(c.Context(), voter.invite("write"), sleeper.name)
		c.must(err)
		voter.stop()
		c.net.SetFate(healthy)
		exAdmin.start()
		exAdmin.mustRecover(voter)
		exAdmin.remove(voter)
		if err := exAdmin.node.Enlist(c.Context(), sleeper.node.HostAddress(), exAdmin.hostLink(), 0); !errors.Is(err, failure.Forbidden) {
			c.Fatal("enlisting the member's device gave", err)
		}
		queued := sleeper.queue(increment)
		voter.start()
		if w := sleeper.settled(queued); w.State != outbox.Committed {
			c.Fatalf("settled as %+v", w)
		}
	})
}
