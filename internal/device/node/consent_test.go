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
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// waitsForConsent has the device try to write for ten minutes. It must be refused in time, be told what to do,
// keep its stale reads, and send nothing to the device that recovered.
func (d *device) waitsForConsent(founder *device, count int64) {
	d.Helper()
	for range 10 {
		time.Sleep(time.Minute)
		began := time.Now()
		if _, err := d.exec(increment); !errors.Is(err, failure.NoQuorum) || time.Since(began) > 5*time.Second {
			d.Fatalf("after %v a write gave %v", time.Since(began), err)
		}
	}
	if _, err := d.count(strand.Fresh); err == nil || !strings.Contains(err.Error(), "strandline join") || !d.warnsOf("strandline join") {
		d.Fatalf("a fresh read gave %v, and the status warns %v", err, d.strand().Status().Warnings)
	}
	d.wantCount(strand.Stale, count)
	if n, err := founder.count(strand.Fresh); n != count || err != nil {
		d.Fatalf("the recovered strand counts %d (%v)", n, err)
	}
}

// cutOffWith isolates some devices, and fails the test if the sleeper sends a write to the founder.
func (c *cluster) cutOffWith(founder, sleeper *device, others ...*device) {
	inside := map[ids.Device]bool{founder.id: true, sleeper.id: true}
	for _, d := range others {
		inside[d.id] = true
	}
	c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		if e := new(wire.Envelope); from == sleeper.id && to == founder.id && wire.Unmarshal(message, e) == nil && e.GetSubmit() != nil {
			c.Error("the sleeper sent a write to the device that recovered")
		}
		return oneWay, inside[from] != inside[to]
	})
}

func TestARemovedAdminCapturesNoSleeper(t *testing.T) {
	for name, accomplice := range map[string]bool{"alone": false, "with ex-voters that follow it": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				admin, exAdmin, sleeper := c.devices[0], c.join("admin"), c.join("write")
				exAdmin.awaitFresh(0)
				exAdmin.stop()
				sleeper.stop()
				var exVoters []*device
				if accomplice {
					exVoters = c.devices[1:3]
					for _, d := range exVoters {
						image := d.image()
						admin.remove(d)
						d.stop()
						d.fs = image
						c.must(d.fs.Remove("/data/seal"))
					}
				}
				admin.remove(exAdmin)
				c.cutOffWith(exAdmin, sleeper, exVoters...)
				exAdmin.start()
				exAdmin.mustRecover(c.devices[:3]...)
				for _, d := range exVoters {
					d.start()
					d.follow(exAdmin)
				}
				sleeper.start()
				queued := sleeper.queue(increment)
				sleeper.waitsForConsent(exAdmin, 0)

				c.net.SetFate(healthy)
				if w := sleeper.settled(queued); w.State != outbox.Committed || len(sleeper.abandoned()) > 0 {
					c.Fatalf("settled as %+v, having abandoned %v", w, sleeper.abandoned())
				}
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

// The sleeper knows no other voter, and the backup knows nothing of the removal.
func TestAFormerOnlyVoterCannotConfirmItsOwnRecovery(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, sleeper := c.devices[0], c.devices[1]
		sleeper.awaitFresh(0)
		sleeper.stop()
		heir := c.join("admin")
		backup := founder.image()
		founder.grant(heir, "admin,storage")
		c.awaitVoters(2, heir)
		heir.remove(founder)
		c.cutOffWith(founder, sleeper)
		founder.restoreAndRecover(backup)
		sleeper.start()
		sleeper.queue(increment)
		sleeper.waitsForConsent(founder, 0)

		c.net.SetFate(healthy)
		c.converge(1, heir)
		c.eventually("the founder hears of its removal", founder.strand().Removed)
	})
}

func TestAMemberFollowsARecoveryByALinkThatStaysUnused(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		phone.awaitFresh(0)
		member := phone.strand().Member()
		phone.stop()
		admin := c.join("admin") // whom the phone has never heard of
		c.devices[0].crash()
		admin.mustRecover()
		c.cutOffWith(admin, phone)
		phone.start()
		queued := phone.queue(increment)
		phone.waitsForConsent(admin, 0)

		c.net.SetFate(healthy)
		l := admin.invite("write")
		_, err := phone.node.Join(c.Context(), l, "another name")
		c.must(err)
		phone.crash()
		phone.start()
		if w := phone.settled(queued); w.State != outbox.Committed || phone.strand().Member() != member || phone.warnsOf("strandline join") {
			c.Fatalf("settled as %+v for %s, with the warnings %v", w, phone.strand().Member(), phone.strand().Status().Warnings)
		}
		phone.awaitFresh(1)
		_, err = c.newDevice().node.Join(c.Context(), l, "newcomer")
		c.must(err)
	})
}

