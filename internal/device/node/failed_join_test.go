package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (d *device) hasOpen(l invite.Link) bool {
	r, err := d.strand().AskRoster(d.Context(), true)
	d.must(err)
	return slices.ContainsFunc(r.Invitations, func(v roster.Invitation) bool { return v.ID == l.ID() })
}

func TestAJoinThatHasFailedNeverUsesItsLink(t *testing.T) {
	for _, sameLink := range []bool{false, true} {
		t.Run(fmt.Sprint("same link: ", sameLink), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				admin, phone := c.devices[0], c.newDevice()
				first, second, want := admin.invite("read"), admin.invite("admin"), failure.NoQuorum
				if sameLink {
					second, want = first, failure.UnknownOutcome
				}
				c.isolate(phone)
				go phone.node.Join(context.Background(), first, "phone") //nolint:errcheck // the crash comes first
				time.Sleep(100 * time.Millisecond)
				phone.crash()
				phone.start()
				phone.isRefused(second, want)

				c.net.SetFate(healthy)
				c.eventually("the first join finishes", func() bool { return phone.strand().Admission().Joined() })
				if admin.hasOpen(first) || admin.hasOpen(second) == sameLink {
					c.Errorf("the first link is open: %v, and the second: %v", admin.hasOpen(first), admin.hasOpen(second))
				}
			})
		})
	}
}

func TestAJoinThatIsForgottenAfterItsLinkWasUsedIsInDoubt(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[1]
		for i := range 30 {
			admin.remove(phone)
			phone.awaitRemoval()
			l, forgotten := admin.invite("write"), make(chan struct{})
			time.AfterFunc(time.Duration(i)*oneWay/2, func() {
				defer close(forgotten)
				if s, err := phone.node.Strand("s"); err == nil {
					_ = phone.node.Forget(s) // which a member is refused
				}
			})
			_, err := phone.node.Join(c.Context(), l, fmt.Sprint("again ", i))
			<-forgotten
			if err != nil && !errors.Is(err, failure.UnknownOutcome) && !admin.hasOpen(l) {
				c.Fatalf("the link was used, and the join gave: %v", err)
			}
			_, err = phone.node.Join(c.Context(), l, fmt.Sprint("again ", i))
			c.must(err)
		}
	})
}

func TestJoinsThatOverlapAndFailUseNeitherLink(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, phone := c.devices[0], c.newDevice()
		first, later := admin.invite("read"), []invite.Link{admin.invite("admin"), admin.invite("admin")}
		c.isolate(phone)
		go phone.node.Join(context.Background(), first, "phone") //nolint:errcheck // the crash comes first
		time.Sleep(100 * time.Millisecond)
		phone.crash()
		phone.start()
		var joins sync.WaitGroup
		for _, l := range later {
			joins.Go(func() { phone.isRefused(l, failure.NoQuorum) })
			time.Sleep(time.Second)
		}
		joins.Wait()

		c.net.SetFate(healthy)
		c.eventually("the first join finishes", func() bool { return phone.strand().Admission().Joined() })
		if admin.hasOpen(first) {
			c.Error("it has joined by a later link")
		}
	})
}

func TestTheJoinThatAdmitsADeviceSaysWhetherItKeepsACopy(t *testing.T) {
	for _, secondFails := range []bool{false, true} {
		t.Run(fmt.Sprint("the second fails: ", secondFails), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				admin, phone := c.devices[0], c.newDevice()
				first, second := admin.invite("read"), admin.invite("write,storage")
				c.isolate(phone)
				go phone.node.JoinWithoutCopy(context.Background(), first, "phone") //nolint:errcheck // the crash comes first
				time.Sleep(100 * time.Millisecond)
				phone.crash()
				if phone.start(); secondFails {
					phone.isRefused(second, failure.NoQuorum)
				}
				if c.net.SetFate(healthy); !secondFails {
					_, err := phone.node.Join(c.Context(), second, "phone")
					c.must(err)
				}
				if c.must(phone.strand().WaitReady(c.Context())); phone.strand().KeepsNoCopy() != secondFails {
					c.Error("it keeps no copy:", !secondFails)
				}
			})
		})
	}
}
