package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// The sides of a fork, as Histories lists them.
const oldSide, recoveredSide = 0, 1

// isFrozen demands that the device comes to take no writes, says why, and still answers fresh reads.
func (d *device) isFrozen(count int64) {
	d.Helper()
	d.eventually(d.name+" is frozen", func() bool { _, _ = d.count(strand.Fresh); return d.warnsOf("strand is frozen") })
	if _, err := d.exec(increment); !errors.Is(err, failure.Frozen) || !strings.Contains(err.Error(), "strandline choose") {
		d.Fatal("a write gave", err)
	}
	d.wantCount(strand.Fresh, count)
}

func (d *device) histories() []strand.History {
	d.Helper()
	sides, err := d.strand().Histories(d.Context())
	if d.must(err); len(sides) != 2 {
		d.Fatal(d.name, "is shown", sides)
	}
	return sides
}

func (d *device) choose(side int) {
	d.Helper()
	d.must(d.strand().Choose(d.Context(), nil, d.histories()[side].Name))
}

// chooseReadmitting is a choice that must first stop for a word on the devices that the other history has removed, or for
// being unable to read it if none are given.
func (d *device) chooseReadmitting(side int, removed ...*device) {
	d.Helper()
	name := d.histories()[side].Name
	if err := d.strand().Choose(d.Context(), nil, name); !asksForReadmit(err, removed...) {
		d.Fatal("the choice with no word on removals gave", err)
	}
	d.must(d.strand().ChooseWith(d.Context(), arbiter.Chooser{Readmit: true}, name))
}

func asksForReadmit(err error, removed ...*device) bool {
	if !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), "--readmit") {
		return false
	} else if len(removed) == 0 {
		return strings.Contains(err.Error(), "can't be read")
	}
	_, named, _ := strings.Cut(err.Error(), "They are ")
	return strings.Count(named, ", ") == len(removed)-1 && !slices.ContainsFunc(removed, func(d *device) bool { return !strings.Contains(named, d.id.Short()) })
}

// returnTo has the user open the address of a history that the device has left. That history may have removed it.
func (d *device) returnTo(voter *device) {
	d.Helper()
	unknown := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	_, err := d.node.Join(d.Context(), invite.Link{Strand: voter.strand().ID(), Name: "s", Key: unknown, View: voter.strand().View()}, d.name)
	if err != nil && !d.strand().Removed() {
		d.Fatal("the address gave", err)
	}
}

// haltsAndReturnsTo demands that a device on a rejected recovery stops, and abandons nothing before its user says so.
func (d *device) haltsAndReturnsTo(voter *device) {
	d.Helper()
	saved := len(d.abandoned())
	d.eventually(d.name+" halts", func() bool { return d.warnsOf("until you choose") })
	time.Sleep(2 * timing.OutageRetry)
	if _, err := d.exec(increment); err == nil || len(d.abandoned()) != saved {
		d.Fatalf("%s's write gave %v, and it has abandoned %v", d.name, err, d.abandoned())
	}
	d.returnTo(voter)
}

// freeze leaves three old voters frozen at 1000, and a founder and a follower at 1.
func (c *cluster) freeze() (founder, follower *device) { return c.freezeAfter(func() {}) }

// freezeAfter does something to the old history before it hears of the recovery.
func (c *cluster) freezeAfter(meanwhile func()) (founder, follower *device) {
	founder, follower = c.join("admin"), c.join("write")
	founder.awaitFresh(0)
	c.isolate(founder, follower)
	founder.mustRecover(c.devices[:3]...)
	follower.follow(founder)
	follower.mustExec(increment)
	follower.awaitFresh(1)
	c.devices[0].mustExec("UPDATE t SET n = 1000")
	meanwhile()
	c.net.SetFate(healthy)
	c.devices[1].isFrozen(1000)
	return founder, follower
}

