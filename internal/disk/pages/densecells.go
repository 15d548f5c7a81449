package pages

import (
	"bytes"
	"encoding/hex"
	"math/bits"
	"slices"
)

// A dense delta spells a new cell value by value, each in one of these ways. Most of an index's entry is in a row that
// the delta has already given, which is then its source.
const (
	asLike    = iota // as in the like cell
	asInteger        // an integer
	asStep           // an integer, less the like cell's
	asSource         // one of the source's values
	asBytes          // a serial type and its bytes
	asHex            // text in lower-case hex
	asUUID
)

const (
	// stepGain is how many bits a step from a neighbour must save. Small integers are more often codes than counters.
	stepGain = 6
	// maxSources bounds the rows with one row id, from different tables, that are tried as an entry's source.
	maxSources = 8
)

// cellCoder is what a dense delta remembers of its new cells.
type cellCoder struct {
	// rows are the new cells of tables' leaves. They lie in built, and source is the one that was last referred to.
	rows   []newRow
	built  []byte
	source int
	// latest has a writer's last row with each row id, counted from 1.
	latest map[int64]int

	// These are scratch.
	values, like, sourceValues []value
	texts, likeText, check     []byte
}

// newRow has in earlier the one before it with the same row id, counted from 1.
type newRow struct{ from, to, earlier int }

func (c *cellCoder) reset() {
	c.rows, c.built, c.source = c.rows[:0], c.built[:0], 0
	clear(c.latest)
	clear(c.values[:cap(c.values)])
	clear(c.like[:cap(c.like)])
}

func (c *cellCoder) loadRow(i int) []value {
	c.sourceValues = valuesOf(c.sourceValues, leafTable, c.built[c.rows[i].from:c.rows[i].to])
	return c.sourceValues
}

// findSource returns the row that has an entry's row id and most of its other values, or -1.
func (c *cellCoder) findSource(entry []value) (best int) {
	best, most := -1, 1
	row := c.latest[entry[len(entry)-1].integer]
	for tries := 0; row > 0 && tries < maxSources; row, tries = c.rows[row-1].earlier, tries+1 {
		values, found := c.loadRow(row-1), 0
		for _, v := range entry[firstColumn:] {
			if v.serial != nullType && slices.ContainsFunc(values, v.equals) {
				found++
			}
		}
		if found > most {
			best, most = row-1, found
		}
	}
	return best
}

func (d *dense) cell(kind byte, index int, like likeCell, _ int) []byte {
	var fresh []byte
	if d.values = d.values[:0]; d.coder.writing {
		fresh = d.fresh.cell(index)
		if d.values = valuesOf(d.values, kind, fresh); len(d.values) > 0 {
			if d.check = appendCell(d.check[:0], kind, d.values); !bytes.Equal(d.check, fresh) {
				d.values = d.values[:0]
			}
		}
	}
	d.like, d.texts = valuesOf(d.like, like.kind, like.bytes), d.texts[:0]
	in := inCell.and(int(kind)).and(d.action &^ actLast)
	for _, v := range d.like {
		in = in.and(min(v.serial, blobType))
	}
	count := d.bounded(in, len(d.values), firstColumn+maxHeader)
	if len(d.built) > maxHistory {
		d.fail("it has too many new rows")
	}
	if count < firstColumn {
		return d.text(in.and(0), fresh, d.bounded(in.and(1), len(fresh), maxNewCell), like.bytes)
	}
	if !d.coder.writing {
		d.values = append(d.values, make([]value, count)...)
	}
	source := d.sourceOf(in.and(2), kind)
	for i := range d.values {
		if (i != childValue || hasChild(kind)) && (i != rowIDValue || hasRowID(kind)) {
			var likeValue value
			if i < len(d.like) {
				likeValue = d.like[i]
			}
			d.values[i] = d.value(in.and(3+i), d.values[i], likeValue, source)
		}
	}
	from := len(d.built)
	d.built = appendCell(d.built, kind, d.values)
	cell := d.built[from:]
	if kind != leafTable {
		d.built = d.built[:from]
		return cell
	}
	id := d.values[rowIDValue].integer
	if d.rows = append(d.rows, newRow{from, len(d.built), d.latest[id]}); d.coder.writing {
		if d.latest == nil {
			d.latest = map[int64]int{}
		}
		d.latest[id] = len(d.rows)
	}
	return cell
}

