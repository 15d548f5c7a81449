package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// chooseWithout keeps the old history, and removes some of its devices.
func (d *device) chooseWithout(name string, leavers ...*device) error {
	var by arbiter.Chooser
	for _, leaver := range leavers {
		by.Remove = append(by.Remove, leaver.id.String())
	}
	return d.strand().ChooseWith(d.Context(), by, name)
}

// goesOnWithout demands that the old history of [cluster.freeze] takes writes again, and none of the leavers'.
func (d *device) goesOnWithout(leavers ...*device) {
	d.Helper()
	d.commitsWithin(2 * time.Minute)
	for _, leaver := range leavers {
		if leaver.node == nil {
			leaver.start()
		}
		d.eventually(leaver.name+" is removed", func() bool {
			_, err := leaver.exec(increment)
			if err == nil {
				d.Fatal(leaver.name, "has committed")
			}
			return errors.Is(err, failure.Removed)
		})
		if n, _ := leaver.count(strand.Stale); n > 1000 {
			d.Error(leaver.name, "has seen a write from after the choice")
		}
	}
}

// chooseWithNoHeir removes the two voters that are left alive, so the removals wait for a dead one.
func (c *cluster) chooseWithNoHeir() (admin, dead *device, leavers []*device) {
	admin, _ = c.freeze()
	name, dead, leavers := admin.histories()[oldSide].Name, c.devices[2], c.devices[:2]
	dead.crash()
	c.wantCode(admin.chooseWithout(name, leavers...), failure.UnknownOutcome)
	admin.awaitFresh(1000)
	_, err := admin.exec(increment)
	c.wantCode(err, failure.Overloaded)
	return admin, dead, leavers
}

func TestAChoiceThatLeavesOnlyDeadStorageIsMendedByGrantingMore(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, dead, leavers := c.chooseWithNoHeir()
		storage := caps.Of(caps.Storage)
		c.wantCode(leavers[0].op(roster.Grant(admin.id.String(), storage)), failure.Forbidden)
		c.wantCode(admin.op(roster.Grant(leavers[1].id.String(), storage)), failure.Invalid)
		c.must(admin.op(roster.Grant(admin.id.String(), storage)))
		c.eventually("the dead voter loses its storage", func() bool { return admin.op(roster.Unseat(dead.id.String())) == nil })
		admin.goesOnWithout(leavers...)
	})
}

func TestAChoiceRemovesADeadVoterOfAStrandThatKeepsAHistory(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		c.devices[0].beginHistory()
		c.devices[0].mustExec("UPDATE t SET n = 0")
		admin, _ := c.freeze()
		name := admin.histories()[oldSide].Name
		c.devices[2].crash()
		c.must(admin.chooseWithout(name, c.devices[2]))
		admin.goesOnWithout(c.devices[2])
	})
}

func TestARecoveryFinishesTheRemovalsOfAChoice(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		admin, dead, leavers := c.chooseWithNoHeir()
		for _, d := range leavers {
			d.crash()
		}
		admin.mustRecover(dead, leavers[0], leavers[1])
		admin.commitsWithin(time.Minute)
		r, err := admin.strand().Roster()
		if c.must(err); !r.HasRemoved(leavers[0].id) || !r.HasRemoved(leavers[1].id) {
			c.Error("the recovery has kept a device that the choice removed")
		}
	})
}

func TestAChoiceRemovesItsLeaderThoughAVoterIsKilledMeanwhile(t *testing.T) {
	for _, killsLeaver := range []bool{false, true} {
		for _, after := range []time.Duration{0, 3 * oneWay, 6 * oneWay, 10 * oneWay} {
			t.Run(fmt.Sprint("the leaver: ", killsLeaver, " after ", after), func(t *testing.T) {
				run(t, 3, 0, func(c *cluster) {
					admin, _ := c.freeze()
					voters, name := c.devices[:3], admin.histories()[oldSide].Name
					i := slices.IndexFunc(voters, func(d *device) bool { return d.id == voters[0].strand().Status().Leader })
					leaver, victim := voters[i], voters[(i+1)%3]
					if killsLeaver {
						victim = leaver
					}
					chosen := make(chan error)
					go func() { chosen <- admin.chooseWithout(name, leaver) }()
					for s := leaver.strand(); s.Shut() != nil; {
						time.Sleep(time.Millisecond)
					}
					time.Sleep(after)
					victim.killProcess()
					time.Sleep(time.Minute)
					victim.start()
					if err := <-chosen; err != nil {
						c.wantCode(err, failure.UnknownOutcome)
						time.Sleep(time.Minute)
						c.must(admin.chooseWithout(name, leaver))
					}
					admin.goesOnWithout(leaver)
				})
			})
		}
	}
}

func TestAChoiceKeepsTheLastHoldersOfAStretchOfHistory(t *testing.T) {
	for _, erases := range []bool{false, true} {
		t.Run(fmt.Sprint("it is erased: ", erases), func(t *testing.T) {
			run(t, 3, 0, func(c *cluster) {
				holders, returning := c.devices[:2], c.devices[2]
				c.must(holders[0].op(roster.KeepChangelog(24 * time.Hour)))
				admin, _ := c.freezeAfter(func() { c.outrun(holders[0], returning) })
				start := holders[0].strand().Status().Position - 20
				c.loseMending(nil)
				returning.start()
				c.awaitVoters(3, returning)

				name := admin.histories()[oldSide].Name
				c.wantCode(admin.chooseWithout(name, holders...), failure.UnknownOutcome)
				returning.isFrozen(1000)
				if erases {
					c.must(holders[0].op(roster.KeepChangelog(0)))
				} else {
					c.net.SetFate(healthy)
					time.Sleep(time.Minute)
				}
				c.must(admin.chooseWithout(name, holders...))
				admin.goesOnWithout(holders...)
				if !erases {
					c.must(admin.strand().AtPosition(c.Context(), start, func(engine.Base, engine.Mark) error { return nil }))
				}
			})
		})
	}
}

func TestAnOutlineIsSavedAsThatOfTheHistoryWhichGaveIt(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		voter, phone, admin := c.devices[0], c.devices[1], c.join("admin")
		c.must(phone.strand().DropCopy(c.Context()))
		phone.stop()
		phone.start()
		voter.crash()
		admin.mustRecover(voter)
		s, renewed := phone.strand(), make(chan struct{})
		go func() {
			defer close(renewed)
			if err := s.RenewOutline(c.Context()); err != nil {
				c.Error("the renewal gave", err)
			}
			m := s.Membership()
			if r, _ := roster.FromOutline(m.GetOutline()); r.Devices.Get(admin.id).Storage && m.GetOutlineHistory() == 0 {
				c.Error("the recovery's outline is saved as the first history's")
			}
		}()
		phone.follow(admin)
		<-renewed
	})
}
