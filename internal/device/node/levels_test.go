package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// install restarts a device with a program of the given level.
func (d *device) install(l level.Level) {
	d.stop()
	d.adapt = func(c *node.Config) {
		c.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return d.net.ConnectAt(l, key, h), nil
		}
	}
	d.start()
}

// upgradeVoters upgrades each in turn, with a commit after each, so that the count rises by their number.
func (c *cluster) upgradeVoters(l level.Level, voters ...*device) {
	c.Helper()
	for _, d := range voters {
		d.install(l)
		time.Sleep(2 * time.Second)
		d.mustExec(increment)
	}
	time.Sleep(2 * time.Second)
}

func (d *device) wantLevel(want level.Level) {
	d.Helper()
	_, err := d.count(strand.Fresh)
	d.must(err)
	r, err := d.strand().Roster()
	d.must(err)
	if r.Level != want {
		d.Fatalf("on %s the strand has level %d, want %d", d.name, r.Level, want)
	}
}

// followersOf returns the first three devices but one.
func (c *cluster) followersOf(leader *device) []*device {
	return slices.DeleteFunc(slices.Clone(c.devices[:3]), func(d *device) bool { return d == leader })
}

func (d *device) incrementInteractively(at txn.Freshness) error {
	tx, err := d.strand().Transactions().Begin(d.Context(), txn.Options{Freshness: at})
	if err != nil {
		return err
	}
	defer tx.Close()
	if _, err := tx.Run(d.Context(), programs.Statement{SQL: increment + " RETURNING n"}); err != nil {
		return err
	}
	_, err = tx.Finish(d.Context(), true)
	return err
}

func (c *cluster) wantUpgrade(what string, err error, mention string) {
	c.Helper()
	if !errors.Is(err, failure.UpgradeRequired) || !strings.Contains(err.Error(), mention) {
		c.Fatalf("%s gave %v, want upgrade_required with %q", what, err, mention)
	}
}

func TestAStrandIsRaisedOnlyOnceMostVotersAre(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		old := c.leader()
		others := c.followersOf(old)
		c.upgradeVoters(level.TrialMigration, others[0])
		old.wantLevel(level.Latest)
		if _, err := old.exec("SELECT * FROM strand_trial"); !errors.Is(err, failure.SQL) {
			c.Fatalf("before the migration, its table gave %v", err)
		}
		c.upgradeVoters(level.TrialMigration, others[1]) // the old leader is never stopped
		old.wantLevel(level.TrialMigration)
		old.mustExec("SELECT * FROM strand_trial", increment)
		if c.leader() == old {
			c.Fatal("the old program still leads")
		}
		c.converge(3, c.devices...)
	})
}

// The second to be upgraded has never heard the first, so only the old leader knows that they are a majority.
func TestTheLeadSettlesThoughOnlyAnOlderVoterKnowsThatALevelIsDue(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		old := c.leader()
		others := c.followersOf(old)
		c.upgradeVoters(level.TrialMigration, others[0])
		others[0].stop()
		others[1].install(level.TrialMigration)
		for range 20 {
			old.commitsWithin(time.Minute)
			time.Sleep(time.Second / 2)
		}
		if old.wantLevel(level.TrialMigration); c.leader() != others[1] {
			c.Fatal("the older program leads")
		}
	})
}

// The voter that may not lead has the only whole log among those that are left, so it alone can be elected.
func TestAVoterOfAnotherLevelBringsAnHeirUpToDateAndHandsOver(t *testing.T) {
	for name, levels := range map[string]struct{ strand, odd level.Level }{
		"older": {level.TrialMigration, level.Latest},
		"newer": {level.Latest, level.TrialMigration},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 3, 1, func(c *cluster) {
				odd, phone := c.devices[0], c.devices[3]
				c.upgradeVoters(levels.odd, odd)
				c.upgradeVoters(levels.strand, c.devices[1:3]...)
				leader := c.leader()
				heir := c.followersOf(leader)[1]
				c.isolate(heir)
				phone.mustExec(increment)
				leader.stop()
				c.net.SetFate(healthy)
				time.Sleep(2 * time.Second)

				began := time.Now()
				phone.mustExec(increment)
				took := time.Since(began)
				c.Log("the failover took", took)
				if took > 2*time.Second || c.leader() != heir {
					c.Fatalf("after %v, %s leads", took, c.leader().name)
				}
				phone.wantLevel(levels.strand)
				phone.wantCount(strand.Fresh, 5)
			})
		})
	}
}