func TestASleeperFollowsARecoveryThatTheVotersHaveConfirmed(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		sleeper := c.devices[3]
		sleeper.stop()
		admin := c.join("admin")
		c.isolate(admin)
		admin.mustRecover(c.devices[:3]...)
		admin.mustExec(increment)
		c.net.SetFate(healthy)
		c.converge(1, c.devices[:3]...)
		for _, d := range c.devices[:3] {
			d.crash()
			d.start()
		}
		sleeper.start()
		sleeper.awaitFresh(1)
		if sleeper.warnsOf("not confirmed") {
			c.Fatal("the sleeper warns", sleeper.strand().Status().Warnings)
		}
	})
}

func TestALinkFromARecoveryThatIsKnownToBeFalseIsRefused(t *testing.T) {
	for name, knower := range map[string]bool{"to the voters": false, "to the device itself": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				admin, phone, exAdmin := c.devices[0], c.devices[1], c.join("admin")
				c.isolate(exAdmin)
				admin.remove(exAdmin)
				phone.awaitFresh(0)
				exAdmin.mustRecover(admin)
				if knower {
					admin.stop()
				}
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return oneWay, from != phone.id && to != phone.id
				})
				if !knower { // it is shown no more than the sleeper that it was
					phone.stop()
					phone.empty()
					phone.start()
					c.eventually("a ticket", func() bool { admin.mustExec("UPDATE t SET pad = random()"); return len(phone.node.Strands()) > 0 })
				}
				if _, err := phone.node.Join(c.Context(), exAdmin.invite("write"), ""); !errors.Is(err, failure.Forbidden) {
					c.Fatal("the link gave", err)
				}
			})
		})
	}
}

func TestALinkTakesADeviceFromAFalseRecoveryToATrueOne(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone, exAdmin := c.devices[1], c.join("admin")
		phone.awaitFresh(0)
		c.isolate(exAdmin, phone)
		admin := c.join("admin")
		admin.remove(exAdmin)
		admin.awaitFresh(0)
		c.devices[0].crash()
		admin.mustRecover()
		admin.mustExec(increment)
		exAdmin.mustRecover()
		phone.follow(exAdmin)
		phone.mustExec("UPDATE t SET n = 100")

		c.net.SetFate(healthy)
		phone.follow(admin)
		for range 10 {
			phone.awaitFresh(1)
			time.Sleep(time.Minute)
		}
	})
}

func TestARemovedAdminThatRecoversAfterATrueRecoveryLearnsOfItsRemoval(t *testing.T) {
	for name, test := range map[string]struct{ votersReturn, knowsFounder bool }{
		"from the voters that it knew": {votersReturn: true},
		"from the admin that it knew":  {knowsFounder: true},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				voters, exAdmin := c.devices[:3], c.join("admin")
				exAdmin.awaitFresh(0)
				if !test.knowsFounder {
					exAdmin.stop()
				}
				admin := c.join("admin")
				if test.knowsFounder {
					exAdmin.awaitFresh(0)
					exAdmin.stop()
				}
				admin.remove(exAdmin)
				admin.awaitFresh(0)
				for _, d := range voters {
					d.stop()
				}
				admin.mustRecover()
				admin.stop()
				exAdmin.start()
				queued := exAdmin.queue(increment)
				exAdmin.mustRecover()
				exAdmin.settled(queued)

				c.isolate(exAdmin)
				admin.start()
				if test.votersReturn {
					for _, d := range voters {
						d.start()
						d.follow(admin)
					}
				}
				c.net.SetFate(healthy)
				c.eventually("news of the removal", exAdmin.strand().Removed)
				c.eventually("a verdict", func() bool { return exAdmin.strand().Outbox().Waiting() == 0 })
				if w := exAdmin.settled(queued); !errors.Is(w.Reason, failure.Removed) {
					c.Fatalf("settled as %+v", w)
				}
			})
		})
	}
}

