package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

func (d *device) isRefusedARecovery(code failure.Code, naming *device) {
	d.Helper()
	before := d.strand().View()
	_, err := d.strand().Recover(d.Context())
	if !errors.Is(err, code) || !strings.Contains(err.Error(), naming.id.String()) || string(before) != string(d.strand().View()) {
		d.Fatal("the recovery gave", err)
	}
}

func TestARecoveryDoesNotGoOnWithoutAVoterThatMayBeRunning(t *testing.T) {
	for name, lost := range map[string]bool{"it answers later": false, "the admin says that it is lost": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				admin, survivor := c.join("admin"), c.devices[2]
				admin.awaitFresh(0)
				c.isolate(admin)
				survivor.mustExec(increment)
				survivor.wantCount(strand.Fresh, 1)
				c.devices[0].crash()
				c.devices[1].crash()
				admin.isRefusedARecovery(failure.NoQuorum, survivor)
				if lost {
					admin.mustRecover(survivor)
					admin.wantCount(strand.Fresh, 0)
					return
				}
				c.net.SetFate(healthy)
				admin.mustRecover()
				admin.wantCount(strand.Fresh, 1)
			})
		})
	}
}

func TestARecoveryWaitsForASilentVoterThatOnlyTheCopyNames(t *testing.T) {
	run(t, 1, 2, func(c *cluster) {
		founder, phone, promoted, admin := c.devices[0], c.devices[1], c.devices[2], c.join("admin")
		admin.stop()
		founder.grant(promoted, "write,storage")
		c.awaitVoters(2, founder, promoted)
		phone.awaitFresh(0)
		c.isolate(phone)
		founder.mustExec(increment)
		founder.crash()
		c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay, from == promoted.id || to == promoted.id
		})
		admin.start()
		if _, err := admin.strand().Recover(c.Context()); !errors.Is(err, failure.NoQuorum) || !strings.Contains(err.Error(), promoted.id.String()) {
			c.Fatal("the recovery gave", err)
		}
	})
}

func TestARecoveryStopsIfTheMajorityReturnsMeanwhile(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.join("admin")
		c.isolate(admin)
		time.AfterFunc(8*time.Second, func() { c.net.SetFate(healthy) })
		if _, err := admin.strand().Recover(c.Context()); !errors.Is(err, failure.Invalid) {
			c.Fatal("the recovery gave", err)
		}
		admin.mustExec(increment)
		c.devices[0].wantCount(strand.Fresh, 1)
	})
}

func TestARecoveryDoesNotFollowAnotherThatWorks(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin, exAdmin := c.join("admin"), c.join("admin")
		admin.awaitFresh(0)
		c.isolate(admin, exAdmin)
		c.devices[0].remove(exAdmin)
		c.devices[0].crash()
		exAdmin.mustRecover()
		exAdmin.mustExec("UPDATE t SET n = 100")
		c.cutOffWith(exAdmin, admin)
		queued := admin.queue(increment)
		admin.isRefusedARecovery(failure.Invalid, exAdmin)
		admin.mustRecover(exAdmin)
		admin.settled(queued)
		admin.wantCount(strand.Fresh, 1)
	})
}