func TestOutsideTheCoreAnOldDeviceIsRefused(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		c.upgradeVoters(level.TrialMigration, c.devices[:3]...)
		c.must(phone.incrementInteractively(txn.Fresh)) // that level changed no request
		c.upgradeVoters(level.TrialRequests, c.devices[:3]...)

		c.wantUpgrade("a transaction", phone.incrementInteractively(txn.Fresh), "upgrade this device")
		c.wantUpgrade("a remote transaction", phone.incrementInteractively(txn.Remote), "upgrade this device")
		c.wantUpgrade("a change of members", phone.op(roster.Remove(phone.id.String())), "upgrade this device")
		phone.mustExec(increment)
		phone.incrementUnderKey()
		if w := phone.settled(phone.queue(increment)); w.State != outbox.Committed {
			c.Fatalf("a queued write ended as %+v", w)
		}
		phone.wantCount(strand.Fresh, 10)

		newcomer, invitation := c.newDevice(), c.devices[0].invite("write")
		_, err := newcomer.node.Join(c.Context(), invitation, "newcomer")
		c.wantUpgrade("a join", err, "upgrade this device")
		newcomer.install(level.TrialRequests)
		_, err = newcomer.node.Join(c.Context(), invitation, "newcomer")
		c.must(err)

		phone.install(level.TrialRequests)
		phone.incrementUnderKey()
		c.must(phone.incrementInteractively(txn.Fresh))
		phone.wantCount(strand.Fresh, 11)
	})
}

func TestOutsideTheCoreANewDeviceIsRefusedByOldStorage(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		phone.install(level.TrialRequests)
		c.wantUpgrade("a transaction", phone.incrementInteractively(txn.Fresh), "needs storage devices of level")
		phone.mustExec(increment)
		phone.wantCount(strand.Fresh, 1)
	})
}

// A pool's reports and repairs are operations, so they must go on while its hosts are upgraded.
func TestBetweenLevels3And4OnlySQLOutsideTheCoreIsRefused(t *testing.T) {
	for _, way := range []struct {
		voter, phone level.Level
		advice       string
	}{{level.Ledger, level.Strict, "upgrade this device"}, {level.Strict, level.Ledger, "needs storage devices of level 4"}} {
		t.Run(way.advice, func(t *testing.T) {
			run(t, 1, 0, func(c *cluster) {
				c.devices[0].stop()
				c.devices = nil
				voter, phone := c.newDevice(), c.newDevice()
				voter.install(way.voter)
				phone.install(way.phone)
				_, err := voter.node.Create(c.Context(), "s", node.CreateOptions{})
				c.must(err)
				voter.mustExec("CREATE TABLE t(n)", "INSERT INTO t VALUES(0)")
				_, err = phone.node.Join(c.Context(), voter.invite("admin"), phone.name)
				c.must(err)
				phone.mustExec(increment)
				phone.awaitFresh(1)

				c.wantUpgrade("a transaction", phone.incrementInteractively(txn.Fresh), way.advice)
				c.wantUpgrade("a remote transaction", phone.incrementInteractively(txn.Remote), way.advice)
				c.must(phone.op(roster.SetKeyLifetime(time.Hour)))
				if w := phone.settled(phone.queue(increment)); w.State != outbox.Committed {
					c.Fatalf("a queued write ended as %+v", w)
				}
				phone.wantCount(strand.Fresh, 2)
			})
		})
	}
}

func TestNoNewSeatGoesBelowTheStrandsLevel(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		founder := c.devices[0]
		c.upgradeVoters(level.TrialMigration, founder)
		old := c.join("write,storage")
		time.Sleep(time.Minute)
		founder.mustExec(increment)
		if voters := founder.strand().Status().Storage; len(voters) != 1 {
			c.Fatalf("%d devices vote", len(voters))
		}
		old.install(level.TrialMigration)
		c.awaitVoters(2, founder, old)
	})
}

