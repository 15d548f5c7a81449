package sim

import (
	"context"
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/lab/check"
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
			w.calmly(func() { loseAnOldVotersDisk(t, w) })
			w.chaos.Wait()
		}
		for _, finding := range w.recorder.Finish(check.Audit{}).Findings {
			t.Error(finding)
		}
	})
}

// loseAnOldVotersDisk raises the strand with two voters, empties the third's disk, and leaves the rest to the upgrade.
func loseAnOldVotersDisk(t *testing.T, w *world) {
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
	old.takeDown((*machine).stop, func() {
		if err := errors.Join(old.keepOnlyKey(), old.syncFolder()); err != nil {
			t.Error(err)
		}
	})
	bystanders := len(w.all(runsOldProgram)) - 1
	w.chaos.Go(w.upgrade)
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
