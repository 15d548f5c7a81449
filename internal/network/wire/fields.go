package wire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The few messages that every payment sends between voters are written and read field by field. Package proto copies all
// bytes, and its tables are seldom in the processor's cache on a host.

// Field is one field of an encoded message. It has either a Value or Bytes, which share the message's memory.
type Field struct {
	Number protowire.Number
	Value  uint64
	Bytes  []byte
}

// Fields goes through the fields of an encoded message.
type Fields struct {
	Field
	// Malformed says why Next has reported false, if not for the end.
	Malformed bool
	rest      []byte
}

// ReadFields returns Fields that are before the first.
func ReadFields(b []byte) Fields { return Fields{rest: b} }

// Next reports whether there is another field, and goes to it.
func (f *Fields) Next() bool {
	if len(f.rest) == 0 {
		return false
	}
	number, kind, tag := protowire.ConsumeTag(f.rest)
	f.Field = Field{Number: number}
	size := -1
	switch rest := f.rest[max(tag, 0):]; {
	case tag < 0:
	case kind == protowire.VarintType:
		f.Value, size = protowire.ConsumeVarint(rest)
	case kind == protowire.Fixed64Type:
		f.Value, size = protowire.ConsumeFixed64(rest)
	case kind == protowire.BytesType:
		f.Bytes, size = protowire.ConsumeBytes(rest)
		f.Bytes = slices.Clip(f.Bytes)
	default:
		size = protowire.ConsumeFieldValue(number, kind, rest)
	}
	if size < 0 {
		*f = Fields{Malformed: true}
		return false
	}
	f.rest = f.rest[tag+size:]
	return true
}

// FindField returns the last field with a number, which is the one that counts, or else the zero Field.
func FindField(b []byte, number protowire.Number) (found Field) {
	for f := ReadFields(b); f.Next(); {
		if f.Number == number {
			found = f.Field
		}
	}
	return found
}

// AppendNumber encodes a varint field, unless it is zero.
func AppendNumber(b []byte, number protowire.Number, value uint64) []byte {
	if value == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, number, protowire.VarintType), value)
}

// AppendBytes encodes a field of bytes, unless there are none.
func AppendBytes(b []byte, number protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return b
	}
	return protowire.AppendBytes(protowire.AppendTag(b, number, protowire.BytesType), value)
}

// SizeOfBytes returns what [AppendBytes] adds for so many.
func SizeOfBytes(number protowire.Number, length int) int {
	if length == 0 {
		return 0
	}
	return protowire.SizeTag(number) + protowire.SizeBytes(length)
}
