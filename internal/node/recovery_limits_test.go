package node_test

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/strand"
)

// These tests are expected to fail: each shows an open fault, and passes only for as long as that is there.
// journal/recovery-limits.md says what was tried.

func TestARecoveryKeepsTheCommitsOfAMemberThatItHasNeverHeardOf(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin := c.join("admin")
		admin.stop()
		newcomer := c.join("write")
		newcomer.mustExec(increment)
		newcomer.wantCount(strand.Fresh, 1)
		c.devices[0].crash()
		admin.start()
		admin.mustRecover()
		admin.wantIncrementLost()

		// Meanwhile the newcomer must save what it holds.
		_, err := newcomer.node.Join(c.Context(), admin.invite("write"), newcomer.name)
		if c.must(err); len(newcomer.abandoned()) != 1 {
			c.Fatal("the newcomer has saved", newcomer.abandoned())
		}
	})
}

func TestAMemberFollowsARecoveryThatAThiefDisputes(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		stolen, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		phone.stop()
		stolen.stop()
		admin.mustRecover()
		admin.remove(stolen)
		l := admin.invite("write")
		c.isolate(stolen)
		stolen.start()
		stolen.remove(admin)
		c.net.SetFate(healthy)
		c.eventually("the admin halts", func() bool { return admin.strand().Membership().Halted() })
		admin.follow(admin)
		phone.start()
		if _, err := phone.node.Join(c.Context(), l, phone.name); !errors.Is(err, failure.Forbidden) {
			c.Errorf("the link gave %v: %s", err, faultIsGone)
		}
	})
}