func TestAnOlderVoterMayReplaceItsSeat(t *testing.T) {
	for name, harm := range map[string]func(*device){"rebooted": (*device).crash, "emptied": (*device).empty} {
		t.Run(name, func(t *testing.T) {
			run(t, 5, 0, func(c *cluster) {
				first, away, old := c.devices[0], c.devices[1], c.devices[3]
				c.upgradeVoters(level.TrialMigration, c.devices[:3]...)
				c.eventually("the level rises", func() bool { // an older leader hands over as the strand is used
					first.commitsWithin(time.Minute)
					r, err := first.strand().Roster()
					return err == nil && r.Level == level.TrialMigration
				})
				away.killProcess()
				harm(old)
				old.start()
				for range 30 {
					first.commitsWithin(time.Minute)
					time.Sleep(time.Second)
				}
				away.start()
				c.eventually("it votes again", old.listsItselfAsStorage)
				c.awaitVoters(5, c.devices...)
				c.devices[2].stop()
				c.devices[4].stop()
				first.commitsWithin(time.Minute)
			})
		})
	}
}

func TestAnOlderSQLiteNeverReadsANewerOnesPages(t *testing.T) {
	run(t, 3, 2, func(c *cluster) {
		oldVoter, awake, asleep := c.devices[2], c.devices[3], c.devices[4]
		asleep.stop()
		awake.wantCount(strand.Fresh, 0)
		c.upgradeVoters(level.TrialSQLite, c.devices[:2]...)
		c.devices[0].wantLevel(level.TrialSQLite)
		c.devices[0].mustExec(increment + ", pad = randomblob(300000)")
		time.Sleep(time.Minute) // so that the sleeper needs a copy, and not the feed
		asleep.start()

		for _, phone := range []*device{awake, asleep} {
			phone.mustExec(increment)
			began := time.Now()
			_, err := phone.count(strand.Fresh)
			c.wantUpgrade("a fresh read", err, "needs a program of level")
			if took := time.Since(began); took > time.Second {
				c.Fatalf("the refusal took %v", took)
			}
			_, err = phone.strand().Remote(c.Context(), phone.program("SELECT n FROM t"))
			c.must(err)
			time.Sleep(time.Minute)
			if n, err := phone.count(strand.Stale); err != nil || n > 2 {
				c.Fatalf("%s reads %d, %v", phone.name, n, err)
			}
			sent := c.net.Tried(phone.id)
			time.Sleep(10 * time.Minute)
			if idle := c.net.Tried(phone.id) - sent; idle > 60 {
				c.Fatalf("%s sent %d messages in ten idle minutes", phone.name, idle)
			}
		}

		_, err := oldVoter.count(strand.Stale)
		c.wantUpgrade("an old voter's read", err, "needs a program of level")
		c.leader().stop() // so the old voter's vote is needed
		time.Sleep(2 * time.Second)
		awake.mustExec(increment)

		for _, d := range []*device{awake, asleep, oldVoter} {
			d.install(level.TrialSQLite)
			d.wantCount(strand.Fresh, 6)
		}
	})
}

// Only a third level can leave a majority with no voter that may lead.
func TestVotersOfThreeLevelsSayWhatToUpgrade(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[3]
		c.upgradeVoters(level.TrialMigration, c.devices[1:3]...)
		c.upgradeVoters(level.TrialRequests, c.devices[1])
		c.devices[2].stop()
		time.Sleep(2 * time.Second)

		_, err := phone.exec(increment)
		c.wantUpgrade("a write", err, "none of the storage devices that answer can lead")
		_, err = admin.strand().Recover(c.Context())
		c.wantUpgrade("a recovery", err, "level")
		queued := phone.queue(increment)
		time.Sleep(time.Minute)
		if waiting := phone.strand().Status().Queued; waiting != 1 {
			c.Fatalf("%d writes wait", waiting)
		}

		admin.install(level.TrialRequests)
		if w := phone.settled(queued); w.State != outbox.Committed {
			c.Fatalf("the queued write ended as %+v", w)
		}
		phone.wantLevel(level.TrialRequests)
		phone.wantCount(strand.Fresh, 4)
	})
}

func TestAnOldVoterRecoversAStrandOnlyOnceItIsUpgraded(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin := c.devices[0]
		c.upgradeVoters(level.TrialMigration, c.devices[1:]...)
		admin.wantLevel(level.TrialMigration)
		c.devices[1].stop()
		c.devices[2].stop()
		_, err := admin.strand().Recover(c.Context(), c.devices[1].id, c.devices[2].id)
		c.wantUpgrade("a recovery", err, "level")
		admin.install(level.TrialRequests)
		_, err = admin.strand().Recover(c.Context(), c.devices[1].id, c.devices[2].id)
		c.must(err)
		admin.mustExec(increment)
		admin.wantLevel(level.TrialRequests)
	})
}

