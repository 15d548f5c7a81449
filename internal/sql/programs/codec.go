package programs

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"

	"github.com/strandline/strandline/internal/basics/failure"
)

// A value is encoded as a tag and a body. The format is described in docs/formats/program.md.
const (
	TagNull byte = iota
	TagInteger
	TagFloat
	TagText
	TagBlob
)

// AppendInteger encodes an integer value.
func AppendInteger(b []byte, v int64) []byte { return binary.AppendVarint(append(b, TagInteger), v) }

// AppendFloat encodes a real value.
func AppendFloat(b []byte, v float64) []byte {
	return binary.LittleEndian.AppendUint64(append(b, TagFloat), math.Float64bits(v))
}

func appendCount(b []byte, n int) []byte { return binary.AppendUvarint(b, uint64(n)) }

// AppendBytes encodes v after its length.
func AppendBytes[T string | []byte](b []byte, v T) []byte {
	return append(appendCount(b, len(v)), v...)
}

// AppendBool encodes v as one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendValue encodes an argument, unless SQL has no such type or it is too large.
func AppendValue(b []byte, value any) ([]byte, error) {
	switch v := value.(type) {
	case nil:
		return append(b, TagNull), nil
	case int64:
		return AppendInteger(b, v), nil
	case float64:
		return AppendFloat(b, v), nil
	case string:
		return AppendBytes(append(b, TagText), v), checkValueSize(len(v))
	case []byte:
		if v == nil {
			return append(b, TagNull), nil
		}
		return AppendBytes(append(b, TagBlob), v), checkValueSize(len(v))
	case bool:
		if v {
			return AppendInteger(b, 1), nil
		}
		return AppendInteger(b, 0), nil
	}
	switch v := reflect.ValueOf(value); {
	case v.CanInt():
		return AppendInteger(b, v.Int()), nil
	case v.CanUint() && v.Uint() <= math.MaxInt64:
		return AppendInteger(b, int64(v.Uint())), nil
	}
	return b, failure.New(failure.Invalid, "this %T can't be an argument: use nil, int64, float64, string or []byte", value)
}

func checkValueSize(n int) error {
	if n > MaxValue {
		return ErrTooLarge("an argument", MaxValue, "store it in parts")
	}
	return nil
}

// Decoder reads untrusted bytes. After the first error it is bad and empty, and returns zeros.
type Decoder struct {
	Rest []byte
	Bad  bool
}

func (d *Decoder) Fail() { d.Rest, d.Bad = nil, true }

func (d *Decoder) take(n int) []byte {
	if n > len(d.Rest) {
		d.Fail()
		return make([]byte, n)
	}
	b := d.Rest[:n:n]
	d.Rest = d.Rest[n:]
	return b
}

func (d *Decoder) Byte() byte { return d.take(1)[0] }

func (d *Decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.Rest)
	if n <= 0 {
		d.Fail()
		return 0
	}
	d.Rest = d.Rest[n:]
	return v
}

func (d *Decoder) Varint() int64 {
	u := d.uvarint()
	return int64(u>>1) ^ -int64(u&1)
}

// Count reads the number of things that follow, each at least a byte long.
func (d *Decoder) Count() int {
	n := d.uvarint()
	if n > uint64(len(d.Rest)) {
		d.Fail()
		return 0
	}
	return int(n)
}

func (d *Decoder) Bytes() []byte { return d.take(d.Count()) }

func (d *Decoder) Float() float64 { return math.Float64frombits(binary.LittleEndian.Uint64(d.take(8))) }

// Value returns a value that shares no memory with the input.
func (d *Decoder) Value() any {
	switch d.Byte() {
	case TagNull:
	case TagInteger:
		return d.Varint()
	case TagFloat:
		return d.Float()
	case TagText:
		return string(d.Bytes())
	case TagBlob:
		return bytes.Clone(d.Bytes())
	default:
		d.Fail()
	}
	return nil
}