func TestAnAdminSeesBothHistoriesAndChooses(t *testing.T) {
	for name, test := range map[string]struct{ on, keeps int }{
		"the old one, on it":       {oldSide, oldSide},
		"the old one, from afar":   {recoveredSide, oldSide},
		"the recovered, on it":     {recoveredSide, recoveredSide},
		"the recovered, from afar": {oldSide, recoveredSide},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 2, func(c *cluster) {
				phone, sleeper := c.devices[3], c.devices[4]
				sleeper.stop()
				founder, follower := c.freeze()
				follower.stop()
				queued := phone.queue("UPDATE t SET n = n + 10")
				time.Sleep(time.Hour)
				if w, err := phone.strand().Outbox().Get(queued); err != nil || w.State != outbox.Queued || !founder.warnsOf("is frozen") {
					c.Fatalf("the write is %+v (%v), and the founder warns %v", w, err, founder.strand().Status().Warnings)
				}

				admin, counts := []*device{c.devices[0], founder}[test.on], []int64{1000, 1}
				sides := admin.histories()
				for i, side := range sides {
					report, err := os.ReadFile(side.Report)
					if err != nil || !strings.Contains(string(report), fmt.Sprintf("VALUES (%d, NULL)", counts[i])) || side.Rows == 0 || side.Current != (i == test.on) {
						c.Fatalf("%+v reports %s (%v)", side, report, err)
					}
				}
				if err := phone.strand().Choose(c.Context(), nil, sides[test.keeps].Name); !errors.Is(err, failure.Forbidden) {
					c.Fatal("a member's choice gave", err)
				}
				if err := admin.strand().Choose(c.Context(), nil, "old"); !errors.Is(err, failure.NotFound) {
					c.Fatal("a choice without the name gave", err)
				}
				phone.isFrozen(1000)

				c.must(admin.strand().Choose(c.Context(), nil, sides[test.keeps].Name))
				c.eventually("the queued write", func() bool { return phone.strand().Outbox().Waiting() == 0 })
				time.Sleep(2 * timing.OutageRetry)
				sleeper.start()
				follower.start()
				want := counts[test.keeps] + 10
				for _, d := range c.devices {
					d.awaitFresh(want)
				}
				for i, d := range []*device{phone, follower} {
					if abandons := len(d.abandoned()) > 0; abandons == (i == test.keeps) || d.warnsOf("frozen") {
						c.Error(d.name, "has saved", d.abandoned(), "and warns", d.strand().Status().Warnings)
					}
				}
				c.must(admin.strand().Choose(c.Context(), nil, sides[test.keeps].Name))
				if err := admin.strand().Choose(c.Context(), nil, sides[1-test.keeps].Name); !errors.Is(err, failure.Rejected) {
					c.Error("a second choice gave", err)
				}
				if sides, err := admin.strand().Histories(c.Context()); len(sides) > 0 || err != nil {
					c.Error("it is still shown", sides, err)
				}
				sleeper.mustExec(increment)
				founder.wantCount(strand.Fresh, want+1)
			})
		})
	}
}

func TestOfTwoChoicesAtOnceOneCounts(t *testing.T) {
	for lead := -100 * time.Millisecond; lead <= 100*time.Millisecond; lead += 40 * time.Millisecond {
		t.Run(lead.String(), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				founder, _ := c.freeze()
				sides, errs := founder.histories(), make([]error, 2)
				var choosing sync.WaitGroup
				for i, admin := range []*device{c.devices[0], founder} {
					choosing.Go(func() {
						time.Sleep(time.Second + time.Duration(i)*lead)
						errs[i] = admin.strand().Choose(c.Context(), nil, sides[i].Name)
					})
				}
				choosing.Wait()
				if (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs...), failure.Rejected) {
					c.Fatal("the choices gave", errs)
				}
				c.converge(map[bool]int64{true: 1000, false: 1}[errs[oldSide] == nil], c.devices...)
			})
		})
	}
}

// Whenever the recovery arrives, the last commit is before it in the log, or is refused.
func TestACommitThatRacesARecoveryIsNeverAbandoned(t *testing.T) {
	for wait := time.Duration(0); wait < 16*oneWay; wait += oneWay {
		t.Run(wait.String(), func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				phone, admin := c.devices[3], c.join("admin")
				admin.awaitFresh(0)
				c.isolate(admin)
				admin.mustRecover(c.devices[:3]...)
				admin.stop()
				time.Sleep(10 * time.Minute) // until the calls that had already left have lapsed
				c.net.SetFate(healthy)
				phone.awaitFresh(0)
				admin.start()
				time.Sleep(wait)
				_, err := phone.exec(increment)
				time.Sleep(2 * timing.OutageRetry)
				if n, _ := phone.count(strand.Fresh); (n == 1) != (err == nil) || len(c.devices[0].abandoned()) > 0 {
					c.Fatalf("the write gave %v, the strand counts %d, and a voter has saved %v", err, n, c.devices[0].abandoned())
				}
			})
		})
	}
}

func TestAFrozenHistoryOutlastsItsVotersFaults(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voters, link := c.devices[:3], c.devices[0].invite("write")
		founder, _ := c.freeze()
		for _, d := range voters {
			d.crash()
		}
		c.startVotersBut(nil)
		voters[0].isFrozen(1000)
		voters[2].empty() // it needs a new seat, which is a commit
		voters[2].start()
		c.eventually("a ticket", func() bool { _, _ = voters[0].count(strand.Fresh); return len(voters[2].node.Strands()) > 0 })
		time.Sleep(time.Minute)
		voters[1].stop()
		voters[2].isFrozen(1000)

		_, joined := c.newDevice().node.Join(c.Context(), link, "newcomer")
		_, recovered := voters[0].strand().Recover(c.Context())
		_, followed := voters[2].node.Join(c.Context(), founder.invite("write"), "")
		for what, err := range map[string]error{
			"joining": joined, "recovering": recovered, "a voter's following": followed, "a removal": voters[0].op(roster.Remove(founder.id.String())),
		} {
			if !errors.Is(err, failure.Frozen) {
				c.Error(what, "gave", err)
			}
		}
		voters[0].choose(oldSide)
		_, err := c.newDevice().node.Join(c.Context(), link, "newcomer")
		c.must(err)
	})
}

