package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Only a claim shows that this disk is old, and its own next claim replaces that one.
func TestADiskThatAClaimHasAccusedIsNotVouchedForLater(t *testing.T) {
	for _, confirmed := range []bool{false, true} {
		t.Run(fmt.Sprint("its roll call ended: ", confirmed), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				holder, victim, lagging := c.devices[0], c.devices[1], c.devices[2]
				time.Sleep(time.Minute) // an idle strand shows the laggard no later stamp
				seat, victimID, holderID := victim.seatID(), victim.id, holder.id
				victim.crash()
				old := victim.snapshot()
				victim.start()
				time.Sleep(10 * time.Second)
				lagging.crash() // so that it will be below its own floor, and can't help to give a new seat
				holder.commitsWithin(time.Minute)
				victim.crash()
				victim.fs = old
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					e := envelopeOf(message)
					stakes := from == victimID && wire.Claims(e.GetCall().GetClaims()).On(seat).GetNumber() > 1
					return oneWay, e.GetPeer() != nil || e.GetFeed() != nil || e.GetCall().GetPages() != nil || (!confirmed && stakes && to == holderID)
				})
				lagging.start()
				victim.start()
				time.Sleep(time.Minute)
				holder.killProcess()
				c.net.SetFate(healthy)
				if status := victim.strand().Status(); slices.Contains(status.Storage, victim.id) || victim.warnsOf("waits for the entries") != confirmed {
					c.Error("it passes for repaired:", status.Storage, status.Warnings)
				}
				for range 2 {
					if victim.warnsOf("vouch") {
						c.Error("it warns:", victim.strand().Status().Warnings)
					}
					if vouched, _ := victim.strand().Vouch(c.Context()); vouched {
						c.Error("it took its operator's word")
					}
				}
				c.wantIncrementKept()
			})
		})
	}
}

// The laggard answers the clone's roll call, though its replica has yet to show that seat.
func TestALaggardTellsAReaderOfAClaimOnASeatThatItHasNotSeenAdded(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, leaver, lagging := c.devices[0], c.devices[1], c.devices[2]
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := envelopeOf(message)
			return oneWay, to == lagging.id && from != to && (e.GetPeer() != nil || e.GetFeed() != nil)
		})
		admin.awaitFresh(0)
		original := c.join("write,storage")
		c.awaitVoters(4, admin, original)
		c.must(admin.op(roster.Unseat(leaver.id.String())))
		c.awaitVoters(3, admin, original)
		for l := c.leader(); l != original; l = c.leader() {
			l.strand().Resign()
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		replug := original.replaceByClone(func() { admin.commitsWithin(time.Minute) })
		admin.killProcess()
		replug()
		original.wantNoQuorum()
	})
}

// Of the voters that the old disk knows, only the one that has left saw them change, and it has kept no log.
func TestAFormerVoterWithNoCopyConfirmsNoOldDisk(t *testing.T) {
	for _, isHost := range []bool{true, false} {
		t.Run(fmt.Sprint("it was a host: ", isHost), func(t *testing.T) {
			run(t, 2, 0, func(c *cluster) {
				victim, lagging := c.devices[0], c.devices[1]
				var former *device
				if isHost {
					former = c.addHost()
				} else {
					former = c.join("write,storage")
				}
				c.awaitVoters(3, c.devices...)
				time.Sleep(time.Minute)
				lagging.killProcess()
				old := victim.snapshot()
				holder := c.join("write,storage")
				c.awaitVoters(4, victim, holder)
				if isHost {
					_, err := former.node.Host().Evict(c.Context(), former.strand(), false)
					c.must(err)
				} else {
					c.must(victim.op(roster.Unseat(former.id.String())))
					time.Sleep(time.Minute)
					c.must(former.strand().DropCopy(c.Context()))
					former.stop() // the next start erases it
					former.start()
				}
				c.awaitVoters(3, victim, holder)
				victim.mustExec(increment)
				holder.killProcess()
				victim.crash()
				victim.fs = old
				c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
					return oneWay, from == former.id && envelopeOf(message).GetReply() == nil
				})
				victim.start()
				lagging.start()
				time.Sleep(time.Minute)
				lagging.wantNoQuorum()
				c.net.SetFate(healthy)
				holder.start()
				holder.awaitFresh(1)
				victim.awaitFresh(1)
			})
		})
	}
}
