package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/strands/strand"
)

func (d *device) execKeyed(key string, sql ...string) (strand.Receipt, error) {
	return d.strand().Submit(d.Context(), strand.Request{Program: d.program(sql...), Key: key})
}

// addsNothing leaves the rows of padding alone, which could need a page more.
const addsNothing = "UPDATE t SET n = 1 - n WHERE pad IS NULL"

func TestKeysDoNotOutgrowFullHosts(t *testing.T) {
	for name, sql := range map[string][]string{
		"large results": {addsNothing, "SELECT zeroblob(200000)"},
		"small results": {addsNothing, "SELECT zeroblob(900)"},
		"rejections":    {"SELECT require(0, '" + strings.Repeat("no ", 200) + "')"},
	} {
		if sweepStride > 1 && name != "large results" { // the others take thousands of commits
			continue
		}
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				admin, member, hosts := c.devices[0], c.devices[1], c.hostedOnly(3<<20)
				member.fill(200 << 10)
				member.fill(10 << 10)
				keys := 0
				for _, d := range []*device{member, admin} {
					var err error
					for ; keys < 3000 && (err == nil || errors.Is(err, failure.Rejected)); keys++ {
						_, err = d.execKeyed(fmt.Sprint(keys), sql...)
					}
					c.wantCode(err, failure.DiskFull)
					if d == member {
						c.leader().stop() // the next one gives no new overdraft
						hosts[slices.IndexFunc(hosts, func(h *device) bool { return h.node == nil })].start()
						c.leader()
						_, err = d.execKeyed("another", sql...)
						c.wantCode(err, failure.DiskFull)
					}
				}
				member.mustExec(addsNothing) // which leaves no record
				admin.invite("write")
				_, err := member.execKeyed("delete", "DELETE FROM t WHERE rowid = 2 RETURNING pad")
				c.must(err)
				_, err = member.execKeyed("delete all", "DELETE FROM t WHERE pad IS NOT NULL")
				c.must(err)
				if _, err = member.execKeyed("again", sql...); !errors.Is(err, failure.Rejected) {
					c.must(err)
				}
			})
		})
	}
}

func TestOneWriteDoesNotTakeAHostFarPastItsQuota(t *testing.T) {
	for name, limits := range map[string]node.HostQuota{"in all": {Bytes: 2 << 20}, "for one guest": {Bytes: 10 << 20, BytesEach: 2 << 20}} {
		for _, leads := range []bool{false, true} {
			if sweepStride > 1 && (!leads || limits.BytesEach != 0) { // a host that has handed over also follows
				continue
			}
			t.Run(fmt.Sprint(name, " leads=", leads), func(t *testing.T) {
				run(t, 2, 0, func(c *cluster) {
					founder, host := c.devices[0], c.newHost(limits)
					c.must(founder.enlist(host, 0))
					c.awaitVoters(3, c.devices...)
					if leads {
						other := c.devices[1]
						if c.leader() == other {
							founder, other = other, founder
						}
						other.stop()
						time.Sleep(time.Minute)
						founder.mustExec(increment)
						c.eventually("the host leads", func() bool { founder.strand().Resign(); return c.leader() == host })
						other.start()
						time.Sleep(time.Minute)
					}
					if founder.mustExec(increment); (c.leader() == host) != leads {
						c.Fatal("the wrong voter leads")
					}
					write := []string{grow(6 << 20), grow(6 << 20)}
					if sweepStride > 1 {
						write = write[:1]
					}
					founder.mustExec(write...)
					founder.mustExec(increment)
					time.Sleep(time.Minute)
					_, usage := host.node.Host().HostUsage()
					if warnings := strings.Join(host.strand().Status().Warnings, " "); usage.Bytes > 4<<20 || !strings.Contains(warnings, "outgrown") {
						c.Fatal("the host stores", usage.Bytes, "and warns:", warnings)
					}

					host.stop()
					host.quota = &node.HostQuota{Bytes: 1 << 30}
					host.start()
					want := founder.mustExec(increment).Position
					c.eventually("the host catches up", func() bool { return host.strand().Status().Position == want })
				})
			})
		}
	}
}

func TestAStrandThatHasShrunkFitsASmallDisk(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder, phone := c.devices[0], c.newDevice()
		founder.mustExec(grow(10*megabyte), grow(10*megabyte))
		founder.mustExec("DELETE FROM t WHERE pad IS NOT NULL")
		phone.leaveFree(100 * megabyte)
		c.must(c.within("joining", func(ctx context.Context) error {
			_, err := phone.node.Join(ctx, founder.invite("write"), "phone")
			return err
		}))
		c.converge(0, phone)
		founder.mustExec(increment)
		c.converge(1, phone)
	})
}
