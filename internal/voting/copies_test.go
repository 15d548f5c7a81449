package voting

import (
	"testing"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/store"
	"github.com/strandline/strandline/internal/wire"
)

func TestWhenACopyMayStandInForItsOriginal(t *testing.T) {
	for name, c := range map[string]struct {
		copyStanding
		claimed, want bool
	}{
		"one of five that has had a rival":        {copyStanding{voters: 5, rivalled: true}, true, false},
		"one of three after a crash":              {copyStanding{voters: 3, unstopped: true}, false, true},
		"one of two after a stop":                 {copyStanding{voters: 2}, false, true},
		"one of two after a crash":                {copyStanding{voters: 2, unstopped: true}, true, true},
		"the same beside an earlier version":      {copyStanding{voters: 2, unstopped: true}, false, false},
		"one of two that stopped, beside one":     {copyStanding{voters: 2}, false, true},
		"the same while the voters change":        {copyStanding{voters: 2, changing: true}, false, false},
		"one of two whose original has just come": {copyStanding{voters: 2, displaced: true}, true, false},
		"one of two whose rival has gone":         {copyStanding{voters: 2, rivalled: true, outwaited: true}, true, true},
		"the same with no claim":                  {copyStanding{voters: 2, rivalled: true, outwaited: true}, false, false},
		"the same during a change of voters":      {copyStanding{voters: 2, rivalled: true, outwaited: true, changing: true}, true, false},
		"an only voter whose rival has gone":      {copyStanding{voters: 1, rivalled: true, outwaited: true, moved: true}, true, false},
		"an only voter that was moved":            {copyStanding{voters: 1, moved: true}, true, true},
		"an only voter that may be a backup":      {copyStanding{voters: 1}, true, false},
	} {
		if got := c.mayResume(c.claimed); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestACopyDoesNotWaitForAMajorityThatWaitsForItsLog(t *testing.T) {
	voters := council.New(0, 5, three...)
	waiting := attendee{&wire.Attendance{Council: voters, BelowFloor: true}}
	answers := roll{three[0]: {&wire.Attendance{Council: voters, Change: uint32(store.Copied)}}, three[1]: waiting, three[2]: waiting}
	if !answers.vouchesFor(three[0], voters, true) {
		t.Fatal("nobody can be elected")
	}
}
