package node_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/outbox"
)

// Each seed makes two recoveries, the second of the first or beside it, with members that follow either or sleep. The old
// voter then returns, and an admin chooses at random until nothing is frozen. See journal/recovery-rules.md.
func TestTwoRecoveriesAndTheirChoicesEndInOneHistory(t *testing.T) {
	for seed := uint64(112); seed < 136; seed++ { // these include choices of the old history twice over
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, 1, 3, func(c *cluster) {
				dice := rand.New(rand.NewPCG(seed, 0))
				voter, members, admins := c.devices[0], c.devices[1:4], []*device{c.join("admin"), c.join("admin")}
				voter.mustExec("CREATE TABLE paid(note)")
				for _, d := range c.devices {
					d.awaitFresh(0)
				}
				c.isolate(voter)
				voter.mustExec("UPDATE t SET n = 1000")
				voter.stop()
				c.net.SetFate(healthy)
				notes := c.recoverTwice(dice, admins, members)

				for _, d := range c.devices {
					if d.node == nil {
						d.start()
					}
				}
				c.chooseAtRandom(dice, append(admins, voter))
				voter.mustExec("UPDATE t SET n = 7")
				for _, d := range c.devices {
					// The old voter vouches only for the recovery that closed its history, which may have made way for the other.
					if d.strand().Admission().History() == 0 && voter.strand().Admission().History() != 0 {
						d.follow(voter)
					}
					d.awaitFresh(7)
				}
				for _, m := range members {
					for note, id := range notes[m] {
						m.wantOutcome(id, outbox.Committed)
						voter.awaitFresh(7)
						if times := voter.number(fmt.Sprintf("SELECT count(*) FROM paid WHERE note = '%s'", note)); times != 1 {
							c.Error(note, "was paid", times, "times")
						}
					}
				}
			})
		})
	}
}

// recoverTwice returns the ids of the writes that each member has queued meanwhile, by their notes.
func (c *cluster) recoverTwice(dice *rand.Rand, admins, members []*device) map[*device]map[string]string {
	notes := map[*device]map[string]string{}
	for _, m := range members {
		notes[m] = map[string]string{}
	}
	for i, founder := range admins {
		founder.mustRecover(c.devices[0], admins[1-i])
		if i == 0 && dice.IntN(2) == 0 {
			admins[1].follow(founder)
			admins[1].awaitFresh(0)
		}
		for _, m := range members {
			if m.node == nil {
				continue
			}
			if dice.IntN(3) > 0 {
				m.follow(founder)
			}
			note := fmt.Sprint(m.name, " ", i)
			notes[m][note] = m.queue(fmt.Sprintf("INSERT INTO paid VALUES ('%s')", note))
			if time.Sleep(time.Second); dice.IntN(3) == 0 {
				m.stop()
			}
		}
		founder.stop()
	}
	return notes
}

func (c *cluster) chooseAtRandom(dice *rand.Rand, admins []*device) {
	for range 5 {
		time.Sleep(5 * timing.OutageRetry)
		dice.Shuffle(len(admins), func(i, j int) { admins[i], admins[j] = admins[j], admins[i] })
		if !slices.ContainsFunc(admins, func(admin *device) bool {
			sides, err := admin.strand().Histories(c.Context())
			if c.must(err); len(sides) > 0 {
				side := dice.IntN(2)
				c.Log(admin.name, "chooses", sides[side].Name, "beside", sides[1].RecoveredBy, admin.strand().Choose(c.Context(), nil, sides[side].Name))
			}
			return len(sides) > 0
		}) {
			return
		}
	}
	c.Fatal("there is no end to the choices")
}
