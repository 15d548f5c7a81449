package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// smallHost adds a third voter, and returns a function that makes the strand outgrow it.
func (c *cluster) smallHost() (outgrow func()) {
	founder, host := c.devices[0], c.newHost(node.HostQuota{Bytes: 2 << 20})
	c.must(founder.enlist(host, 0))
	c.awaitVoters(3, founder, host)
	return func() {
		for range 7 {
			founder.mustExec(grow(500 << 10))
		}
		time.Sleep(5 * time.Second)
	}
}

func TestNoVoterIsRemovedIfCommitsWouldThenNeedAFullOne(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		founder, leaver := c.devices[0], c.devices[1]
		c.smallHost()()
		c.must(founder.op(roster.Unseat(leaver.id.String())))
		time.Sleep(time.Minute)
		founder.mustExec(increment)
		c.awaitVoters(3, founder, c.join("write,storage"))
		c.eventually("the leaver is replaced", func() bool { return founder.op(roster.Remove(leaver.id.String())) == nil })
		founder.mustExec(increment)
	})
}

func TestAFullVoterSendsItsSubscribersElsewhere(t *testing.T) {
	run(t, 2, 0, func(c *cluster) {
		outgrow := c.smallHost()
		var phones []*device
		for range 6 { // each prefers the host with a chance of one in three
			phones = append(phones, c.join("read"))
		}
		for _, phone := range phones {
			phone.stop()
			phone.start()
			phone.wantCount(strand.Fresh, 0)
		}
		outgrow()
		c.devices[0].mustExec(increment)
		c.converge(1, phones...)
	})
}

func TestAVoterWithAFullDiskIsNoPartOfAMajority(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.devices[0]
		c.devices[1].leaveFree(10 * megabyte)
		time.Sleep(time.Minute)
		leader.mustExec(increment)
		time.Sleep(5 * time.Second)
		c.devices[2].stop()
		time.Sleep(5 * time.Second)
		began := time.Now()
		if _, err := leader.exec(increment); !errors.Is(err, failure.NoQuorum) || time.Since(began) > 5*time.Second {
			c.Fatalf("a write gave %v after %v", err, time.Since(began))
		}
		c.devices[1].leaveFree(900 * megabyte)
		time.Sleep(5 * time.Second)
		leader.mustExec(increment)
	})
}

func TestTheLastCommitBeforeACrashIsAppliedUnasked(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run("", func(t *testing.T) {
			run(t, voters, 2, func(c *cluster) {
				payer, payee := c.devices[voters], c.devices[voters+1]
				payee.wantCount(strand.Fresh, 0)
				payee.stop()
				payer.mustExec(increment)
				payer.stop()
				for _, d := range c.devices[:voters] {
					d.crash()
				}
				for _, d := range c.devices[:voters] {
					d.start()
				}
				time.Sleep(time.Minute)
				payee.start()
				c.converge(1, payee)
				c.converge(1, c.devices[:voters]...)
			})
		})
	}
}

func TestAVoterThatIsDemotedWhileCutOffLearnsOfItIfItIsRead(t *testing.T) {
	for _, watched := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				admin, away := c.devices[0], c.devices[2]
				if watched {
					defer away.strand().Watch().Close()
					_, _ = away.count(strand.Stale) // a live query's first answer
				}
				time.Sleep(time.Minute)
				c.isolate(away)
				c.must(admin.op(roster.Grant(away.id.String(), caps.MustParse("write"))))
				c.awaitVoters(2, admin)
				time.Sleep(time.Minute)
				c.net.SetFate(healthy)
				position := admin.mustExec(increment).Position
				if !watched {
					c.converge(1, away)
				}
				c.eventually("the ex-voter follows", func() bool { return away.strand().Status().Position >= position })
			})
		})
	}
}

// loseCopies loses the calls for pages that a device makes, and nothing else.
func (c *cluster) loseCopies(d *device) {
	c.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		return oneWay, from == d.id && wire.Unmarshal(message, e) == nil && e.GetCall().GetPages() != nil
	})
}

const overwrite = "UPDATE t SET pad = randomblob(1500000)"

func TestACopyingVoterVotesIfOnlyThatCanBringItTheCommits(t *testing.T) {
	for _, leaderSeemsOld := range []bool{false, true} {
		t.Run("", func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				leader, crashed, lagging := c.devices[0], c.devices[1], c.devices[2]
				leader.mustExec(overwrite) // after which such a write takes one entry
				lagging.wantCount(strand.Fresh, 0)
				time.Sleep(time.Second)
				lagging.stop()
				leader.mustExec(overwrite, increment)
				crashed.killProcess() // with that in its log, and not applied
				time.Sleep(5 * time.Minute)
				c.loseCopies(lagging)
				if leaderSeemsOld {
					lagging.takeForOld(leader)
				} else {
					lagging.start()
				}
				c.eventually("a copy", func() bool { return lagging.strand().Status().CatchUp != nil })
				leader.stop()
				c.net.SetFate(healthy)
				crashed.start()
				c.eventually("a fresh read", func() bool { n, err := lagging.count(strand.Fresh); return n == 1 && err == nil })
				crashed.mustExec(increment)
			})
		})
	}
}

// Each copy of the pages would end after the leader has trimmed the log that follows it.
func TestAVoterWhoseCopyOutlastsTheLeadersLogGoesOnByTheDonors(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader, lagging := c.devices[0], c.devices[2]
		lagging.stop()
		leader.mustExec(overwrite)
		time.Sleep(5 * time.Minute)
		var free time.Time
		metrics := prometheus.NewRegistry()
		lagging.adapt = func(config *node.Config) { config.Metrics = metrics }
		c.net.SetFate(func(_, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
			if to != lagging.id || lane != link.Bulk {
				return oneWay, false
			}
			free = time.Now().Add(max(time.Until(free), 0) + time.Duration(len(message))*time.Second/15_000)
			return oneWay + time.Until(free), false
		})
		lagging.start()
		c.eventually("a copy", func() bool { return lagging.strand().Status().CatchUp != nil })
		time.Sleep(5 * time.Second)
		for range 7 {
			leader.mustExec("UPDATE t SET n = n + 1", "INSERT INTO t VALUES (0, randomblob(250000))", "DELETE FROM t WHERE rowid > 1 AND rowid < last_insert_rowid()")
		}
		time.Sleep(10 * time.Minute)
		lagging.wantCount(strand.Stale, 7)
		families, err := metrics.Gather()
		c.must(err)
		var copies float64
		for _, f := range families {
			if f.GetName() == "strandline_copies_total" {
				copies = f.GetMetric()[0].GetCounter().GetValue()
			}
		}
		if copies != 1 {
			c.Error("it made", copies, "copies")
		}
	})
}

func TestADemotedVoterKeepsItsLogForAsLongAsItVotes(t *testing.T) {
	run(t, 2, 1, func(c *cluster) {
		leader, other, admin := c.leader(), c.devices[1], c.devices[0]
		if leader == other {
			other = admin
		}
		c.must(admin.op(roster.Grant(c.devices[2].id.String(), caps.MustParse("write,storage"))))
		c.awaitVoters(3, c.devices...)
		away := c.devices[2]
		time.Sleep(5 * time.Second)
		away.stop()
		time.Sleep(5 * time.Second)
		c.must(admin.op(roster.Grant(leader.id.String(), caps.MustParse("admin")))) // which waits for the voter that is away
		for range 3 {
			other.mustExec(increment)
		}
		time.Sleep(5 * time.Minute)
		c.loseCopies(away)
		away.start()
		c.converge(3, away)
	})
}
