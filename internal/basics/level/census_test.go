package level

import (
	"math/bits"
	"slices"
	"testing"
)

// Voters are upgraded one by one, and the strand is raised at any moment when it may be. Then any minority is lost, and
// the rest may never have heard it.
func TestEveryMajorityHasAVoterThatMayLead(t *testing.T) {
	const old, next = First, TrialRequests
	for voters := 1; voters <= 7; voters++ {
		for upgraded := 0; upgraded <= voters; upgraded++ {
			levels := append(slices.Repeat([]Level{next}, upgraded), slices.Repeat([]Level{old}, voters-upgraded)...)
			due := Census{old, levels}.Due()
			if raises := due == next; raises != (upgraded > voters/2) {
				t.Errorf("with %d of %d upgraded, the strand is due level %d", upgraded, voters, due)
			}
			for alive := range uint(1) << voters {
				if bits.OnesCount(alive) <= voters/2 {
					continue
				}
				heard := make([]Level, voters)
				for i := range heard {
					heard[i] = levels[i] * Level(alive>>i&1)
				}
				for _, c := range []Census{{old, levels}, {old, heard}, {due, levels}, {due, heard}} {
					if !slices.ContainsFunc(heard, c.MayLead) {
						t.Errorf("none of %v may lead, given %+v", heard, c)
					}
					if c.Strand == next && c.MayLead(old) {
						t.Errorf("an old program may lead, given %+v", c)
					}
				}
			}
		}
	}
}

func TestAnOrdinaryBuildHasNoTrialLevel(t *testing.T) {
	if Own() != Latest || Latest != TrialMigration-1 {
		t.Errorf("the program has level %d, and the latest is %d", Own(), Latest)
	}
}
