package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAHostRestoredFromBeforeItWasRemovedAndAddedAgainVotes(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		admin, host := c.devices[0], c.newHost(node.HostQuota{Bytes: 1 << 30})
		c.must(admin.enlist(host, 0))
		c.awaitVoters(3, c.devices...)
		host.stop()
		backup := host.snapshot()
		host.start()
		admin.remove(host)
		host.awaitRemoval()
		c.must(admin.enlist(host, 0))
		c.awaitVoters(3, c.devices...)
		host.stop()
		host.fs = backup
		host.copyFolder()
		host.start()
		admin.mustExec(increment)
		host.awaitFresh(1)
		time.Sleep(time.Minute)
		c.devices[1].crash()
		admin.awaitFresh(1)
		admin.mustExec(increment)
	})
}

func TestAMembersLinksDoNotOutgrowTheHosts(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, member := c.devices[0], c.join("write,invite")
		c.hostedOnly(6 << 20)
		member.fill(500 << 10)
		var many []string
		for i := range 440 {
			many = append(many, fmt.Sprintf("insert:table_%04d", i))
		}
		var err error
		for err == nil { // at the latest, it has too many open
			public, _, _ := ed25519.GenerateKey(nil)
			err = member.op(roster.Invite(roster.Offer{Key: public, Kind: roster.NewMember, Caps: caps.MustParse(strings.Join(many, ",")), Lifetime: time.Hour}))
		}
		if !errors.Is(err, failure.DiskFull) {
			c.Fatal("the links ended with", err)
		}
		admin.remove(member)
	})
}
