package programs

import (
	"math"
	"reflect"
	"testing"
)

func FuzzDecodeFootprint(f *testing.F) {
	f.Add(EveryValue().Append(nil))
	f.Add(Footprint{{Table: "t", Columns: []string{"a"}, Rows: []RowRange{{math.MinInt64, -1}, {math.MaxInt64, math.MaxInt64}}}}.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded := DecodeFootprint(encoded); !reflect.DeepEqual(DecodeFootprint(decoded.Append(nil)), decoded) {
			t.Fatalf("%v doesn't come back", decoded)
		}
		DecodeVacated(encoded).Meeting(DecodeFootprint(encoded)) // it must not panic
	})
}

func TestAFootprintThatIsCutToSizeOnlyGrows(t *testing.T) {
	whole := Footprint{{Table: "t", Columns: []string{"a"}, Rows: []RowRange{{9, 9}, {-1 << 40, -1 << 40}, {1 << 40, 1 << 40}, {7, 8}}}}
	whole[0].Sort()
	for limit := 24; limit < 40; limit++ {
		for _, id := range []int64{-1 << 40, 7, 9, 1 << 40} {
			if DecodeFootprint(whole.EncodeWithin(limit)).Meeting(Footprint{{Table: "t", Rows: []RowRange{{id, id}}}}) == nil {
				t.Errorf("within %d bytes it lacks the row %d", limit, id)
			}
		}
	}
	if whole.Meeting(Footprint{{Table: "t", Rows: []RowRange{{10, 99}}}, {Table: "t", Columns: []string{"b"}, Rows: []RowRange{{7, 7}}}, WholeTable("u", Written)}) != nil {
		t.Error("it meets other values")
	}
}
