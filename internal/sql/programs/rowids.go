package programs

import (
	"encoding/binary"
	"math"
	"slices"
)

// RowIDs is a set of row ids, as one range for each table. So it is small, and may hold more than was added.
type RowIDs []idRange

type idRange struct {
	table     string // or "" for every table
	low, high int64
}

// EveryRowID returns the set of all.
func EveryRowID() RowIDs { return RowIDs{{"", math.MinInt64, math.MaxInt64}} }

// Add puts an id in the set.
func (s *RowIDs) Add(table string, id int64) {
	if i := slices.IndexFunc(*s, func(r idRange) bool { return r.table == table }); i >= 0 {
		r := &(*s)[i]
		r.low, r.high = min(r.low, id), max(r.high, id)
	} else {
		*s = append(*s, idRange{table, id, id})
	}
}

// Has reports whether an id may have been added.
func (s RowIDs) Has(table string, id int64) bool { return s.meets(idRange{table, id, id}) }

// Meets reports whether two sets may share an id.
func (s RowIDs) Meets(other RowIDs) bool { return slices.ContainsFunc(other, s.meets) }

func (s RowIDs) meets(o idRange) bool {
	return slices.ContainsFunc(s, func(r idRange) bool {
		return (r.table == o.table || r.table == "" || o.table == "") && r.low <= o.high && o.low <= r.high
	})
}

// Append encodes the set. One encoding after another is their union.
func (s RowIDs) Append(b []byte) []byte {
	for _, r := range s {
		b = binary.AppendVarint(binary.AppendVarint(AppendBytes(b, r.table), r.low), r.high)
	}
	return b
}

// DecodeRowIDs reverses Append. What it can't read stands for every id, which is always safe.
func DecodeRowIDs(encoded []byte) (s RowIDs) {
	for d := (Decoder{Rest: encoded}); len(d.Rest) > 0; {
		if s = append(s, idRange{string(d.Bytes()), d.Varint(), d.Varint()}); d.Bad {
			return EveryRowID()
		}
	}
	return s
}
