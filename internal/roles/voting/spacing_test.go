package voting

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestOnlyCloseWritesOfSeveralDistantStrandsWaitForASync(t *testing.T) {
	const writes, ms = 100, time.Millisecond
	for name, c := range map[string]struct {
		strands, syncs        int
		every, gap, worstWait time.Duration
	}{
		"a busy host":    {strands: 10, every: ms, gap: 4 * ms, syncs: 26, worstWait: 3 * ms},
		"distant voters": {strands: 10, every: ms, gap: time.Second, syncs: 21, worstWait: 4 * ms},
		"near voters":    {strands: 10, every: ms / 10, gap: ms / 2, syncs: writes},
		"a quiet host":   {strands: 10, every: 4 * ms, gap: 4 * ms, syncs: writes},
		"one strand":     {strands: 1, every: ms, gap: 4 * ms, syncs: writes},
	} {
		var s spacing
		var worstWait time.Duration
		now, syncs := time.Now(), map[time.Time]bool{}
		for i := range writes {
			wait := s.wait(now, ids.Strand{byte(1 + i%c.strands)}, c.gap)
			syncs[now.Add(wait)], worstWait, now = true, max(worstWait, wait), now.Add(c.every)
		}
		if len(syncs) != c.syncs || worstWait != c.worstWait {
			t.Errorf("%s: %d syncs and a wait of up to %v, want %d and %v", name, len(syncs), worstWait, c.syncs, c.worstWait)
		}
	}
}