// sourceOf codes which row the cell takes values from, and returns those of the row.
func (d *dense) sourceOf(in context, kind byte) []value {
	if hasRowID(kind) || len(d.rows) == 0 {
		return nil
	}
	row := -1
	if d.coder.writing {
		row = d.findSource(d.values)
	}
	if !d.coder.flag(in.and(0), row >= 0) {
		return nil
	}
	count := len(d.rows)
	d.source = (d.source + d.bounded(in, (row-d.source+count)%count, count-1)) % count
	return d.loadRow(d.source)
}

// wayOf chooses how to spell a value.
func (d *dense) wayOf(v, like value, source []value) int {
	switch {
	case v.serial != nullType && slices.ContainsFunc(source, v.equals):
		return asSource
	case v.serial == integerType:
		gain := bits.Len64(zigzag64(v.integer)) - bits.Len64(zigzag64(v.integer-like.integer))
		if like.serial == integerType && (gain >= stepGain || d.action&^actLast == actReplace && gain >= -1) {
			return asStep
		}
		return asInteger
	case v.equals(like):
		return asLike
	}
	return textWay(v)
}

func textWay(v value) int {
	switch {
	case !v.isText():
	case len(v.bytes) >= 2*minHex && 2*hexPairs(v.bytes) == len(v.bytes):
		return asHex
	case len(v.bytes) == uuidLength && isUUID(v.bytes):
		return asUUID
	}
	return asBytes
}

func (d *dense) value(in context, v, like value, source []value) value {
	way := 0
	if d.coder.writing {
		way = d.wayOf(v, like, source)
	}
	way = d.bounded(in.and(min(len(source), 1)), way, asUUID)
	switch in = in.and(2 + way); way {
	case asLike:
		return like
	case asInteger:
		return integer(d.coder.signed(in, v.integer))
	case asStep:
		return integer(like.integer + d.coder.signed(in, v.integer-like.integer))
	case asSource:
		column := 0
		if d.coder.writing {
			column = slices.IndexFunc(source, v.equals)
		}
		if column = d.bounded(in, column, len(source)-1); d.err != nil {
			return value{}
		}
		return source[column]
	case asBytes:
		serial := like.serial + d.near(in, v.serial-like.serial, textType+2*maxNewCell)
		if serial < 0 || serial > textType+2*maxNewCell {
			d.fail("a serial type is out of range")
			return value{}
		}
		return value{serial: serial, bytes: d.text(in.and(0), v.bytes, sizeOf(serial), like.bytes)}
	}
	return d.digits(in, way, v, like)
}

// digits codes a text in hex, or a UUID, by the bytes that it stands for.
func (d *dense) digits(in context, way int, v, like value) value {
	size := uuidBytes
	if way == asHex {
		size = d.bounded(in, len(v.bytes)/2, maxNewCell/2)
	}
	if d.likeText = d.likeText[:0]; textWay(like) == way {
		d.likeText = appendUnhexed(d.likeText, like.bytes)
	}
	d.check = appendUnhexed(d.check[:0], v.bytes)
	b := d.text(in.and(0), d.check, size, d.likeText)
	from := len(d.texts)
	if way == asHex {
		d.texts = hex.AppendEncode(d.texts, b)
	} else {
		d.texts = appendUUID(d.texts, b)
	}
	return value{serial: textType + 2*(len(d.texts)-from), bytes: d.texts[from:]}
}

// text codes so many bytes, which a writer gives. They last until the next cell.
func (d *dense) text(in context, b []byte, size int, like []byte) []byte {
	if !d.coder.writing {
		d.texts = append(d.texts, make([]byte, size)...)
		b = d.texts[len(d.texts)-size:]
	}
	d.predicted(in, b, like)
	return b
}
