package quota

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestStrandsThatHaveRemovedTheHostMustGoWhenTheirCreatorNeedsItsShare(t *testing.T) {
	q := New(Limits{Strands: 100, Bytes: 1000, BytesEach: 10})
	greedy, other := ids.Device{1}, ids.Device{2}
	admit := func(id byte, creator ids.Device, bytes int64, crowded bool) {
		t.Helper()
		if err := q.Admit(ids.Strand{id}, creator, bytes); err != nil || (len(q.Crowded()) > 0) != crowded {
			t.Fatalf("strand %d gave %v, and %d calls for room", id, err, len(q.Crowded()))
		}
	}
	admit(1, greedy, 8, false)
	q.Dismiss(ids.Strand{1}, true)
	admit(2, other, 10, false)
	admit(3, greedy, 2, false)
	admit(3, greedy, 3, true)
	<-q.Crowded()
	q.Release(ids.Strand{1})
	admit(3, greedy, 10, false)
}
