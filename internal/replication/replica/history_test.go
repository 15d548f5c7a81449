package replica

import (
	"testing"

	"github.com/strandline/strandline/internal/network/wire"
)

func TestAnyChangeByAnEarlierLevelMayHaveEndedAKey(t *testing.T) {
	rise, change, matters := &wire.Batch{Before: 2, After: 3, RosterChanged: true}, &wire.Batch{Before: 1, After: 2}, endsOrCommits(false)
	for i, c := range []struct {
		batch *wire.Batch
		want  bool
	}{{change, false}, {rise, false}, {&wire.Batch{Before: 2, After: 2}, false}, {change, true}} {
		if matters(c.batch) != c.want {
			t.Errorf("batch %d from the end matters: want %v", i, c.want)
		}
	}
}
