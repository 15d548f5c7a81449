package sequencer

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
)

func TestABatchThatCannotBeCutLendsItsOldTimeToNoLaterWrite(t *testing.T) {
	pool := engine.NewPool(t.TempDir())
	defer pool.Close()
	writer, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	opened := time.Now().Add(-2 * maxBatchAge)
	h := &head{Sequencer: New(Options{}), writer: writer, open: newBatch(opened, opened)}
	h.flights.dirty = maxFlightPages
	if wait, _ := h.untilCut(true); wait <= 0 || !h.open.full(writer) {
		t.Errorf("the batch is cut in %v, and is full: %t", wait, h.open.full(writer))
	}
}
