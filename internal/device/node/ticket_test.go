package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// empty stops a device and leaves it only its key.
func (d *device) empty() {
	d.Helper()
	d.stop()
	for _, name := range []string{"kv", "pages", "seal", "pulse"} {
		d.must(d.fs.RemoveAll("/data/" + name))
	}
}

// emptyAndInterrupt leaves a voter only its key, and cuts its power again as soon as it has a ticket.
func (d *device) emptyAndInterrupt(writer *device) {
	d.Helper()
	d.empty()
	id := d.id
	d.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		return oneWay, wire.Unmarshal(message, e) != nil || to == id && e.GetStanding() != nil
	})
	d.start()
	d.eventually("a ticket", func() bool {
		_, _ = writer.exec("UPDATE t SET pad = random()")
		return len(d.node.Strands()) > 0
	})
	d.crash()
	d.net.SetFate(healthy)
	d.start()
}

func (d *device) grant(target *device, can string) {
	d.Helper()
	d.eventually("a grant", func() bool { return d.op(roster.Grant(target.id.String(), caps.MustParse(can))) == nil })
}

// Nothing that follows from the strand's id shows that a device which never voted was an admin.
func TestAnEmptiedVoterRejoinsAfterARecovery(t *testing.T) {
	for name, victim := range map[string]int{"the recovering admin": 1, "a later voter": 3} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				admin, voters := c.join("admin"), []*device{c.join("write"), c.join("write")}
				admin.mustExec(increment)
				c.converge(1, admin)
				c.devices[0].crash()
				time.Sleep(time.Minute)
				_, err := admin.strand().Recover(c.Context())
				c.must(err)
				for _, d := range voters {
					d.follow(admin)
					admin.grant(d, "write,storage")
				}
				c.awaitVoters(3, c.devices[1:]...)

				c.devices[victim].emptyAndInterrupt(c.devices[2])
				c.devices[2].mustExec(increment)
				c.converge(2, c.devices[victim])
				c.awaitVoters(3, c.devices[1:]...)
			})
		})
	}
}

// The ticket can't hold all the councils, and nobody in those that it does hold is left.
func TestAnEmptiedVoterIsSentAnotherTicket(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, extra := c.devices[0], c.devices[1]
		for range 100 {
			founder.grant(extra, "write,storage")
			c.awaitVoters(2, founder)
			founder.grant(extra, "write")
			c.awaitVoters(1, founder)
		}
		voters := []*device{c.join("admin,storage"), c.join("write,storage"), c.join("write,storage")}
		c.awaitVoters(4, voters...)
		voters[0].remove(founder)
		c.awaitVoters(3, voters...)
		founder.stop()
		extra.stop()

		voters[2].emptyAndInterrupt(voters[0])
		voters[0].mustExec(increment)
		c.converge(1, voters[2])
		voters[2].wantCount(strand.Fresh, 1)
	})
}

// It never signed the recovery, so its ticket leads only to the lost voters.
func TestANewLinkBringsBackAnEmptiedPhoneAfterARecovery(t *testing.T) {
	for name, removed := range map[string]bool{"still a member": false, "removed": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				phone, admin := c.devices[1], c.join("admin")
				c.devices[0].crash()
				time.Sleep(time.Minute)
				_, err := admin.strand().Recover(c.Context())
				c.must(err)
				admin.mustExec(increment)
				phone.follow(admin)
				c.converge(1, phone)
				time.Sleep(time.Second) // for it to subscribe: only a feed finds a phone that has been emptied

				phone.empty()
				phone.start()
				admin.mustExec(increment)
				c.eventually("a ticket", func() bool { return len(phone.node.Strands()) > 0 })
				if removed {
					admin.remove(phone)
				}
				_, err = phone.node.Join(c.Context(), admin.invite("write"), "phone")
				c.must(err)
				c.converge(2, phone)
				phone.mustExec(increment)
			})
		})
	}
}

