package pages

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A cell is taken apart into values: its left child, its row id, and then the columns of its record
// (https://www.sqlite.org/fileformat2.html#record_format). Those that its kind of node lacks are null.
const childValue, rowIDValue, firstColumn = 0, 1, 2

// Serial types. A value has integerType however many bytes it takes.
const nullType, integerType, realType, zeroType, oneType, blobType, textType = 0, 1, 7, 8, 9, 12, 13

// maxHeader keeps the size of a record's header to one byte.
const maxHeader = 127

type value struct {
	serial  int
	integer int64
	bytes   []byte
}

func integer(n int64) value { return value{serial: integerType, integer: n} }

func (v value) equals(w value) bool {
	return v.serial == w.serial && v.integer == w.integer && bytes.Equal(v.bytes, w.bytes)
}

func (v value) isText() bool { return v.serial >= textType && v.serial&1 == 1 }

var shortSizes = [blobType]int{1: 1, 2, 3, 4, 6, 8, realType: 8}

func sizeOf(serial int) int {
	if serial < blobType {
		return shortSizes[serial]
	}
	return (serial - blobType) / 2
}

// storedType is the serial type that SQLite gives a value.
func (v value) storedType() int {
	if v.serial != integerType {
		return v.serial
	} else if uint64(v.integer) <= 1 {
		return zeroType + int(v.integer)
	}
	const typeOfSize = "\x00\x01\x02\x03\x04\x05\x05\x06\x06"
	return int(typeOfSize[bits.Len64(uint64(v.integer^v.integer>>63))/8+1])
}

func hasChild(kind byte) bool { return kind == interiorIndex || kind == interiorTable }
func hasRowID(kind byte) bool { return kind == leafTable || kind == interiorTable }

// valuesOf returns a cell's values, in the room of dst, or none if it has no record that fits.
// Only [appendCell] can tell whether they say all that the cell does.
func valuesOf(dst []value, kind byte, cell []byte) []value {
	if len(cell) < minCell || len(cell) > maxNewCell {
		return dst[:0]
	}
	values, at := dst[:0], 0
	values = append(values, value{}, value{})
	if hasChild(kind) {
		values[childValue], at = integer(int64(binary.BigEndian.Uint32(cell))), childBytes
	}
	if kind != interiorTable {
		_, at = sqliteVarint(cell, at)
	}
	if hasRowID(kind) {
		var id uint64
		id, at = sqliteVarint(cell, at)
		values[rowIDValue] = integer(int64(id))
	}
	if kind == interiorTable {
		return values
	} else if at >= len(cell) || cell[at] > maxHeader || at+int(cell[at]) > len(cell) {
		return values[:0]
	}
	header, body := cell[:at+int(cell[at])], cell[at+int(cell[at]):]
	for at++; at < len(header); {
		var serial uint64
		if serial, at = sqliteVarint(header, at); serial > textType+2*maxNewCell || sizeOf(int(serial)) > len(body) {
			return values[:0]
		}
		v := value{serial: int(serial), bytes: body[:sizeOf(int(serial))]}
		switch body = body[len(v.bytes):]; {
		case serial == zeroType || serial == oneType:
			v = integer(int64(serial - zeroType))
		case serial >= integerType && serial < realType:
			n := int64(int8(v.bytes[0]))
			for _, b := range v.bytes[1:] {
				n = n<<8 | int64(b)
			}
			v = integer(n)
		}
		values = append(values, v)
	}
	return values
}

// appendCell adds the cell that SQLite would make of some values.
func appendCell(dst []byte, kind byte, values []value) []byte {
	if hasChild(kind) {
		dst = binary.BigEndian.AppendUint32(dst, uint32(values[childValue].integer))
	}
	if kind == interiorTable {
		return appendSQLiteVarint(dst, uint64(values[rowIDValue].integer))
	}
	header, size := make([]byte, 1, maxHeader), 0
	for _, v := range values[firstColumn:] {
		serial := v.storedType()
		header, size = appendSQLiteVarint(header, uint64(serial)), size+sizeOf(serial)
	}
	header[0] = byte(len(header))
	if dst = appendSQLiteVarint(dst, uint64(len(header)+size)); kind == leafTable {
		dst = appendSQLiteVarint(dst, uint64(values[rowIDValue].integer))
	}
	dst = append(dst, header...)
	for _, v := range values[firstColumn:] {
		if v.serial != integerType {
			dst = append(dst, v.bytes...)
			continue
		}
		for i := sizeOf(v.storedType()) - 1; i >= 0; i-- {
			dst = append(dst, byte(v.integer>>(8*i)))
		}
	}
	return dst
}

// appendSQLiteVarint reverses [sqliteVarint].
func appendSQLiteVarint(dst []byte, v uint64) []byte {
	last, rest, groups := byte(v&0x7f), v>>7, (bits.Len64(v>>7)+6)/7
	if v>>56 != 0 {
		last, rest, groups = byte(v), v>>8, 8
	}
	for i := groups - 1; i >= 0; i-- {
		dst = append(dst, byte(rest>>(7*i))|0x80)
	}
	return append(dst, last)
}
