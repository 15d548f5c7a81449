package changelog

import (
	"testing"

	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestAStepOfAnEarlierReleaseHasTheFootprintOfItsRows(t *testing.T) {
	table := &engine.StoredTable{Name: "T", Columns: []string{"rowid", "A", "b"}, HasRowID: true, Key: []int{0}}
	rows := engine.EncodeChanges([]engine.RowChange{{Table: table, Old: []any{int64(1), "old", nil}, New: []any{int64(1), "new", nil}}})
	for _, c := range []struct {
		step   *pb.Step
		column string
		meets  bool
	}{
		{&pb.Step{Rows: rows}, "a", true},
		{&pb.Step{Rows: rows}, "b", false},
		{&pb.Step{Rows: rows, Vacated: []byte("\x01T\x02\x02")}, "b", true},
		{&pb.Step{Unrecorded: true}, "b", true},
		{&pb.Step{Unrecorded: true, Footprint: []byte{}}, "b", false},
	} {
		claim := programs.Footprint{{Table: "t", Columns: []string{c.column}, Rows: []programs.RowRange{{Low: 1, High: 1}}}}
		if met := FootprintOf(c.step).Meeting(claim); (met != nil) != c.meets {
			t.Errorf("%v meets the column %s in %v", c.step, c.column, met)
		}
	}
}

func TestAStepOfAnEarlierReleaseMayHaveWrittenAnEqualValueAnywhere(t *testing.T) {
	claim := programs.Footprint{{Table: "t", Columns: []string{"a"}, Rows: []programs.RowRange{{Low: 1, High: 1}}}}
	old, recent := new(pb.Step), &pb.Step{Footprint: []byte{}}
	if ReachOf(old).Meeting(claim) == nil || ReachOf(recent).Meeting(claim) != nil {
		t.Errorf("with no rows, an old step reaches %v, and a recent one %v", ReachOf(old), ReachOf(recent))
	}
}
