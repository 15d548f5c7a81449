package node_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAHostsAddressIsNoConsentForItsOwnMember(t *testing.T) {
	for name, noCopy := range map[string]bool{"with a copy": false, "with none": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				voter, exAdmin, sleeper := c.devices[0], c.join("admin"), c.newDevice()
				sleeper.stop()
				sleeper.quota = new(node.HostQuota)
				sleeper.start()
				join := sleeper.node.Join
				if noCopy {
					join = sleeper.node.JoinWithoutCopy
				}
				_, err := join(c.Context(), voter.invite("write"), sleeper.name)
				c.must(err)
				sleeper.mustExec("UPDATE t SET n = 0")
				time.Sleep(time.Minute) // for its copy, or its outline
				exAdmin.awaitFresh(0)
				exAdmin.stop()
				sleeper.stop()
				voter.remove(exAdmin)
				voter.stop()
				exAdmin.start()
				sleeper.start()
				queued := sleeper.queue(increment)
				exAdmin.mustRecover(voter)
				exAdmin.remove(sleeper)
				err = exAdmin.node.Enlist(c.Context(), sleeper.node.HostAddress(), exAdmin.invite("read,storage"), 0)
				if !errors.Is(err, failure.Forbidden) {
					c.Fatal("enlisting the member's device gave", err)
				}
				voter.start()
				if w := sleeper.settled(queued); w.State != outbox.Committed {
					c.Fatalf("settled as %+v", w)
				}
				voter.awaitFresh(1)
			})
		})
	}
}

func (d *device) hostLink() invite.Link {
	d.Helper()
	public, key, err := ed25519.GenerateKey(nil)
	d.must(err)
	d.must(d.op(roster.Invite(roster.Offer{Key: public, Kind: roster.NewHost, Lifetime: time.Hour})))
	return invite.Link{Strand: d.strand().ID(), Name: "s", Key: key, View: d.strand().View()}
}

func TestAHostThatAFalseHistoryAdmitsAgainStillGoesBack(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voters := c.devices[:3:3]
		exAdmin, host := c.join("admin"), c.newDevice()
		host.stop()
		host.quota = new(node.HostQuota)
		host.start()
		c.must(voters[0].node.Enlist(c.Context(), host.node.HostAddress(), voters[0].hostLink(), 0))
		c.awaitVoters(4, host)
		exAdmin.awaitFresh(0)
		exAdmin.stop()
		host.stop()
		voters[0].remove(exAdmin)
		for _, d := range voters {
			d.stop()
		}
		exAdmin.start()
		host.start()
		exAdmin.mustRecover(voters...)
		exAdmin.remove(host)
		c.must(exAdmin.node.Enlist(c.Context(), host.node.HostAddress(), exAdmin.hostLink(), 0))
		host.awaitFresh(0)
		for _, d := range voters {
			d.start()
		}
		voters[0].awaitFresh(0)
		voters[0].mustExec(increment)
		c.eventually("a warning", func() bool { return host.warnsOf("reject the recovery") })
		c.must(voters[0].node.Enlist(c.Context(), host.node.HostAddress(), voters[0].hostLink(), 0))
		host.awaitFresh(1)
	})
}

func TestARemovedAdminThatAnEarlierReleaseLeftOnItsOwnHistorySettlesItsOutbox(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, exAdmin := c.devices[0], c.join("admin")
		exAdmin.stop()
		voter.remove(exAdmin)
		voter.stop()
		exAdmin.start()
		first := exAdmin.queue(increment)
		exAdmin.mustRecover(voter)
		exAdmin.settled(first)
		c.must(exAdmin.strand().Admission().Remember(func(m *wire.Membership) { m.Removed, m.Notices = true, nil }))
		exAdmin.stop()
		exAdmin.start()
		second := exAdmin.queue(increment)
		voter.start()
		exAdmin.returnTo(voter)
		c.eventually("verdicts", func() bool { return exAdmin.strand().Outbox().Waiting() == 0 })
		for _, id := range []string{first, second} {
			if w := exAdmin.settled(id); !errors.Is(w.Reason, failure.Removed) {
				c.Errorf("settled as %+v", w)
			}
		}
	})
}

func TestAStolenVoterDoesNotCallBackADeviceWithNoCopy(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		stolen, admin, phone := c.devices[0], c.join("admin"), c.newDevice()
		_, err := phone.node.JoinWithoutCopy(c.Context(), stolen.invite("write"), phone.name)
		c.must(err)
		time.Sleep(time.Minute)
		stolen.stop()
		admin.mustRecover()
		admin.remove(stolen)
		phone.follow(admin)
		phone.mustExec(increment)
		time.Sleep(time.Minute)

		c.isolate(stolen)
		stolen.start()
		stolen.remove(admin)
		c.net.SetFate(healthy)
		time.Sleep(5 * time.Minute)
		// Their users' choice would also undo a call back, so this comes first.
		admin.isHalted(1)
		if _, err := phone.exec(increment); !errors.Is(err, failure.NoQuorum) {
			c.Fatal("before its user chose, the phone's write gave", err)
		}
		admin.follow(admin)
		phone.follow(admin)
		time.Sleep(5 * time.Minute)
		phone.mustExec(increment)
		admin.awaitFresh(2)
	})
}

func TestARemovedMemberThatAnEarlierReleaseLeftOnAFalseHistorySettlesItsOutbox(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, exAdmin := c.devices[0], c.devices[1], c.join("admin")
		phone.stop()
		exAdmin.stop()
		voter.remove(phone)
		voter.remove(exAdmin)
		voter.stop()
		exAdmin.start()
		exAdmin.mustRecover(voter)
		phone.start()
		phone.follow(exAdmin)
		first := phone.queue(increment)
		phone.settled(first)
		phone.awaitFresh(1)
		c.must(phone.strand().Admission().Remember(func(m *wire.Membership) { m.Removed, m.Notices = true, nil }))
		exAdmin.stop()
		phone.stop()
		phone.start()
		second := phone.queue(increment)
		voter.start()
		phone.returnTo(voter)
		c.eventually("verdicts", func() bool { return phone.strand().Outbox().Waiting() == 0 })
		for _, id := range []string{first, second} {
			if w := phone.settled(id); !errors.Is(w.Reason, failure.Removed) {
				c.Errorf("settled as %+v", w)
			}
		}
	})
}
