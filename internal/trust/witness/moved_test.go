package witness

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestTheOriginalsLastMarkOutweighsItsEarlierOnesInAnyOrder(t *testing.T) {
	const original, run = 7, 8
	missed, last := &wire.Mark{Run: run, Counter: 3}, &wire.Mark{Run: run, Counter: 5, Stopped: true}
	restarted := &wire.Mark{Run: ids.Nonce(), Counter: 5}
	for name, test := range map[string]struct {
		marks []*wire.Mark
		moved bool
	}{
		"the last one first":    {[]*wire.Mark{last, missed}, true},
		"the earlier one first": {[]*wire.Mark{missed, last}, true},
		"only the earlier one":  {[]*wire.Mark{missed}, false},
		"it has run since":      {[]*wire.Mark{restarted, missed, last}, false},
	} {
		w := open(t, vfs.NewMem())
		w.mu.Lock()
		w.amend(func(l *wire.Lineage) {
			l.Id, l.Origin, l.Runs = 1, &wire.Stamp{Disk: original, Counter: 5}, []*wire.Stamp{{Run: run}, {Run: w.run, StartedFrom: 5}}
		})
		w.mu.Unlock()
		first := w.lineage().GetId()
		for _, mark := range test.marks {
			w.judge(mark, first)
		}
		// A folder that has moved must go on with the original's marks, which is what shuts that out.
		if w.WasMoved(original) != test.moved || w.MayHaveRival(original) == test.moved || (w.lineage().GetId() == first) != test.moved {
			t.Errorf("%s: the lineage is %v", name, w.lineage())
		}
	}
}