func TestARecoveryKeyChooses(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		key, phone := c.devices[0].recoveryKey(), c.devices[3]
		c.freeze()
		c.must(phone.strand().Choose(c.Context(), key, phone.histories()[recoveredSide].Name))
		c.converge(1, c.devices...)
	})
}

// Neither its hosts nor its newcomer came from the old history, so nothing but their own log can stop them.
func TestARecoveryThatIsGivenUpStopsForThoseWhoJoinedIt(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, _ := c.freeze()
		for range 3 {
			c.must(founder.enlist(c.newHost(node.HostQuota{}), 0))
		}
		newcomer := c.newDevice()
		_, err := newcomer.node.Join(c.Context(), founder.invite("write"), newcomer.name)
		c.must(err)
		time.Sleep(time.Minute)
		c.devices[0].choose(oldSide)
		if _, err := newcomer.exec(increment); !errors.Is(err, failure.Frozen) || !strings.Contains(err.Error(), "given up") {
			c.Fatal("the newcomer's write gave", err)
		}
		if n, err := newcomer.count(strand.Fresh); !errors.Is(err, failure.Frozen) {
			c.Fatal("the newcomer's fresh read gave", n, err)
		}
		newcomer.wantCount(strand.Stale, 1)
		c.converge(1000, founder)

		_, err = newcomer.node.Join(c.Context(), c.devices[0].invite("write"), newcomer.name)
		c.must(err)
		if newcomer.awaitFresh(1000); len(newcomer.abandoned()) != 1 {
			c.Error("the newcomer has saved", newcomer.abandoned())
		}
	})
}

func TestAThiefsChoiceTakesNobodyBack(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder, follower := c.freeze()
		founder.remove(c.devices[0])
		sides := c.devices[0].histories()
		if sides[recoveredSide].File != "" {
			c.Fatal("the thief has fetched the recovered strand")
		}
		c.devices[0].chooseOldWithoutClosing(nil, sides[oldSide].Name)
		time.Sleep(2 * timing.OutageRetry)
		for _, d := range []*device{founder, follower} {
			d.isHalted(1)
			d.follow(founder)
		}
		follower.mustExec(increment)
	})
}

// Earlier releases kept a voter's confirmation only in its membership, and the first didn't keep the recovery in a notice.
func TestFoldersThatWereStoredInMidRecoveryFinishIt(t *testing.T) {
	for name, store := range map[string]func(c *cluster, founder *device, recovery *wire.Council){
		"confirmed, and not followed": func(c *cluster, founder *device, recovery *wire.Council) {
			founder.stop()
			for _, d := range c.devices[:3] {
				c.must(d.strand().Admission().Remember(func(m *wire.Membership) { m.Closed = []*wire.Close{{Recovery: recovery}} }))
			}
		},
		"a notice without its recovery": func(c *cluster, founder *device, _ *wire.Council) {
			c.must(founder.strand().Admission().Remember(func(m *wire.Membership) { m.Notices[0].Recovery = nil }))
			founder.stop()
			time.Sleep(10 * time.Minute) // until the calls that had already left have lapsed
			founder.start()
			c.net.SetFate(healthy)
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				founder := c.join("admin")
				c.isolate(founder)
				founder.mustRecover(c.devices[:3]...)
				c.devices[0].mustExec(increment)
				store(c, founder, founder.strand().Membership().GetCouncil())
				c.devices[0].isFrozen(1)
				if founder.node == nil {
					c.devices[0].chooseOldWithoutClosing(nil, c.devices[0].histories()[oldSide].Name)
				} else {
					c.devices[0].choose(oldSide)
				}
				time.Sleep(2 * timing.OutageRetry)
				c.devices[1].mustExec(increment)
			})
		})
	}
}

func TestOldVotersThatHaveLongBeenIdleAreNotFrozen(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		voters := c.devices[:3]
		c.recoverLongAgo(func(voters []*device) { c.isolate(voters...) })
		for range 3 {
			for _, d := range voters {
				d.stop()
			}
			c.startVotersBut(nil)
			voters[0].awaitFresh(0)
			time.Sleep(3 * time.Hour)
		}
		c.net.SetFate(healthy)
		time.Sleep(2 * timing.OutageRetry)
		voters[0].mustExec(increment)
		if c.converge(1, c.devices...); len(voters[1].abandoned()) > 0 {
			c.Error("a voter has saved", voters[1].abandoned())
		}
	})
}

func TestAProgramBelowTheStrandsLevelDoesNotRecoverIt(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		admin.stop() // so that only the copy shows it the level
		c.upgradeVoters(level.TrialMigration, voter)
		phone.wantLevel(level.TrialMigration)
		voter.crash()
		admin.start()
		if _, err := admin.strand().Recover(c.Context(), voter.id); !errors.Is(err, failure.UpgradeRequired) {
			c.Fatal("recovering gave", err)
		}
		admin.install(level.TrialMigration)
		admin.mustRecover(voter)
		admin.wantCount(strand.Fresh, 1)
	})
}
