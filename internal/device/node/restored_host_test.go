package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
)

// It has no relay to keep its tickets, as if they hadn't fitted there.
func TestARestoredHostGetsBackTheIdleStrandsThatItTookOnSince(t *testing.T) {
	for _, fellowsAway := range []time.Duration{0, 5 * time.Minute} {
		t.Run(fellowsAway.String(), func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				hosts := c.hostedOnly(0)
				restored, fellows := hosts[0], hosts[1:]
				backup := restored.backUp()
				restored.start()
				founder := c.newFounder()
				for _, host := range hosts {
					c.must(founder.enlist(host, 0))
				}
				id := founder.strand().ID().String()
				votes := func() bool {
					s, err := restored.node.Strand(id)
					return err == nil && slices.Contains(s.Status().Storage, restored.id)
				}
				c.eventually("it votes in the new strand", votes)
				time.Sleep(time.Hour)
				restored.stop()
				if fellowsAway > 0 {
					c.isolate(fellows...)
				}
				restored.startFrom(backup)
				time.Sleep(fellowsAway)
				c.net.SetFate(healthy)
				time.Sleep(3 * fellowsAway)
				c.eventually("it votes there again", votes)
			})
		})
	}
}

func TestAHostFilesItsTicketsAgainAtEachStart(t *testing.T) {
	asHost := func(_ *device, config *node.Config) { config.Host = new(node.HostQuota) }
	runRelayed(t, 3, asHost, func(c *cluster, r *relays) {
		host := c.devices[2]
		time.Sleep(time.Hour)
		host.stop()
		for i := range r.addresses {
			r.restart(i, false)
		}
		host.start()
		time.Sleep(time.Hour)
		host.crash()
		host.empty()
		host.start()
		c.awaitVoters(3, host)
	})
}

func TestARestoredHostGetsBackAnIdleStrandWhoseTicketAndVotersItLacks(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		restored := c.hostedOnly(0)[0]
		backup := restored.backUp()
		restored.start()
		founder := c.newFounder()
		for _, host := range []*device{restored, c.newHost(node.HostQuota{})} {
			c.must(founder.enlist(host, 0))
		}
		holds := func() bool { _, err := restored.node.Strand(founder.strand().ID().String()); return err == nil }
		time.Sleep(time.Hour)
		restored.stop()
		restored.startFrom(backup)
		time.Sleep(3 * time.Hour)
		if !holds() {
			c.Fatal("it has not got the strand back")
		}
	})
}