// It is emptied before it has subscribed, so no feed brings it a ticket.
func TestANewLinkBringsBackAPhoneThatWasEmptiedAsItFollowedARecovery(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone, admin := c.devices[1], c.join("admin")
		c.devices[0].crash()
		time.Sleep(time.Minute)
		admin.mustRecover()
		admin.mustExec(increment)
		phone.follow(admin)
		c.converge(1, phone)

		phone.empty()
		phone.start()
		admin.mustExec(increment)
		_, err := phone.node.Join(c.Context(), admin.invite("write"), "phone")
		c.must(err)
		c.converge(2, phone)
		phone.mustExec(increment)
	})
}

// The strand's voter has dropped its feed by then, and doesn't know the other strand.
func TestAnyFellowMemberShowsAnEmptiedDeviceAStrandThatItOnlyFollows(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		admin, fellow, laptop := c.devices[0], c.devices[1], c.devices[2]
		other, err := fellow.node.Create(c.Context(), "other", node.CreateOptions{})
		c.must(err)
		public, key, err := ed25519.GenerateKey(nil)
		c.must(err)
		offer := roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse("write,storage"), Lifetime: time.Hour}
		_, err = other.Submit(c.Context(), strand.Request{Op: roster.Invite(offer)})
		c.must(err)
		_, err = laptop.node.Join(c.Context(), invite.Link{Strand: other.ID(), Name: "other", Key: key, View: other.View()}, "laptop")
		c.must(err)
		c.eventually("the laptop votes", func() bool { return len(other.Status().Storage) == 2 })

		laptop.empty()
		for range 3 {
			admin.mustExec(increment)
			time.Sleep(time.Minute)
		}
		laptop.start()
		c.eventually("both strands", func() bool { _ = other.Reach(c.Context()); return len(laptop.node.Strands()) == 2 })
		c.converge(3, laptop)
	})
}

// The voters have long stopped feeding it, and it has never signed the recovery.
func TestAnEmptiedPhoneFindsItsStrandsAtItsOwnRelays(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		admin, phone := c.join("admin"), c.join("write")
		phone.stop()
		phone.adapt = c.devices[0].adapt
		phone.start()
		c.devices[0].crash()
		time.Sleep(time.Minute)
		_, err := admin.strand().Recover(c.Context())
		c.must(err)
		phone.follow(admin)
		phone.awaitFresh(0)
		time.Sleep(time.Minute)

		phone.empty()
		for range 3 {
			admin.mustExec(increment)
			time.Sleep(time.Minute)
		}
		phone.start()
		c.eventually("the strand", func() bool { return len(phone.node.Strands()) == 1 })
		phone.awaitFresh(3)
		phone.mustExec(increment)

		c.must(phone.node.Forget(phone.strand()))
		time.Sleep(time.Minute)
		phone.empty()
		admin.stop()
		phone.start()
		if time.Sleep(time.Minute); len(phone.node.Strands()) > 0 {
			c.Fatal("a strand that was forgotten came back")
		}
	})
}

func TestTicketsToManyStrandsTakeSeveralRecords(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		const strands = 30
		server, phone := c.devices[0], c.newDevice()
		phone.stop()
		phone.adapt = server.adapt
		phone.start()
		for i := range strands {
			s, err := server.node.Create(c.Context(), fmt.Sprint("s", i), node.CreateOptions{})
			c.must(err)
			public, key, err := ed25519.GenerateKey(nil)
			c.must(err)
			_, err = s.Submit(c.Context(), strand.Request{Op: roster.Invite(roster.Offer{Key: public, Kind: roster.NewMember, Lifetime: time.Hour})})
			c.must(err)
			_, err = phone.node.Join(c.Context(), invite.Link{Strand: s.ID(), Name: s.Name(), Key: key, View: s.View()}, "phone")
			c.must(err)
		}
		time.Sleep(time.Minute)
		server.stop()
		phone.empty()
		phone.start()
		c.eventually("every strand", func() bool { return len(phone.node.Strands()) == strands })
	})
}

