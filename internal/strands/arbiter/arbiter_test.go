package arbiter

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

var (
	ann, bob, cat, eve = ids.Device{1}, ids.Device{2}, ids.Device{3}, ids.Device{4}

	first = council.New(0, 5, ann, bob, cat)
	now   = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

// recoveryOf starts a history that has the parent's commits up to a position, and its log up to the same index.
func recoveryOf(parent *wire.Council, history, adopted uint64, founder ids.Device) *wire.Council {
	c := council.New(parent.GetEpoch()+1, 0, founder)
	c.Salt, c.Parent, c.Adopted, c.AdoptedPosition = history, council.History(parent), adopted, adopted
	return c
}

func along(from *wire.Council, steps ...*wire.Council) Move {
	return Move{From: from, To: steps[len(steps)-1], Steps: steps}
}

func TestOnlyAMajorityOfTheVotersRules(t *testing.T) {
	a := &Arbiter{Options: Options{State: func() State { return State{} }}}
	type said = map[ids.Device]wire.Ruling
	for name, c := range map[string]struct {
		said said
		want wire.Ruling
	}{
		"silence":                       {nil, undecided},
		"one voter":                     {said{bob: rejected}, undecided},
		"one voter and a stranger":      {said{bob: closed, eve: closed}, undecided},
		"two that differ":               {said{bob: closed, cat: frozen}, undecided},
		"two against one":               {said{ann: closed, bob: rejected, cat: rejected}, rejected},
		"two others":                    {said{bob: closed, cat: closed}, closed},
		"the founder, for its recovery": {said{ann: closed, bob: closed}, undecided},
		"the founder, against it":       {said{ann: frozen, bob: frozen}, frozen},
	} {
		replies := map[ids.Device]*wire.CloseReply{}
		for d, ruling := range c.said {
			replies[d] = &wire.CloseReply{Ruling: ruling}
		}
		if got := a.count(first, &wire.Close{Recovery: recoveryOf(first, 7, 100, ann)}, replies); got != c.want {
			t.Errorf("%s: the ruling is %v", name, got)
		}
	}
}

func TestAMoveAbandonsOnlyTheCommitsThatItsHistoryLacks(t *testing.T) {
	recovery := recoveryOf(first, 7, 100, ann)
	at := func(history, index uint64) State {
		return State{Roster: new(roster.Roster), History: history, Point: council.Point{Index: index}}
	}
	onward, back := along(first, recovery), Move{From: recovery, To: first}
	for name, c := range map[string]struct {
		move Move
		held State
		want bool
	}{
		"no copy":                           {onward, State{Point: council.Point{Index: 101}}, false},
		"all was adopted":                   {onward, at(0, 100), false},
		"one entry more":                    {onward, at(0, 101), true},
		"back from the recovery":            {back, at(7, 101), true},
		"back, before it copied the change": {back, at(0, 100), false},
	} {
		if got := c.move.Abandons(c.held); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}

func TestTheOutboxIsToldWhereTwoHistoriesPart(t *testing.T) {
	recovery, rival := recoveryOf(first, 7, 100, ann), recoveryOf(first, 8, 90, bob)
	followed := State{Councils: []*wire.Council{first, recovery}}
	for name, c := range map[string]struct {
		move   Move
		held   State
		shared uint64
	}{
		"onward":               {along(first, recovery), State{}, 100},
		"back":                 {Move{From: recovery, To: first}, followed, 100},
		"to an earlier rival":  {along(recovery, rival), followed, 90},
		"back, with no record": {Move{From: recovery, To: first}, State{}, 0},
	} {
		if got := c.move.ForOutbox(new(wire.Membership), c.held).Shared; got != c.shared {
			t.Errorf("%s: they share up to %d", name, got)
		}
	}
}

func TestNoNoticeIsBuriedUnderNewOnesWhileItIsYoung(t *testing.T) {
	oldest := &wire.Notice{SinceMs: now.UnixMilli()}
	open := []*wire.Notice{oldest}
	for range 2 * maxNotices {
		open = withNotice(open, new(wire.Notice), now.Add(noticeSettles-time.Second))
	}
	if len(open) != maxNotices || open[0] != oldest {
		t.Fatalf("there are %d, and the first is %v", len(open), open[0])
	}
	latest := new(wire.Notice)
	if open = withNotice(open, latest, now.Add(noticeSettles)); slices.Contains(open, oldest) || open[maxNotices-1] != latest {
		t.Error("a notice that has settled made no way")
	}
}

// The founder of a false recovery could otherwise confirm it by recovering it again, or rule on its rival.
func TestTheLastTrueVotersKeepTheirSayThroughLaterRecoveries(t *testing.T) {
	once, rival := recoveryOf(first, 7, 100, eve), recoveryOf(first, 9, 100, ann)
	twice, m := recoveryOf(once, 8, 200, eve), new(wire.Membership)
	along(first, once).Record(m, State{}, bob, now)
	along(once, twice).Record(m, State{}, bob, now)
	if n := m.GetNotices(); len(n) != 2 || n[0].GetFormer() != first || n[0].GetRecovery() != once {
		t.Fatal("after two recoveries, the notices are", n)
	}
	along(twice, rival).Record(m, State{}, bob, now)
	if n := m.GetNotices(); len(n) != 1 || n[0].GetFormer() != first || n[0].GetRecovery() != rival {
		t.Fatal("after a rival, the notices are", n)
	}
	Move{From: rival, To: first}.Record(m, State{}, bob, now)
	if len(m.GetNotices()) != 0 || m.GetCouncil() != first {
		t.Error("after going back, the membership is", m)
	}
}
