package sim

import (
	"context"
	"testing"

	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestACalmDoesNotHoldUpTheUpgradeThatASeatWaitsFor(t *testing.T) {
	inBubble(t, 1, func() {
		w := &world{dice: newDice(1), journal: newJournal(), minVoters: 3}
		w.network = newNetwork(w)
		w.idle.Store(true)
		var stop context.CancelFunc
		w.faulting, stop = context.WithCancel(context.Background())
		stop()
		defer w.shutDown()
		if w.found() {
			w.calmly(func() { seatAnOldVoterAgain(t, w) })
			w.chaos.Wait()
		}
		for _, finding := range w.recorder.Finish(check.Audit{}).Findings {
			t.Error(finding)
		}
	})
}

// seatAnOldVoterAgain raises the strand with two voters, has the third give up its seat and ask for another, and leaves the rest to the upgrade.
func seatAnOldVoterAgain(t *testing.T, w *world) {
	voters := w.all(isStorage)
	old, seat := voters[2], voters[2].seat()
	w.network.upgrading.Store(true)
	for _, m := range voters[:2] {
		m.takeDown((*machine).stop, func() {})
		w.awaitWhole()
	}
	w.eventually("the strand rises", func() bool {
		old.client().payNothing()
		r, err := old.strand().Roster()
		return err == nil && r.Level == nextLevel
	})
	w.network.upgrading.Store(false)
	old.storage.Store(false)
	w.commit(voters[0], "unseat", roster.Unseat(old.id.String()))
	w.eventually("the seat goes", func() bool {
		voters[0].client().payNothing()
		return len(voters[0].strand().Status().Storage) == 2
	})
	bystanders := len(w.all(runsOldProgram)) - 1
	w.chaos.Go(w.upgrade)
	old.storage.Store(true)
	w.commit(voters[0], "grant", roster.Grant(old.id.String(), caps.Of(caps.Storage)))
	w.awaitMended(old, func(now uint64) bool { return now != seat })
	if runsOldProgram(old) || len(w.all(runsOldProgram)) != bystanders {
		t.Error("the calm should let the refused voter be upgraded, and nobody else")
	}
}

func TestARefusalByTheOldProgramIsReportedAndUpgradesNobody(t *testing.T) {
	inBubble(t, 1, func() {
		w := &world{dice: newDice(1), journal: newJournal()}
		leader, refused := &machine{name: "d1"}, &machine{name: "d2"}
		w.tellToUpgrade(leader, refused)
		if findings := w.recorder.Finish(check.Audit{}).Findings; len(findings) != 1 || wasToldToUpgrade(refused) {
			t.Errorf("findings: %v; told to upgrade: %v", findings, wasToldToUpgrade(refused))
		}
	})
}