// Nothing is committed, so no leader has a reason to call it.
func TestAnEmptiedVoterOfAnIdleStrandComesBackByItself(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		time.Sleep(time.Hour)
		victim := c.devices[2]
		victim.crash()
		victim.empty()
		victim.start()
		c.awaitVoters(3, victim)
	})
}

// Its own ticket is believed before any voter's, so an old one would put it back on the history that it has left.
func TestAVoterThatIsEmptiedJustAfterItFollowedARecoveryStaysWithIt(t *testing.T) {
	for changes, after := range map[int]time.Duration{0: time.Second, 10: 14 * time.Second} {
		t.Run(fmt.Sprint(after, " after, with ", changes, " earlier changes of voters"), func(t *testing.T) {
			runRelayed(t, 5, nil, func(c *cluster, _ *relays) {
				admin, victim, other, lost := c.devices[0], c.devices[1], c.join("write"), c.devices[2:5]
				time.Sleep(time.Minute)
				for i := range changes { // each makes the node slower to file the next
					admin.grant(other, []string{"write,storage", "write"}[i%2])
					time.Sleep(9 * time.Second)
				}
				for _, d := range lost {
					d.crash()
				}
				admin.mustRecover(lost...)
				victim.follow(admin)
				followed := time.Now()
				other.follow(admin)
				admin.grant(victim, "write,storage")
				admin.grant(other, "write,storage")
				c.awaitVoters(3, admin)
				time.Sleep(after - time.Since(followed))

				victim.crash()
				victim.empty()
				victim.start()
				admin.commitsWithin(time.Minute)
				c.awaitVoters(3, victim)
				victim.awaitFresh(1)
			})
		})
	}
}

// No voter calls on a phone that it has stopped feeding, so the phone's own ticket is its only way back.
func TestAPhoneThatIsEmptiedJustAfterJoiningFindsItsStrand(t *testing.T) {
	runRelayed(t, 1, nil, func(c *cluster, _ *relays) {
		server, phone := c.devices[0], c.newDevice()
		phone.stop()
		phone.adapt = server.adapt
		phone.start()
		_, err := phone.node.Join(c.Context(), server.invite("write"), "phone")
		c.must(err)
		time.Sleep(time.Second)

		phone.empty()
		for range 3 {
			server.mustExec(increment)
			time.Sleep(time.Minute)
		}
		phone.start()
		c.eventually("the strand", func() bool { return len(phone.node.Strands()) == 1 })
		phone.awaitFresh(3)
	})
}

func TestAnAdminWhoseDiskWasEmptiedRecoversFromASurvivingVoter(t *testing.T) {
	runRelayed(t, 3, nil, func(c *cluster, _ *relays) {
		admin, phone := c.join("admin"), c.join("write")
		for _, d := range []*device{admin, phone} {
			d.stop()
			d.adapt = c.devices[0].adapt
			d.start()
		}
		phone.mustExec(increment)
		time.Sleep(2 * time.Minute)
		for _, voter := range c.devices[:3] {
			voter.crash()
		}
		for _, d := range []*device{admin, phone} {
			d.empty()
			d.start()
			c.eventually("the strand", func() bool { return len(d.node.Strands()) == 1 })
		}
		if _, err := admin.strand().Recover(c.Context()); !errors.Is(err, failure.NoQuorum) {
			c.Fatal("with no copy in reach, the recovery gave", err)
		}
		c.devices[2].start()
		if _, err := phone.strand().Recover(c.Context()); !errors.Is(err, failure.Forbidden) {
			c.Fatal("a mere member's recovery gave", err)
		}
		admin.mustRecover(c.devices[:2]...)
		admin.awaitFresh(1)
		admin.mustExec(increment)
	})
}

