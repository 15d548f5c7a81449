package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func (d *device) evict() error {
	_, err := d.node.Host().Evict(d.Context(), d.strand(), false)
	return err
}

func (d *device) holdsStrand() bool { return len(d.node.Strands()) > 0 }

func (d *device) commitsSoon() {
	d.Helper()
	d.eventually("a commit", func() bool { _, err := d.exec("UPDATE t SET pad = randomblob(1)"); return err == nil })
}

// evictTogether returns the hosts that still hold the strand afterwards, having checked that each was told the truth.
func (c *cluster) evictTogether(hosts []*device, delay func() time.Duration) (holders []*device) {
	errs := make([]error, len(hosts))
	var evictions sync.WaitGroup
	for i, host := range hosts {
		wait := delay()
		evictions.Go(func() { time.Sleep(wait); errs[i] = host.evict() })
	}
	evictions.Wait()
	for i, host := range hosts {
		if host.holdsStrand() != (errs[i] != nil) {
			c.Errorf("%s holds the strand: %v, and evicting gave %v", host.name, host.holdsStrand(), errs[i])
		}
	}
	return slices.DeleteFunc(slices.Clone(hosts), func(d *device) bool { return !d.holdsStrand() })
}

// Every voter answers, as during a long migration, but no request to leave gets a verdict.
func TestHostsThatCannotLeaveDoNotCountOnEachOther(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, hosts := c.devices[0], c.hostedOnly(0)
		admin.mustExec(increment)
		leader := c.leader()
		followers := slices.DeleteFunc(hosts, func(d *device) bool { return d == leader })
		c.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			e := new(wire.Envelope)
			return oneWay, wire.Unmarshal(message, e) == nil && e.GetSubmit() != nil
		})
		if holders := c.evictTogether(followers, func() time.Duration { return 0 }); len(holders) != 2 {
			c.Fatal(len(holders), "of two hosts that could not leave still hold the strand")
		}
		c.net.SetFate(healthy)
		admin.commitsSoon()
	})
}

func TestHostsThatEvictTogetherLeaveAStrandThatWorks(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				admin, hosts, random := c.devices[0], c.hostedOnly(0), rand.New(rand.NewPCG(seed, 0))
				slow, lag := hosts[random.IntN(3)].id, time.Duration(random.IntN(4))*200*time.Millisecond
				c.net.SetFate(func(_, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					if to == slow {
						return oneWay + lag, false
					}
					return oneWay, false
				})
				admin.mustExec(increment)
				if len(c.evictTogether(hosts, func() time.Duration { return time.Duration(random.IntN(8)) * oneWay })) == 0 {
					c.Fatal("no host holds the strand")
				}
				c.net.SetFate(healthy)
				admin.commitsSoon()
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestARefusedEvictionLeavesTheHostItsVote(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, hosts := c.devices[0], c.hostedOnly(0)
		hosts[2].stop()
		admin.commitsSoon()
		time.Sleep(time.Minute)
		for _, host := range hosts[:2] {
			if err := host.evict(); !errors.Is(err, failure.Forbidden) {
				c.Fatal("evicting gave", err)
			}
		}
		hosts[2].start()
		admin.commitsSoon()
		time.Sleep(time.Minute)
		c.awaitVoters(3, hosts...)
	})
}

// relievedFounder returns three hosts that have taken over from the founder, which would stand in for one.
func (c *cluster) relievedFounder() (hosts []*device) {
	for range 3 {
		host := c.newHost(node.HostQuota{})
		c.must(c.devices[0].node.Enlist(c.Context(), host.node.HostAddress(), c.devices[0].hostLink(), 0))
		hosts = append(hosts, host)
	}
	c.eventually("the founder is relieved", func() bool {
		voters := c.devices[0].strand().Status().Storage
		return len(voters) == 3 && !slices.Contains(voters, c.devices[0].id)
	})
	return hosts
}

func TestAFounderStandsInOnlyToMakeThreeVoters(t *testing.T) {
	for _, asleep := range []bool{true, false} {
		t.Run(fmt.Sprint("asleep as the hosts leave: ", asleep), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				founder, payer, hosts := c.devices[0], c.devices[1], c.relievedFounder()
				if asleep {
					founder.stop()
				}
				for _, host := range hosts[:2] {
					c.must(host.evict())
					time.Sleep(time.Minute)
				}
				if err := hosts[2].evict(); !errors.Is(err, failure.Forbidden) {
					c.Fatal("evicting on the last host gave", err)
				}
				if asleep {
					founder.start()
				}
				founder.commitsSoon()
				time.Sleep(time.Minute)
				founder.stop()
				payer.commitsSoon()

				founder.start()
				second := c.newHost(node.HostQuota{})
				c.must(founder.node.Enlist(c.Context(), second.node.HostAddress(), founder.hostLink(), 0))
				c.awaitVoters(3, founder, hosts[2], second)
			})
		})
	}
}

func TestStorageIsRefusedToADeviceThatKeepsNoCopy(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, phone := c.devices[0], c.newDevice()
		grant := func(can string) error { return admin.op(roster.Grant(phone.id.String(), caps.MustParse(can))) }
		_, err := phone.node.JoinWithoutCopy(c.Context(), admin.invite("write"), "phone")
		c.must(err)
		for range 2 { // it has joined with none, and then it has dropped its copy
			if err := grant("storage"); !errors.Is(err, failure.Invalid) {
				c.Fatal("the grant gave", err)
			}
			c.must(phone.strand().RenewOutline(c.Context()))
			c.must(phone.strand().FetchCopy())
			c.must(phone.strand().WaitReady(c.Context()))
			c.must(grant("storage"))
			c.awaitVoters(2, admin, phone)

			c.must(grant("write"))
			c.eventually("the copy is dropped", func() bool { return phone.strand().DropCopy(c.Context()) == nil })
			c.must(phone.node.Reopen(phone.strand()))
			time.Sleep(time.Second)
		}
	})
}