// Voters go through every trial level in a seeded order, amid partitions and kills, while a phone that is never upgraded pays under keys.
func TestUpgradesAmidFaultsLoseNoPaymentAndRepeatNone(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			count := 3 + 2*int(seed%2)
			run(t, count, 1, func(c *cluster) {
				random, voters, phone := rand.New(rand.NewPCG(seed, 0)), c.devices[:count], c.devices[count]
				stop := phone.payUnderKeys()
				for next := level.TrialMigration; next <= level.TrialSQLite; next++ {
					for _, i := range random.Perm(count) {
						voters[i].install(next)
						time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
						victim := voters[random.IntN(count)]
						if random.IntN(2) == 0 {
							c.isolate(victim)
						} else {
							victim.crash()
							victim.start()
						}
						time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second))))
						c.net.SetFate(healthy)
					}
				}
				paid := stop()
				for _, d := range voters {
					c.converge(paid, d)
					d.wantLevel(level.TrialSQLite)
					d.wantCount(strand.Fresh, paid)
				}
			})
		})
	}
}

// payUnderKeys repeats each payment until it commits. Each checks that all before it have committed exactly once.
func (d *device) payUnderKeys() (stop func() (paid int64)) {
	var stopping atomic.Bool
	var paying sync.WaitGroup
	var paid int64
	paying.Go(func() {
		for since := time.Now(); ; time.Sleep(50 * time.Millisecond) {
			last := stopping.Load()
			program := d.program(fmt.Sprintf("SELECT require(n = %d, 'miscounted') FROM t", paid), increment)
			_, err := d.strand().Submit(d.Context(), strand.Request{Program: program, Key: fmt.Sprint("payment-", paid)})
			if errors.Is(err, failure.Rejected) || time.Since(since) > time.Minute {
				d.Errorf("after %v, payment %d gave %v", time.Since(since), paid, err)
				return
			}
			if err == nil {
				paid, since = paid+1, time.Now()
				if last {
					return
				}
			}
		}
	})
	return func() int64 {
		stopping.Store(true)
		paying.Wait()
		return paid
	}
}

// The last voter that may lead has no heir, so it keeps its seat. That must not keep a new voter from getting one.
func TestTheLastUpgradedVoterLeavesOnceAnotherHasCome(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		old := c.devices[0]
		c.upgradeVoters(level.TrialMigration, c.devices[1:3]...)
		for _, d := range c.devices[1:3] {
			c.must(old.op(roster.Unseat(d.id.String())))
			time.Sleep(time.Minute)
			old.mustExec(increment)
		}
		sent := c.net.Tried(old.id)
		time.Sleep(time.Minute)
		if idle := c.net.Tried(old.id) - sent; idle > 60 {
			c.Errorf("the old voter sent %d messages in an idle minute", idle)
		}
		newcomer := c.join("write,storage")
		newcomer.install(level.TrialMigration)
		time.Sleep(time.Minute)
		c.devices[1].stop()
		c.devices[2].stop()
		old.mustExec(increment)
		old.wantCount(strand.Fresh, 5)
	})
}

func TestABarredLeaderHandsOverToAnHeirThatComesLate(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		heir, phone := c.devices[2], c.devices[3]
		c.upgradeVoters(level.TrialMigration, c.devices[1:3]...)
		c.upgradeVoters(level.TrialRequests, c.devices[1])
		c.isolate(heir)
		time.Sleep(5 * time.Second)
		_, err := phone.exec(increment)
		c.wantUpgrade("a write", err, "none of the storage devices that answer can lead")
		time.Sleep(time.Hour) // it has long stopped looking
		c.net.SetFate(healthy)
		phone.mustExec(increment)
		phone.wantCount(strand.Fresh, 4)
	})
}

func TestAnOlderSQLiteComparesNoHistoryThatANewerOneWrote(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		founder := c.join("admin")
		founder.install(level.TrialSQLite)
		c.upgradeVoters(level.TrialSQLite, c.devices[1:3]...)
		founder.awaitFresh(2)
		c.isolate(founder)
		founder.mustRecover(c.devices[:3]...)
		c.devices[1].mustExec("UPDATE t SET n = 1000")
		c.net.SetFate(healthy)
		c.devices[1].isFrozen(1000)
		founder.histories()
		_, err := c.devices[0].strand().Histories(c.Context())
		c.wantUpgrade("a comparison", err, "needs a program of level")
	})
}
