package node_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (d *device) recoveryKey() ed25519.PrivateKey {
	public, key, err := ed25519.GenerateKey(nil)
	d.must(err)
	d.must(d.op(roster.Invite(roster.Offer{Key: public, Kind: roster.Recovery})))
	return key
}

// recoverWith is [strand.Strand.Recover] on the authority of a key.
func (d *device) recoverWith(key ed25519.PrivateKey, lost ...ids.Device) (strand.Recovery, error) {
	return d.strand().RecoverWith(d.Context(), strand.RecoverOptions{Key: key, Lost: lost, Trusts: func(ids.Device) bool { return true }})
}

func (d *device) mayNotRecoverWith(key ed25519.PrivateKey) {
	d.Helper()
	if recovery, err := d.recoverWith(key); !errors.Is(err, failure.Forbidden) {
		d.Fatalf("recovered as %+v, %v", recovery, err)
	}
}

func TestARecoveryKeyContinuesAStrandThatOnlyTheLostPhoneStored(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		lost, ben, sleeper := c.devices[0], c.devices[1], c.devices[2]
		replaced, unusedLink := lost.recoveryKey(), lost.invite("admin")
		key := lost.recoveryKey()
		lost.mustExec(increment)
		c.converge(1, ben, sleeper)
		sleeper.stop()
		lost.crash()
		time.Sleep(time.Minute)

		ben.mayNotRecoverWith(nil)
		ben.mayNotRecoverWith(replaced)
		ben.mayNotRecoverWith(unusedLink.Key)
		_, err := ben.recoverWith(key)
		c.must(err)
		if err := ben.op(roster.Remove(lost.id.String())); !errors.Is(err, failure.Forbidden) {
			c.Fatal("the recovery made its device an admin's:", err)
		}

		phone := c.newDevice()
		s, err := phone.node.Join(c.Context(), invite.Link{Strand: ben.strand().ID(), Name: "s", Key: key, View: ben.strand().View()}, "")
		c.must(err)
		c.must(s.WaitReady(c.Context()))
		phone.remove(lost)
		phone.mustExec(increment)

		// The key has been used up by now, and the lost phone turns up with a majority of its own.
		sleeper.start()
		sleeper.follow(phone)
		c.converge(2, sleeper)
		lost.start()
		time.Sleep(time.Hour)
		for _, d := range []*device{phone, ben, sleeper} {
			d.wantCount(strand.Fresh, 2)
		}
	})
}

func TestARecoveryKeyKeepsACommitThatASurvivorHasOnlyStored(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		key, member := c.devices[0].recoveryKey(), c.join("write")
		c.loseMajorityDuring(func(leader *device) { leader.mustExec(increment) })
		_, err := member.recoverWith(key)
		c.must(err)
		member.wantCount(strand.Fresh, 1)
	})
}

func TestARecoveryByARevokedKeyIsUndone(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		admin, finder, sleeper := c.devices[0], c.devices[1], c.devices[2]
		key := admin.recoveryKey()
		admin.mustExec(increment)
		c.converge(1, finder, sleeper)
		c.isolate(admin)
		admin.recoveryKey()
		admin.mustExec(increment)
		time.Sleep(time.Minute)
		_, err := finder.recoverWith(key, admin.id)
		c.must(err)
		finder.mustExec("UPDATE t SET n = 100")
		sleeper.follow(finder)
		c.converge(100, sleeper)

		c.net.SetFate(healthy)
		sleeper.haltsAndReturnsTo(admin)
		finder.haltsAndReturnsTo(admin)
		time.Sleep(time.Hour)
		for _, d := range c.devices {
			d.wantCount(strand.Fresh, 2)
		}
	})
}
