package voting

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

func TestWhenMostVotersConfirmACaller(t *testing.T) {
	five := []ids.Device{{1}, {2}, {3}, {4}, {5}}
	voters, self, other := council.New(0, 5, five...), five[0], five[1]
	for name, c := range map[string]struct {
		change func(roll)
		want   bool
	}{
		"three are steady":              {func(roll) {}, true},
		"one has passed another fence":  {func(r roll) { r[other].Term += consensus.FenceGap - 1 }, true},
		"one had before this one":       {func(r roll) { r[other].Term += consensus.FenceGap }, false},
		"one is in doubt, or is old":    {func(r roll) { r[other].Steady, r[self].Steady = false, true }, false},
		"one knows earlier voters":      {func(r roll) { r[other].Council = council.New(0, 4, five[:4]...) }, false},
		"the caller knows later ones":   {func(r roll) { r[self].Council = council.New(0, 6, five[:4]...) }, false},
		"a change is pending":           {func(r roll) { r[other].Pending = []*wire.Council{council.New(0, 6, five[:4]...)} }, false},
		"the caller's folder is a copy": {func(r roll) { r[self].Change = uint32(store.Copied) }, false},
		"the caller has not answered":   {func(r roll) { delete(r, self) }, false},
	} {
		answers := roll{self: {&wire.Attendance{Council: voters, Term: 2}}}
		for _, d := range five[1:4] {
			answers[d] = attendee{&wire.Attendance{Council: voters, Term: 2 + consensus.FenceGap, Steady: true}}
		}
		if c.change(answers); (answers.hasSteadyMajority(self, voters) && answers.isFenced(voters)) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}
