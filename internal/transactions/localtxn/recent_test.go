package localtxn

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestRecentResultsAreBoundedAndTheirDevicesOwn(t *testing.T) {
	var c recentResults
	large := &liveResult{Pieces: programs.Cut(make([]byte, 1<<20))}
	keyOf := func(device byte) liveKey { return liveKey{device: ids.Device{device}} }
	for i := range byte(100) {
		c.add(ids.Strand{i % 2}, keyOf(i+1), large)
		if last, _ := c.find(ids.Strand{}, keyOf(1), nil); len(last) != 1 || c.bytes > maxRecentBytes {
			t.Fatalf("with %d bytes, the one in use is there %d times", c.bytes, len(last))
		}
	}
	if last, names := c.find(ids.Strand{}, keyOf(200), large.Digest); last != nil || names != nil {
		t.Error("a device learns of another's result")
	}
	c.forget(ids.Strand{0})
	c.forget(ids.Strand{1})
	if c.bytes != 0 || len(c.of) != 0 || c.byUse.Len() != 0 {
		t.Errorf("%d bytes are left", c.bytes)
	}
}
