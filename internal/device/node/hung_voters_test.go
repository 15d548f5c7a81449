package node_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestFollowersWhoseDisksHangDoNotPassForVoters(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		member, disks := c.devices[3], map[*device]*atomic.Bool{}
		for _, voter := range c.devices[:3] {
			disks[voter] = voter.hangable()
		}
		mend := func() {
			for _, hung := range disks {
				hung.Store(false)
			}
		}
		defer mend()
		c.eventually("a commit", func() bool { _, err := member.exec(increment); return err == nil })
		leader := c.leader()
		followers := slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == leader })

		disks[followers[0]].Store(true)
		member.mustExec(increment)
		time.Sleep(10 * time.Second)
		if absent := member.strand().Absent(c.Context(), time.Now()); !slices.Equal(absent, []ids.Device{followers[0].id}) {
			c.Error("absent are", absent)
		}
		if status := followers[0].strand().Status(); !status.Abstains || !strings.Contains(strings.Join(status.Warnings, " "), "disk hangs") {
			c.Error("it abstains:", status.Abstains, "and warns", status.Warnings)
		}
		member.mustExec(increment)

		disks[followers[1]].Store(true)
		_, _ = member.exec("UPDATE t SET pad = randomblob(8)") // by which the second finds out
		began := time.Now()
		_, err := member.exec(increment)
		if c.wantCode(err, failure.NoQuorum); time.Since(began) > 5*time.Second {
			c.Error("the refusal took", time.Since(began))
		}
		mend()
		c.eventually("a commit", func() bool { _, err := member.exec("UPDATE t SET pad = randomblob(8)"); return err == nil })
		c.converge(3, followers...)
	})
}

func TestAPhoneWhoseDiskHangsSaysSo(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		founder, phone := c.devices[0], c.devices[1]
		hung := phone.hangable()
		defer hung.Store(false)
		phone.wantCount(strand.Fresh, 0)
		hung.Store(true)
		founder.mustExec(increment)
		_, _ = phone.count(strand.Fresh) // for which it tries to save the commit
		time.Sleep(10 * time.Second)
		if warnings := phone.strand().Status().Warnings; !strings.Contains(strings.Join(warnings, " "), "disk hangs") {
			c.Error("it warns", warnings)
		}
	})
}
