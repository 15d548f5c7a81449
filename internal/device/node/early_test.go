package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// expectWrite has a device announce a write, in a strand that has been idle.
func (d *device) expectWrite() {
	time.Sleep(time.Minute)
	d.strand().Expect()
	time.Sleep(time.Second)
}

// deafen loses all that the other voters send to one.
func (c *cluster) deafen(voter *device) {
	c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		return oneWay, to == voter.id && envelopeOf(message).GetPeer() != nil
	})
}

// payWithin gives a payment up after a time.
func (d *device) payWithin(limit time.Duration) error {
	ctx, cancel := context.WithTimeout(d.Context(), limit)
	defer cancel()
	_, err := d.strand().Submit(ctx, strand.Request{Program: d.program(increment)})
	return err
}

func TestAnExpectedPaymentTakesThreeHops(t *testing.T) {
	for voters := 2; voters <= 5; voters++ {
		t.Run(fmt.Sprint(voters, " voters"), func(t *testing.T) {
			run(t, voters, 1, func(c *cluster) {
				phone := c.devices[voters]
				phone.expectWrite()
				if took := phone.timeToPay(); took != 3*oneWay {
					t.Errorf("it took %v", took)
				}
				phone.wantCount(strand.Stale, 1)
				c.converge(1, c.devices...)
			})
		})
	}
}

func TestACommitThatOnlyItsDeviceKnowsOfIsInEveryFreshRead(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		phone, reader := c.devices[3], c.devices[4]
		phone.expectWrite()
		leader := c.leader()
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if to == leader.id && envelopeOf(message).GetPeer() != nil {
				return 15 * oneWay, false
			}
			return oneWay, false
		})
		if took := phone.timeToPay(); took != 3*oneWay {
			t.Fatalf("it took %v", took)
		}
		reader.wantCount(strand.Fresh, 1)
	})
}

func TestACommitThatOnlyItsDeviceKnowsOfOutlastsAPowerCutOfAllTheVoters(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.expectWrite()
		c.deafen(c.leader())
		c.must(phone.payWithin(4 * oneWay))
		for _, voter := range c.devices[:3] {
			voter.crash()
		}
		c.net.SetFate(healthy)
		for _, voter := range c.devices[:3] {
			voter.start()
		}
		phone.awaitCount(1)
	})
}

func TestNoVerdictOpensUntilAMajorityHasSynced(t *testing.T) {
	for hungAt, name := range []string{"the leader", "the follower"} {
		t.Run(name+" hangs", func(t *testing.T) {
			run(t, 2, 1, func(c *cluster) {
				var hung atomic.Pointer[device]
				for _, d := range c.devices[:2] {
					d.inject(func(op errorfs.Op) error {
						for hung.Load() == d && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".seg") {
							time.Sleep(10 * time.Millisecond)
						}
						return nil
					})
				}
				phone := c.devices[2]
				phone.commitsWithin(time.Minute)
				phone.expectWrite()
				hung.Store(c.devices[slices.Index(c.devices, c.leader())^hungAt])
				defer hung.Store(nil)
				c.wantCode(phone.payWithin(time.Second), failure.UnknownOutcome)
			})
		})
	}
}

// Its disk may have gone back, which only the leader could tell.
func TestAVoterThatHasRestartedOpensNoVerdictUntilItsLeaderHasSeenItsStamp(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.expectWrite()
		leader := c.leader()
		c.deafen(leader)
		for _, voter := range c.devices[:3] {
			if voter != leader {
				voter.killProcess()
				voter.start()
			}
		}
		time.Sleep(5 * oneWay)
		c.wantCode(phone.payWithin(10*oneWay), failure.UnknownOutcome)
	})
}

func TestNothingIsSentEarlyBehindARemoval(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		if c.leader() != admin {
			t.Fatal("the founder doesn't lead")
		}
		phone.expectWrite()
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if envelopeOf(message).GetSynced() != nil {
				t.Error("a voter spoke early")
			}
			return oneWay, false
		})
		go func() { _ = admin.op(roster.Remove(phone.id.String())) }()
		time.Sleep(2 * oneWay) // the admin has probed, and the payment will arrive while the removal is in flight
		c.wantCode(phone.payWithin(time.Second), failure.Removed)
		time.Sleep(time.Second)
	})
}

func TestALeaderAsksOnlyAMajorityOfVoters(t *testing.T) {
	run(t, 5, 1, func(c *cluster) {
		phone := c.devices[5]
		phone.expectWrite()
		leader := c.leader()
		var sent atomic.Pointer[wire.Envelope]
		var words atomic.Int64
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			if e := envelopeOf(message); e.GetSubmit() != nil {
				sent.Store(e)
			} else if e.GetSynced() != nil {
				words.Add(1)
			}
			return oneWay, false
		})
		phone.mustExec(increment)
		named := sent.Load().GetSubmit().GetEarlyFrom()
		r, err := leader.strand().Roster()
		c.must(err)
		for i, seats := range [][]uint64{named[:1], {named[0], named[0]}, {named[0], r.Devices.Get(leader.id).Seat}, {named[0], 12345}, named} {
			time.Sleep(time.Second)
			e := envelopeOf(wire.Marshal(sent.Load()))
			e.GetSubmit().EarlyFrom = seats
			e.GetSubmit().GetTransactions()[0].Sequence += uint64(1 + i)
			words.Store(0)
			leader.strand().Router().Receive(phone.id, e)
			if time.Sleep(time.Second); (words.Load() > 0) != slices.Equal(seats, named) {
				t.Errorf("%d voters spoke early for %v, where %v would make a majority", words.Load(), seats, named)
			}
		}
		phone.wantCount(strand.Fresh, 6)
	})
}

func TestAStrandThatIsMuchReadKeepsItsReadsQuick(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		phone, reader := c.devices[3], c.devices[4]
		phone.expectWrite()
		for i := range 40 {
			time.AfterFunc(time.Duration(i)*oneWay/2, func() { _, _ = reader.count(strand.Fresh) })
		}
		time.Sleep(5 * oneWay)
		if took := phone.timeToPay(); took != 4*oneWay {
			t.Errorf("a payment took %v, so reads had to wait for it", took)
		}
		time.Sleep(time.Second)
	})
}
