package sequencer

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
)

// A batch stays in flight for a moment after it has been applied, and the replica may recycle its pages meanwhile.
func TestTheHeadReadsNoPageOfABatchThatTheReplicaHas(t *testing.T) {
	pool := engine.NewPool("")
	t.Cleanup(pool.Close)
	r := foundedReplica(t, pool)
	now := func() (earliest, latest time.Time) { return time.Now(), time.Now() }
	h := &head{Sequencer: New(Options{Term: 2, Replica: r, Pool: pool, Now: now}), pages: new(layers)}
	defer h.Stop()
	// The first has been applied, the second proposed, and the third only cut.
	var written [3]pages.Page
	for i, index := range []uint64{r.State().Index, r.State().Index + 1, 0} {
		b := &batch{changes: pages.Changes{Count: 3, Pages: map[uint32]*pages.Page{uint32(i): &written[i]}}}
		h.flights.takeOff(b, true)
		h.flights.proposed(b, index)
	}
	if err := h.readPages(); err != nil {
		t.Fatal(err)
	}
	defer h.pages.release()
	for i := range written {
		if lent := h.pages.Lend(uint32(i)) == &written[i]; lent != (i > 0) {
			t.Errorf("of batch %d, lent = %t", i, lent)
		}
	}
}
