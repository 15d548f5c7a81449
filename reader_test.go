package strandline_test

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline"
)

func TestAMemberThatOnlyReadsCommitsNothing(t *testing.T) {
	n := newNetwork(t)
	idle := statements("DROP TABLE IF EXISTS absent", "CREATE TABLE IF NOT EXISTS notes(id)", "SELECT randomblob(250000)")
	readers := []*peer{n.join("ada", "read"), n.joinWithoutCopy("ben", "read")}
	before := n.shows(n.root, "SELECT 1", "[[1]]").Position
	for i, reader := range readers {
		reply := must(reader.Batch(n.ctx, idle, strandline.Key(fmt.Sprint("key", i))))
		if blob, _ := reply.Results[2].Rows[0][0].([]byte); len(blob) != 250000 {
			t.Errorf("the query gave %d bytes", len(blob))
		}
		n.is(errOf(reader.Exec(n.ctx, "DELETE FROM notes")), strandline.ErrForbidden)
		if w := must(reader.Await(n.ctx, must(reader.Queue(n.ctx, idle)))); w.State != strandline.Rejected {
			t.Errorf("its queued query is %v", w.State)
		}
	}
	if after := n.shows(n.root, "SELECT 1", "[[1]]").Position; after != before {
		t.Errorf("the position went from %d to %d", before, after)
	}
}
