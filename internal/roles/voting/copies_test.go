package voting

import (
	"testing"

	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

func TestWhenACopyMayStandInForItsOriginal(t *testing.T) {
	for name, c := range map[string]struct {
		copyStanding
		want bool
	}{
		"one of five that has had a rival":        {copyStanding{voters: 5, rivalled: true}, false},
		"one of three after a crash":              {copyStanding{voters: 3, unstopped: true}, true},
		"one of two after a stop":                 {copyStanding{voters: 2}, true},
		"one of two after a crash":                {copyStanding{voters: 2, unstopped: true}, true},
		"one of two whose original has just come": {copyStanding{voters: 2, displaced: true}, false},
		"one of two whose rival has gone":         {copyStanding{voters: 2, rivalled: true, outwaited: true}, true},
		"the same during a change of voters":      {copyStanding{voters: 2, rivalled: true, outwaited: true, changing: true}, false},
		"an only voter whose rival has gone":      {copyStanding{voters: 1, rivalled: true, outwaited: true, moved: true}, false},
		"an only voter that was moved":            {copyStanding{voters: 1, moved: true}, true},
		"an only voter that may be a backup":      {copyStanding{voters: 1}, false},
	} {
		if got := c.mayResume(); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAClaimHoldsOnlyIfEveryVoterHasSavedThatVeryOne(t *testing.T) {
	own := &wire.Claim{Seat: 1, Disk: 2, Incarnation: 3, Number: 4}
	for name, other := range map[string]wire.Claims{
		"the same":              {own},
		"none":                  nil,
		"an earlier one":        {{Seat: 1, Disk: 2, Incarnation: 3, Number: 3}},
		"a clone's, that ties":  {{Seat: 1, Disk: 2, Incarnation: 9, Number: 4}},
		"a clone's, that beats": {{Seat: 1, Disk: 2, Incarnation: 9, Number: 5}},
	} {
		answers := roll{three[0]: {&wire.Attendance{Claims: wire.Claims{own}}}, three[1]: {&wire.Attendance{Claims: other}}}
		if got := answers.honour(own); got != (name == "the same") {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestACopyDoesNotWaitForAMajorityThatWaitsForItsLog(t *testing.T) {
	voters := council.New(0, 5, three...)
	waiting := attendee{&wire.Attendance{Council: voters, BelowFloor: true}}
	answers := roll{three[0]: {&wire.Attendance{Council: voters, Change: uint32(store.Copied)}}, three[1]: waiting, three[2]: waiting}
	if !answers.confirms(three[0], voters, true) {
		t.Fatal("nobody can be elected")
	}
}
