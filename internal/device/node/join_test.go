package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
)

func TestAJoinWaitsForSilentVotersButNotForOfflineOnes(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		invitation, phone := c.devices[0].invite("write"), c.newDevice()
		c.devices[1].stop()
		c.devices[2].stop()
		began := time.Now()
		if _, err := phone.node.Join(c.Context(), invitation, "phone"); !errors.Is(err, failure.NoQuorum) || time.Since(began) > 5*time.Second {
			c.Fatalf("with two voters offline: %v after %v", err, time.Since(began))
		}

		c.devices[1].start()
		c.isolate(phone)
		time.AfterFunc(10*time.Second, func() { c.net.SetFate(healthy) })
		_, err := phone.node.Join(c.Context(), invitation, "phone")
		c.must(err)
	})
}

func (d *device) isRefused(l invite.Link, want error) {
	d.Helper()
	if _, err := d.node.Join(d.Context(), l, d.name); !errors.Is(err, want) {
		d.Fatalf("joining gave %v, want %v", err, want)
	}
}

// The link lasts a day, and the strand's time stands still for the first 30 hours of it.
func TestALinkStaysExpiredWhenTheClockCatchesUp(t *testing.T) {
	for name, meanwhile := range map[string]func(voter, phone *device, l invite.Link){
		"it was refused": func(voter, phone *device, l invite.Link) {
			phone.isRefused(l, failure.InviteExpired)
			voter.crash()
			voter.start()
		},
		"something else committed": func(voter, _ *device, _ invite.Link) {
			voter.mustExec(increment)
			voter.crash()
			voter.start()
		},
		"nothing happened": func(*device, *device, invite.Link) {},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				voter := c.devices[0]
				voter.clockError.Store(int64(30 * time.Hour))
				voter.mustExec(increment)
				voter.clockError.Store(0)
				prompt, late := voter.invite("write"), voter.invite("write")

				time.Sleep(23 * time.Hour)
				punctual := c.newDevice()
				_, err := punctual.node.Join(c.Context(), prompt, punctual.name)
				c.must(err)
				punctual.stop()

				time.Sleep(2 * time.Hour)
				phone := c.newDevice()
				meanwhile(voter, phone, late)
				time.Sleep(6 * time.Hour)
				phone.isRefused(late, failure.InviteExpired)
				c.join("write")
			})
		})
	}
}

func TestALinkOutlivesTheCorrectionOfTheOnlyVotersClock(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, phone := c.devices[0], c.newDevice()
		voter.clockError.Store(int64(-72 * time.Hour))
		l := voter.invite("write")
		voter.clockError.Store(0)
		time.Sleep(23 * time.Hour)
		_, err := phone.node.Join(c.Context(), l, phone.name)
		c.must(err)
	})
}

func TestALinkOutlivesARecoveryByTheVoterThatMadeIt(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		admin, phone := c.devices[0], c.newDevice()
		l := admin.invite("write")
		l.Admin = admin.id
		c.devices[1].crash()
		time.Sleep(time.Minute)
		_, err := admin.strand().Recover(c.Context())
		c.must(err)
		_, err = phone.node.Join(c.Context(), l, phone.name)
		c.must(err)
	})
}

func TestALinkOutlivesARecoveryByTheAdminWhoMadeIt(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		admin, phone := c.join("admin"), c.newDevice()
		l := admin.invite("write")
		l.Admin = admin.id
		admin.wantCount(strand.Fresh, 0)
		c.devices[0].crash()
		c.devices[1].crash()
		time.Sleep(time.Minute)
		_, err := admin.strand().Recover(c.Context())
		c.must(err)
		_, err = phone.node.Join(c.Context(), l, phone.name)
		c.must(err)
		phone.mustExec(increment)
	})
}

// This link doesn't name the admin, so its holder can't tell the recovery from a false one.
func TestALinkFromBeforeARecoveryByANonVoterIsRefusedAtOnce(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, phone := c.join("admin"), c.newDevice()
		old := admin.invite("write")
		admin.wantCount(strand.Fresh, 0)
		c.devices[0].crash()
		time.Sleep(time.Minute)
		_, err := admin.strand().Recover(c.Context())
		c.must(err)

		began := time.Now()
		phone.isRefused(old, failure.InviteInvalid)
		if took := time.Since(began); took > 5*time.Second {
			c.Fatal("the refusal took", took)
		}
		_, err = phone.node.Join(c.Context(), admin.invite("write"), phone.name)
		c.must(err)
	})
}

func TestAJoinerIgnoresAFalseRecovery(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		l, phone := c.devices[0].invite("write"), c.newDevice()
		lieTo := c.devices[3].forgeRecovery()
		c.isolate(c.devices[:3]...)
		for i := range 10 {
			time.AfterFunc(time.Duration(i)*time.Second, func() { lieTo(phone) })
		}
		time.AfterFunc(10*time.Second, func() { c.net.SetFate(healthy) })
		_, err := phone.node.Join(c.Context(), l, phone.name)
		c.must(err)
	})
}
