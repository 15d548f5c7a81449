package pools_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

// recoverWithoutACommit loses two hosts with a commit that only they hold, recovers the strand, and has the pool replace
// them. It then brings them back, and returns the old history and the recovered one.
func (w *world) recoverWithoutACommit() (s *strandline.Strand, lost []*machine, third *machine, sides []strandline.History) {
	ctx, admin := w.Context(), w.found(1)
	lost, third = w.holders("s0")[:2], w.holders("s0")[2]
	admin.start()
	payer := w.newMachine(nil)
	paying := must(payer.Join(ctx, must(must(admin.Strand("s0")).Invite(ctx, strandline.InviteOptions{Can: "write"})).Link, strandline.JoinOptions{}))
	admin.stop()
	third.stop()
	w.within(time.Minute, "a payment", func() bool { return errOf(paying.Exec(ctx, "UPDATE t SET n = 2")) == nil })
	for _, m := range []*machine{payer, lost[0], lost[1]} {
		m.stop()
	}
	third.start()
	admin.start()
	s = must(admin.Strand("s0"))
	must(s.Recover(ctx, lost[0].id, lost[1].id, payer.id))
	w.is(s.SetPool(ctx, w.address), nil)
	w.within(replaceAfter, "the strand has three hosts", w.whole)
	lost[0].start()
	lost[1].start()
	w.within(5*time.Minute, "the histories meet", func() bool { sides, _ = s.Histories(ctx); return len(sides) == 2 })
	return s, lost, third, sides
}

func TestAnEvictionNamesTheSavedCopyThatItLeaves(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		s, lost, _, sides := w.recoverWithoutACommit()
		w.is(s.Choose(w.Context(), sides[1].Name), nil)
		w.within(time.Minute, "the doctor names the file", func() bool {
			return strings.Contains(fmt.Sprint(lost[0].Doctor(w.Context())), "removed this host, which has saved")
		})
		w.is(errOf(os.Stat(must(lost[0].Evict(w.Context(), "s0", strandline.Force()))[0].SavedCopy)), nil)
	})
}

func TestAHostOfAHistoryThatWasGivenUpCanJoinTheChosenOne(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		s, lost, third, sides := w.recoverWithoutACommit()
		w.chooseOld(s, sides[0].Name, lost)
		time.Sleep(time.Minute)
		must(third.Drain(w.Context()))
		w.within(2*replaceAfter, "the strand is moved", func() bool {
			hosts, _ := must(lost[0].Strand("s0")).Hosts()
			return len(hosts) == 3 && !slices.Contains(hosts, third.id)
		})
	})
}

func TestADrainNamesAGuestWhoseHistoryWasGivenUp(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		s, lost, third, sides := w.recoverWithoutACommit()
		w.chooseOld(s, sides[0].Name, lost)
		time.Sleep(time.Minute)
		later := slices.DeleteFunc(w.running(), func(m *machine) bool { return m == third || slices.Contains(lost, m) })[0]
		if d := later.drainAndWait(); !slices.Equal(d.Unpooled, []string{"s0"}) {
			w.Errorf("the drain has ended with %+v", d)
		}
	})
}

// chooseOld goes back to hosts that the pool has replaced in the recovered history, which needs the admin's word.
func (w *world) chooseOld(s *strandline.Strand, name string, replaced []*machine) {
	w.Helper()
	err := s.Choose(w.Context(), name)
	w.is(err, strandline.ErrInvalid)
	for _, m := range replaced {
		if !strings.Contains(err.Error(), m.id[:8]) {
			w.Fatal("the choice gave", err)
		}
	}
	w.is(s.ChooseWith(w.Context(), name, strandline.ChooseOptions{Readmit: true}), nil)
}
