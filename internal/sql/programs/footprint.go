package programs

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/sql/caps"
)

// Footprint says which values a commit overwrote or deleted, even with equal ones, or which an undo needs untouched.
// Insertions need no place in a commit's: a key is free only if its row was deleted, and an undo sees a row that is still there.
type Footprint []Patch

// Patch is some columns of some rows of a table. Its names are in lower case.
type Patch struct {
	// Table is "" for every table.
	Table string
	// Columns is empty for whole rows.
	Columns []string
	// Rows holds row ids, or hashes of keys where there are none. They are in order, and don't overlap.
	Rows []RowRange
	Kind PatchKind
}

// RowRange includes both its ends.
type RowRange struct{ Low, High int64 }

// PatchKind says what a commit did to a patch.
type PatchKind byte

const (
	// Written says that it wrote every value.
	Written PatchKind = iota
	// MaybeWritten says that it wrote too many to list, or rolled some of its work back.
	MaybeWritten
	// Redefined says that it changed the table's definition, or made something that must follow its rows.
	Redefined
)

// WholeTable returns the patch of all that a table holds.
func WholeTable(table string, kind PatchKind) Patch {
	return Patch{Table: table, Rows: []RowRange{{math.MinInt64, math.MaxInt64}}, Kind: kind}
}

// EveryValue returns the footprint of a commit of which nothing is known.
func EveryValue() Footprint { return Footprint{WholeTable("", MaybeWritten)} }

// Sort puts in order the rows that have been appended, and joins neighbours.
func (p *Patch) Sort() {
	slices.SortFunc(p.Rows, func(a, b RowRange) int { return cmp.Compare(a.Low, b.Low) })
	joined := p.Rows[:0]
	for _, r := range p.Rows {
		if last := len(joined) - 1; last >= 0 && (r.Low <= joined[last].High || r.Low-1 == joined[last].High) {
			joined[last].High = max(joined[last].High, r.High)
		} else {
			joined = append(joined, r)
		}
	}
	p.Rows = joined
}

// Coarsen replaces the rows with one range around them all.
func (p *Patch) Coarsen() {
	if len(p.Rows) > 1 {
		p.Rows, p.Kind = []RowRange{{p.Rows[0].Low, p.Rows[len(p.Rows)-1].High}}, MaybeWritten
	}
}

// Meets reports whether two patches share a value.
func (p Patch) Meets(o Patch) bool {
	if p.Table != o.Table && p.Table != "" && o.Table != "" {
		return false
	}
	if len(p.Columns) > 0 && len(o.Columns) > 0 && !slices.ContainsFunc(p.Columns, func(c string) bool { return slices.Contains(o.Columns, c) }) {
		return false
	}
	if len(p.Rows) > len(o.Rows) {
		p, o = o, p
	}
	return slices.ContainsFunc(p.Rows, func(r RowRange) bool {
		i, _ := slices.BinarySearchFunc(o.Rows, r.Low, func(other RowRange, low int64) int { return cmp.Compare(other.High, low) })
		return i < len(o.Rows) && o.Rows[i].Low <= r.High
	})
}

// Meeting returns the first of its patches that shares a value with another footprint, or nil.
func (f Footprint) Meeting(other Footprint) *Patch {
	if i := slices.IndexFunc(f, func(p Patch) bool { return slices.ContainsFunc(other, p.Meets) }); i >= 0 {
		return &f[i]
	}
	return nil
}

// Append encodes the footprint. One encoding after another is their union.
func (f Footprint) Append(b []byte) []byte {
	for _, p := range f {
		b = binary.AppendUvarint(AppendBytes(append(b, byte(p.Kind)), p.Table), uint64(len(p.Columns)))
		for _, column := range p.Columns {
			b = AppendBytes(b, column)
		}
		b = binary.AppendUvarint(b, uint64(len(p.Rows)))
		var last int64
		for _, r := range p.Rows { // a difference that wraps around wraps back
			b, last = binary.AppendVarint(binary.AppendVarint(b, r.Low-last), r.High-r.Low), r.High
		}
	}
	return b
}

// EncodeWithin encodes the footprint, or else a wider one, in at most so many bytes. The result is never nil.
func (f Footprint) EncodeWithin(limit int) []byte {
	encoded := f.Append([]byte{})
	if len(encoded) > limit {
		f = slices.Clone(f)
		for i := range f {
			f[i].Coarsen()
		}
		encoded = f.Append(nil)
	}
	if len(encoded) > limit {
		return EveryValue().Append(nil)
	}
	return encoded
}

// DecodeFootprint reverses Append. What it can't read stands for every value, which is always safe.
func DecodeFootprint(encoded []byte) Footprint {
	return decodePatches(encoded, func(d *Decoder) Patch {
		p := Patch{Kind: PatchKind(d.Byte()), Table: string(d.Bytes())}
		for range d.Count() {
			p.Columns = append(p.Columns, string(d.Bytes()))
		}
		var last int64
		for i := range d.Count() {
			r := RowRange{Low: last + d.Varint()}
			if r.High = r.Low + d.Varint(); r.High < r.Low || i > 0 && r.Low <= last {
				d.Fail()
				break
			}
			p.Rows, last = append(p.Rows, r), r.High
		}
		return p
	})
}

// DecodeVacated reads what a step recorded before level 3: for each table, a range around the ids of the rows that it deleted.
func DecodeVacated(encoded []byte) Footprint {
	return decodePatches(encoded, func(d *Decoder) Patch {
		return Patch{Table: caps.Fold(string(d.Bytes())), Rows: []RowRange{{d.Varint(), d.Varint()}}, Kind: MaybeWritten}
	})
}

func decodePatches(encoded []byte, next func(*Decoder) Patch) (f Footprint) {
	for d := (Decoder{Rest: encoded}); len(d.Rest) > 0; {
		if f = append(f, next(&d)); d.Bad {
			return EveryValue()
		}
	}
	return f
}
