package voting

import (
	"math"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

var three = []ids.Device{{1}, {2}, {3}}

func TestWhenARollCallConfirmsItsCaller(t *testing.T) {
	const same, touched, copied, replaced = store.Unchanged, store.Touched, store.Copied, store.Replaced
	voters := council.New(0, 5, three...)
	for name, c := range map[string]struct {
		disks            [3]store.Change // the caller's first
		mayResume, newer bool
		want             bool
	}{
		"all were touched":                           {disks: [3]store.Change{touched, touched, touched}, want: true},
		"one other has lost its disk":                {disks: [3]store.Change{touched, replaced, same}, want: true},
		"a majority has lost its disks":              {disks: [3]store.Change{same, replaced, replaced}, mayResume: true},
		"the voters have changed":                    {disks: [3]store.Change{touched, same, same}, newer: true},
		"a copy can take a new seat from the others": {disks: [3]store.Change{copied, same, touched}, mayResume: true},
		"a copy has no sounder majority":             {disks: [3]store.Change{copied, copied, same}, mayResume: true, want: true},
		"a copy whose original may be running":       {disks: [3]store.Change{copied, copied, same}},
	} {
		answers := roll{}
		for i, change := range c.disks {
			answers[three[i]] = attendee{&wire.Attendance{Change: uint32(change), Council: voters}}
		}
		if c.newer {
			answers[three[2]].Council = council.New(0, 6, three[1:]...)
		}
		if got := answers.confirms(three[0], voters, c.mayResume); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestALearnersLogSetsTheFloorOnlyIfItMayHaveBecomeAVoter(t *testing.T) {
	for votesFrom, want := range map[uint64]uint64{0: 150, 146: 150, 147: 146, math.MaxUint64: 146} {
		_, end := roll{
			three[0]: {&wire.Attendance{LastTerm: 2, LastIndex: 140}},
			three[1]: {&wire.Attendance{LastTerm: 2, LastIndex: 146}},
			three[2]: {&wire.Attendance{LastTerm: 2, LastIndex: 150, VotesFrom: votesFrom}},
		}.best(nil)
		if end.Index != want {
			t.Errorf("if it votes from %d, the floor is %d", votesFrom, end.Index)
		}
	}
}

func TestARollCallsBestLogIsTheOneThatWouldWinAnElection(t *testing.T) {
	term, end := roll{
		three[0]: {&wire.Attendance{Term: 4, LastTerm: 3, LastIndex: 90}},
		three[1]: {&wire.Attendance{Term: 4, LastTerm: 4, LastIndex: 70}},
		three[2]: {&wire.Attendance{Term: 7, LastTerm: 2, LastIndex: 99}},
	}.best(nil)
	if term != 7 || end != (consensus.Position{Term: 4, Index: 70}) {
		t.Errorf("got term %d and log %v", term, end)
	}
}

// The voter that had the promotion has left since, and the caller has gone back to before it.
func TestALearnersLogSetsTheFloorIfItsPromotionIsKnownToHaveCommitted(t *testing.T) {
	promoted := council.New(0, 5, three...)
	answers := roll{
		three[0]: {&wire.Attendance{LastTerm: 2, LastIndex: 140}},
		three[2]: {&wire.Attendance{LastTerm: 2, LastIndex: 150, VotesFrom: 146, VotesIn: 5, Pending: []*wire.Council{promoted}}},
	}
	for number, want := range map[uint64]uint64{4: 140, 5: 150, 6: 150} {
		if _, end := answers.best(council.New(0, number)); end.Index != want {
			t.Errorf("under council %d, the floor is %d", number, end.Index)
		}
	}
}

// The change committed without the other voter, so only the former voters have what came before it.
func TestASupersededLogDoesNotShowThatTheVotersHoldTheirOwnChange(t *testing.T) {
	former, voters := council.New(0, 4, three...), council.New(0, 5, three[:2]...)
	for _, superseded := range []bool{false, true} {
		answers := roll{
			three[0]: {&wire.Attendance{Change: uint32(store.Touched), LastIndex: 140, Council: former}},
			three[1]: {&wire.Attendance{Change: uint32(store.Replaced), LastIndex: 150, Council: voters, Superseded: superseded}},
		}
		if got := answers.confirms(three[0], voters, false); got == superseded {
			t.Errorf("superseded: %v, and confirmed: %v", superseded, got)
		}
	}
}
