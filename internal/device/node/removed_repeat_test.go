package node_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// addPhone gives the device's member another, which has caught up.
func (d *device) addPhone() *device {
	phone := d.newDevice()
	public, key, err := ed25519.GenerateKey(nil)
	d.must(err)
	d.must(d.op(roster.Invite(roster.Offer{Key: public, Kind: roster.NewDevice, Lifetime: time.Hour})))
	_, err = phone.node.Join(d.Context(), invite.Link{Strand: d.strand().ID(), Name: "s", Key: key, View: d.strand().View()}, "")
	d.must(err)
	phone.awaitFresh(0)
	return phone
}

func TestARemovedDeviceSaysThatItLacksACommitThatItsRepeatWasGiven(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, laptop := c.devices[0], c.join("write,devices")
		phone := laptop.addPhone()
		phone.stop()

		// The first attempt is another device's, so that no verdict in the phone's outbox tells it of the commit.
		payment := strand.Request{Program: laptop.program(increment), Key: "rent"}
		first, err := laptop.strand().Submit(c.Context(), payment)
		c.must(err)
		voter.remove(phone)
		phone.start()
		phone.eventually("the news of its removal", func() bool { _, _ = phone.count(strand.Fresh); return phone.strand().Removed() })
		if repeat, err := phone.strand().Submit(c.Context(), payment); err != nil || repeat.Position != first.Position {
			c.Fatalf("the repeat gave %+v, %v", repeat, err)
		}
		shown, err := phone.strand().Read(c.Context(), strand.Stale)
		c.must(err)
		defer shown.Release()
		if shown.Env.Position >= first.Position || !shown.LacksOwnWrites {
			c.Errorf("a stale read is at %d, the commit at %d, and it says that it lacks it: %v", shown.Env.Position, first.Position, shown.LacksOwnWrites)
		}
	})
}

func TestARemovedDeviceDoesNotSayThatItLacksARepeatedCommitThatItHolds(t *testing.T) {
	for _, how := range []string{"knowing", "unaware", "queued"} {
		t.Run(how, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				voter, phone := c.devices[0], c.devices[1]
				payment := strand.Request{Program: phone.program(increment), Key: "rent"}
				_, err := phone.strand().Submit(c.Context(), payment)
				c.must(err)
				phone.awaitCount(1)
				c.isolate(phone)
				voter.remove(phone)
				voter.mustExec(increment)
				time.Sleep(time.Minute)
				c.net.SetFate(healthy)
				if how == "knowing" {
					phone.eventually("the news of its removal", func() bool { _, _ = phone.count(strand.Fresh); return phone.strand().Removed() })
				}
				if how == "queued" {
					id, err := phone.queueWithin("rent", increment)
					c.must(err)
					phone.wantOutcome(id, outbox.Committed)
				} else {
					_, err = phone.strand().Submit(c.Context(), payment)
					c.must(err)
				}
				if phone.lacksOwnWrites() {
					c.Error("a stale read says that it lacks the commit")
				}
			})
		})
	}
}

func TestACrashDoesNotHideACommitThatAWithdrawalToldOf(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		laptop := c.join("write,devices")
		phone := laptop.addPhone()
		c.overhear(func(e *wire.Envelope) bool { return e.GetFeed() != nil }, func() {
			_, err := laptop.strand().Submit(c.Context(), strand.Request{Program: laptop.program(increment), Key: "rent"})
			c.must(err)
			time.Sleep(5 * time.Second) // until the disk no longer says that the phone is writing
			_, err = phone.strand().Submit(c.Context(), strand.Request{Key: "rent", Harmless: true})
			c.must(err)
			phone.crash()
		})
		c.isolate(phone)
		if phone.start(); !phone.lacksOwnWrites() {
			c.Error("a stale read doesn't say that it lacks the commit")
		}
	})
}
