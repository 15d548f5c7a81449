package node_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAVoterThatFollowsARecoverySavesTheCommitsThatItHasOnlyStored(t *testing.T) {
	for name, known := range map[string]int64{"alone": 0, "after one that it has applied": 1} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				admin, leader := c.join("admin"), c.leader()
				others := slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == leader })
				survivor := others[0]
				others[1].crash()
				leader.mustExec("UPDATE t SET pad = 0")
				admin.wantCount(strand.Fresh, 0)
				admin.stop()
				for range known {
					leader.mustExec(increment)
				}
				survivor.wantCount(strand.Fresh, known)
				c.crashBeforeTellingOf(leader, "UPDATE t SET n = 7")
				survivor.wantCount(strand.Stale, known)
				survivor.crash()

				admin.start()
				admin.mustRecover(c.devices[:3]...)
				survivor.start()
				survivor.follow(admin)
				c.eventually("a report", func() bool { return survivor.warnsOf("lists each row") })
				report, err := os.ReadFile(strings.TrimSuffix(survivor.abandoned()[0], "ite"))
				if err != nil || !strings.Contains(string(report), "VALUES (7, 0)") {
					c.Fatalf("the report says %s (%v)", report, err)
				}
				c.converge(0, admin, survivor)
			})
		})
	}
}

func TestAVoterWhoseStoredCommitARecoveryHasTakenSavesNoCopy(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.join("admin")
		c.loseMajorityDuring(func(leader *device) { leader.mustExec(increment) })
		admin.mustRecover()
		survivor := c.devices[slices.IndexFunc(c.devices, func(d *device) bool { return d.node != nil })]
		survivor.follow(admin)
		if c.converge(1, admin, survivor); len(survivor.abandoned()) > 0 {
			c.Fatal("it has saved", survivor.abandoned())
		}
	})
}

// crashBeforeTellingOf has a leader acknowledge a commit, which its followers store but never hear to be committed.
func (c *cluster) crashBeforeTellingOf(leader *device, sql string) {
	cut := time.Now().Add(oneWay)
	c.net.SetFate(func(from, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
		return oneWay, from == leader.id && time.Now().After(cut)
	})
	leader.mustExec(sql)
	leader.crash()
	c.net.SetFate(healthy)
}