func TestAnEmptiedDeviceTakesNoRecoveryFromATicket(t *testing.T) {
	run(t, 2, 1, func(c *cluster) {
		exAdmin, other, phone := c.devices[0], c.devices[1], c.devices[2]
		exAdmin.grant(other, "admin,storage")
		phone.awaitFresh(0)
		phone.empty()
		backup := exAdmin.image()
		other.remove(exAdmin)
		other.stop()
		exAdmin.restoreAndRecover(backup)
		c.cutOffWith(exAdmin, phone)
		phone.start()
		c.eventually("a ticket", func() bool {
			exAdmin.strand().Router().SendTicket(phone.id)
			return len(phone.node.Strands()) > 0
		})
		phone.queue(increment)
		time.Sleep(10 * time.Minute)
		exAdmin.wantCount(strand.Fresh, 0)
	})
}

func TestAHostFollowsOnlyTheRecoveryOfAnAdminThatItKnows(t *testing.T) {
	for name, removed := range map[string]bool{"an admin": false, "a removed admin": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				founder, admin, host := c.devices[0], c.join("admin"), c.newDevice()
				host.stop()
				host.quota = new(node.HostQuota)
				host.start()
				c.must(founder.node.Enlist(c.Context(), host.node.HostAddress(), founder.invite("read,storage"), 0))
				c.awaitVoters(2, host)
				admin.awaitFresh(0)
				c.isolate(admin)
				if removed {
					// The host has only stored the removal, and never hears that it has committed.
					leader := c.leader()
					founder.mustExec("UPDATE t SET pad = 0")
					cut := time.Now().Add(oneWay)
					c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
						return oneWay, from == admin.id || to == admin.id || from == leader.id && time.Now().After(cut)
					})
					c.must(founder.op(roster.Grant(admin.id.String(), caps.MustParse("write"))))
				}
				founder.crash()
				admin.mustRecover(host)
				c.net.SetFate(healthy)
				time.Sleep(time.Minute)
				if _, err := host.count(strand.Fresh); !errors.Is(err, failure.NoQuorum) {
					c.Fatal("unasked, the host gave", err)
				}
				err := admin.node.Enlist(c.Context(), host.node.HostAddress(), admin.invite("read,storage"), 0)
				if removed != errors.Is(err, failure.Forbidden) || !removed && err != nil {
					c.Fatal("enlisting the host gave", err)
				}
				if _, err := host.count(strand.Fresh); removed != (err != nil) {
					c.Fatal("the host then gave", err)
				}
			})
		})
	}
}

func TestAVoterThatWasEmptiedBeforeARecoveryIsToldHowToRejoin(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, emptied := c.join("admin"), c.devices[1]
		c.devices[0].crash()
		emptied.empty()
		admin.mustRecover()
		admin.grant(emptied, "write,storage")
		emptied.start()
		c.eventually("advice", func() bool {
			admin.strand().Router().SendTicket(emptied.id)
			if len(emptied.node.Strands()) == 0 {
				return false
			}
			_, err := emptied.count(strand.Fresh)
			return errors.Is(err, failure.NoQuorum) && strings.Contains(err.Error(), "strandline join") && emptied.warnsOf("strandline join")
		})
		emptied.follow(admin)
		c.awaitVoters(2, emptied)
	})
}

func TestAStolenVoterDoesNotCallBackTheRecoveryThatRemovedIt(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		stolen, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		stolen.stop()
		admin.mustRecover()
		admin.remove(stolen)
		admin.mustExec(increment)
		phone.follow(admin)
		phone.awaitFresh(1)

		c.isolate(stolen)
		stolen.start()
		stolen.remove(admin)
		stolen.mustExec("UPDATE t SET n = 100")
		c.net.SetFate(healthy)
		time.Sleep(10 * time.Minute)
		// Their users' choice would also undo a call back, so this comes first.
		admin.isHalted(1)
		phone.isHalted(1)
		admin.follow(admin)
		phone.follow(admin)
		time.Sleep(10 * time.Minute)
		for _, d := range []*device{admin, phone} {
			if d.wantCount(strand.Fresh, 1); !d.warnsOf("reject the recovery") {
				c.Fatal(d.name, "warns", d.strand().Status().Warnings)
			}
		}

		// Had it been the other way round, the user would know.
		phone.follow(stolen)
		phone.awaitFresh(100)
	})
}

func TestARemovedAdminKeepsWhatItCommittedOnItsOwnHistory(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, exAdmin := c.devices[0], c.join("admin")
		c.isolate(exAdmin)
		voter.remove(exAdmin)
		exAdmin.mustRecover(voter)
		exAdmin.mustExec(increment)
		c.net.SetFate(healthy)
		exAdmin.haltsAndReturnsTo(voter)
		c.eventually("a copy", func() bool { return len(exAdmin.abandoned()) == 1 && exAdmin.warnsOf(exAdmin.abandoned()[0]) })
	})
}
