package engine

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"

	"github.com/strandline/strandline/internal/failure"
)

// A value is encoded as a tag and a body. The format is described in docs/formats/program.md.
const (
	tagNull byte = iota
	tagInteger
	tagFloat
	tagText
	tagBlob
)

func appendInteger(b []byte, v int64) []byte { return binary.AppendVarint(append(b, tagInteger), v) }

func appendFloat(b []byte, v float64) []byte {
	return binary.LittleEndian.AppendUint64(append(b, tagFloat), math.Float64bits(v))
}

func appendCount(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

func appendBytes[T string | []byte](b []byte, v T) []byte {
	return append(appendCount(b, len(v)), v...)
}

func appendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

func appendValue(b []byte, value any) ([]byte, error) {
	switch v := value.(type) {
	case nil:
		return append(b, tagNull), nil
	case int64:
		return appendInteger(b, v), nil
	case float64:
		return appendFloat(b, v), nil
	case string:
		return appendBytes(append(b, tagText), v), checkValueSize(len(v))
	case []byte:
		if v == nil {
			return append(b, tagNull), nil
		}
		return appendBytes(append(b, tagBlob), v), checkValueSize(len(v))
	case bool:
		if v {
			return appendInteger(b, 1), nil
		}
		return appendInteger(b, 0), nil
	}
	switch v := reflect.ValueOf(value); {
	case v.CanInt():
		return appendInteger(b, v.Int()), nil
	case v.CanUint() && v.Uint() <= math.MaxInt64:
		return appendInteger(b, int64(v.Uint())), nil
	}
	return b, failure.New(failure.Invalid, "this %T can't be an argument: use nil, int64, float64, string or []byte", value)
}

func checkValueSize(n int) error {
	if n > MaxValue {
		return errTooLarge("an argument", MaxValue, "store it in parts")
	}
	return nil
}

// decoder reads untrusted bytes. After the first error it is bad and empty, and returns zeros.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) fail() { d.rest, d.bad = nil, true }

func (d *decoder) take(n int) []byte {
	if n > len(d.rest) {
		d.fail()
		return make([]byte, n)
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) byte() byte { return d.take(1)[0] }

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) varint() int64 {
	u := d.uvarint()
	return int64(u>>1) ^ -int64(u&1)
}

// count reads the number of things that follow, each at least a byte long.
func (d *decoder) count() int {
	n := d.uvarint()
	if n > uint64(len(d.rest)) {
		d.fail()
		return 0
	}
	return int(n)
}

func (d *decoder) bytes() []byte { return d.take(d.count()) }

func (d *decoder) float() float64 { return math.Float64frombits(binary.LittleEndian.Uint64(d.take(8))) }

// value returns a value that shares no memory with the input.
func (d *decoder) value() any {
	switch d.byte() {
	case tagNull:
	case tagInteger:
		return d.varint()
	case tagFloat:
		return d.float()
	case tagText:
		return string(d.bytes())
	case tagBlob:
		return bytes.Clone(d.bytes())
	default:
		d.fail()
	}
	return nil
}
