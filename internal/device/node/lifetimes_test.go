package node_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/invite"
)

// The links last a day.
func TestALinkExpiresUnderANewLeaderThoughEveryClockHasGoneBack(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voters := c.devices[:3]
		late := voters[0].invite("write")
		time.Sleep(2 * time.Hour)
		prompt := voters[0].invite("write")
		for _, v := range voters {
			v.clockError.Store(int64(-48 * time.Hour))
		}
		leader := c.leader()
		time.Sleep(23 * time.Hour)
		leader.crash()
		phone := c.newDevice()
		phone.isRefused(late, failure.InviteExpired)
		_, err := phone.node.Join(c.Context(), prompt, phone.name)
		c.must(err)
	})
}

// A monotonic clock stops while its machine sleeps, so to the voters two days' sleep is a jump of every wall clock.
// They sleep while the redemption travels, and what they said before that arrives after it.
func TestALinkExpiresWhileTheVotersSleep(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voters, phone := c.devices[:3], c.newDevice()
		l := voters[0].invite("write")
		voters[0].mustExec(increment)
		var sleep sync.Once
		c.overhear(func(e *wire.Envelope) bool {
			if e.GetSubmit() != nil {
				sleep.Do(func() {
					for _, v := range voters {
						v.clockError.Store(int64(48 * time.Hour))
					}
				})
			}
			return false
		}, func() {
			if _, err := phone.node.Join(c.Context(), l, phone.name); !errors.Is(err, failure.Overloaded) && !errors.Is(err, failure.InviteExpired) {
				c.Fatal("joining gave", err)
			}
		})
		time.Sleep(5 * time.Second)
		c.newDevice().isRefused(l, failure.InviteExpired)
		c.join("write")
	})
}

func TestARejoinInDoubtDoesNotPointToTheOutbox(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone := c.devices[0], c.devices[1]
		voter.remove(phone)
		phone.awaitRemoval()
		l := voter.invite("write")
		c.overhear(func(e *wire.Envelope) bool { return e.GetVerdicts() != nil }, func() {
			ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
			defer cancel()
			_, err := phone.node.Join(ctx, l, "again")
			if f := failure.From(err); !errors.Is(err, failure.UnknownOutcome) || f.ID != "" || strings.Contains(f.Message, "outbox") {
				c.Errorf("the rejoin gave %#v", f)
			}
		})
		_, err := phone.node.Join(c.Context(), l, "again")
		c.must(err)
		phone.mustExec(increment)
	})
}

// moveToAServerThatWasAhead makes a link, and then leaves the second of two voters alone. Its clock has been corrected.
func (c *cluster) moveToAServerThatWasAhead() (*device, invite.Link) {
	founder, server := c.devices[0], c.devices[1]
	server.clockError.Store(int64(72 * time.Hour))
	server.stop()
	server.start()
	server.stop()
	server.clockError.Store(0)
	server.start()

	c.awaitVoters(2, founder, server)
	link := founder.invite("write")
	founder.grant(founder, "admin")
	c.awaitVoters(1, server)
	link.View = server.strand().View()
	return server, link
}

func TestALinkOutlivesAMoveToAServerWhoseClockWasOnceAhead(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		_, link := c.moveToAServerThatWasAhead()
		_, err := c.newDevice().node.Join(c.Context(), link, "phone")
		c.must(err)
	})
}

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestALinkOutlivesTheRestartOfAServerWhoseClockWasOnceAhead(t *testing.T) {
	runRelayed(t, 2, nil, func(c *cluster, _ *relays) {
		server, link := c.moveToAServerThatWasAhead()
		server.stop()
		server.start()
		c.newDevice().isRefused(link, failure.InviteExpired)
	})
}
