package undo

import (
	"testing"

	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

func FuzzProgram(f *testing.F) {
	table := &engine.StoredTable{Name: "t", Columns: []string{"rowid", "a"}, HasRowID: true, Key: []int{0}}
	f.Add(engine.EncodeChanges([]engine.RowChange{{Table: table, Old: []any{int64(1), "a"}, New: []any{int64(1), 2.5}}, {Table: table, New: []any{int64(2), []byte{}}}}))
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		changes, err := engine.DecodeChanges(encoded)
		if err != nil {
			return
		}
		for _, way := range []Way{RowByRow, WithKeysOff, SettingAside} {
			_, _ = Program(programs.Undo{Position: 1, Untouched: engine.WrittenBy(changes, nil).Append(nil)}, changes, way) // it must not panic
		}
	})
}
