package node_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/invite"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/strand"
)

func TestARemovedDeviceSaysThatItLacksACommitThatItsRepeatWasGiven(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter, laptop, phone := c.devices[0], c.join("write,devices"), c.newDevice()
		public, key, err := ed25519.GenerateKey(nil)
		c.must(err)
		c.must(laptop.op(roster.Invite(roster.Offer{Key: public, Kind: roster.NewDevice, Lifetime: time.Hour})))
		_, err = phone.node.Join(c.Context(), invite.Link{Strand: voter.strand().ID(), Name: "s", Key: key, View: voter.strand().View()}, "")
		c.must(err)
		phone.awaitFresh(0)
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
