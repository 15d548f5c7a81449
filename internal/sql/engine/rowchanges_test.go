package engine

import (
	"testing"
)

func FuzzDecodeChanges(f *testing.F) {
	table := &StoredTable{Name: "t", Columns: []string{"rowid", "a"}, HasRowID: true, Key: []int{0}}
	f.Add(appendChanges(nil, []RowChange{{table, []any{int64(1), "a"}, []any{int64(1), 2.5}}, {table, nil, []any{int64(2), []byte{}}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		changes, err := DecodeChanges(encoded)
		if err != nil {
			return
		}
		if again, err := DecodeChanges(appendChanges(nil, changes)); err != nil || len(again) != len(changes) {
			t.Fatalf("%d changes came back as %d: %v", len(changes), len(again), err)
		}
	})
}