func TestAFounderFilesItsTicketAsSoonAsItHasAFellowVoter(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		founder := w.found(w.newNode(w.relays[0]))
		time.Sleep(time.Minute)
		hosts := []*device{w.admit(founder, w.newNode(), "write,storage"), w.admit(founder, w.newNode(), "write,storage")}
		w.awaitVoters(3, append(hosts, founder)...)
		time.Sleep(time.Second)
		founder.empty()
		time.Sleep(10 * time.Minute) // so that the idle voters have stopped calling it
		founder.start()
		w.eventually("the strand", func() bool { return len(founder.node.Strands()) == 1 })
		founder.awaitFresh(0)
	})
}

func TestAVoterThatIsEmptiedAsSoonAsItHasJoinedComesBack(t *testing.T) {
	for after := time.Duration(0); after <= time.Second; after += time.Second / 4 {
		t.Run(after.String(), func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				voters := w.foundWith(3)
				joiner := w.admit(voters[0], w.newNode(w.relays[0]), "write,storage")
				time.Sleep(after)
				joiner.empty()
				joiner.start()
				began := time.Now()
				if w.awaitVoters(4, joiner); time.Since(began) > time.Minute {
					w.Error("it took", time.Since(began))
				}
			})
		})
	}
}

func TestAnEmptiedOnlyVoterRecoversFromAMembersCopy(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		founder := w.found(w.newNode(w.relays[0]))
		_, err := founder.node.Create(w.Context(), "private", node.CreateOptions{})
		w.must(err)
		gone, behind := w.admit(founder, w.newNode(), "write"), w.admit(founder, w.newNode(), "write")
		for range 2 {
			w.admit(founder, w.newNode(), "write").stop()
		}
		furthest := w.admit(founder, w.newNode(), "write") // whom the ticket has no room for
		behind.awaitFresh(0)
		gone.stop()
		behind.stop()
		furthest.commitsWithin(time.Minute)
		furthest.awaitFresh(1)
		time.Sleep(time.Minute)
		founder.empty()
		behind.start()
		founder.start()
		if time.Sleep(time.Minute); len(founder.node.Strands()) != 1 {
			w.Fatal("it has", len(founder.node.Strands()), "strands")
		}
		founder.wantNoQuorum()
		recovery, err := founder.strand().Recover(w.Context())
		if w.must(err); recovery.Unvouched == "" {
			w.Error("nothing says whose copy it has gone on from")
		}
		founder.awaitFresh(1)
		furthest.follow(founder)
		furthest.commitsWithin(time.Minute)
	})
}

func TestARecoverersTicketNamesALivingMemberBeforeTheLostVoters(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		lost := w.foundWith(5)
		admin, phone := w.admit(lost[0], w.newNode(w.relays[0]), "admin"), w.admit(lost[0], w.newNode(), "write")
		admin.awaitFresh(1)
		for _, d := range lost {
			d.stop()
		}
		admin.mustRecover(lost...)
		phone.follow(admin)
		phone.commitsWithin(time.Minute)
		phone.awaitFresh(2)
		time.Sleep(time.Minute)
		admin.empty()
		admin.start()
		time.Sleep(time.Minute)
		_, err := admin.strand().Recover(w.Context(), idsOf(lost...)...)
		w.must(err)
		admin.awaitFresh(2)
	})
}

func TestAnEmptiedOnlyVoterMayGiveUpAStrandThatNobodyHolds(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		founder := w.found(w.newNode(w.relays[0]))
		w.admit(founder, w.newNode(), "write").stop()
		if time.Sleep(time.Minute); founder.strand().IsLostWithItsDisk() {
			w.Fatal("a sound strand could be forgotten")
		}
		founder.empty()
		founder.start()
		if time.Sleep(time.Minute); !founder.strand().IsLostWithItsDisk() {
			w.Fatal("the strand can't be forgotten")
		}
		w.must(founder.node.Forget(founder.strand()))
		_, err := founder.node.Create(w.Context(), "s", node.CreateOptions{})
		w.must(err)
		if time.Sleep(time.Minute); len(founder.node.Strands()) != 1 {
			w.Error("it has come back")
		}
	})
}
