package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"
)

// The data of a log entry is the length of a Batch, the Batch, and for voters the Results.

var errEntry = errors.New("malformed log entry")

// MarshalEntry encodes the data of a log entry.
func MarshalEntry(b *Batch, r *Results) []byte {
	size := 1 + proto.Size(b)
	data := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+size+proto.Size(r)), uint64(size))
	return appendSized(appendSized(append(data, Version), b), r)
}

func splitEntry(data []byte) (batch, results []byte, err error) {
	size, n := binary.Uvarint(data)
	if n <= 0 || size > uint64(len(data)-n) {
		return nil, nil, errEntry
	}
	return data[n:][:size], data[n:][size:], nil
}

// WithoutResults returns the part of an entry's data that every replica gets.
func WithoutResults(data []byte) []byte {
	_, results, _ := splitEntry(data)
	return data[:len(data)-len(results)]
}

// deltaField is the number of that field of a [Batch].
const deltaField = 4

// BatchOf decodes an entry's Batch. The delta shares the entry's memory.
func BatchOf(data []byte) (*Batch, error) {
	encoded, _, err := splitEntry(data)
	if err != nil {
		return nil, err
	}
	b := new(Batch)
	for f := ReadFields(encoded[min(len(encoded), 1):]); ; {
		if before := encoded[:len(encoded)-len(f.rest)]; !f.Next() {
			return b, Unmarshal(encoded, b)
		} else if f.Number == deltaField {
			err := Unmarshal(before, b)
			b.Delta = f.Bytes
			return b, cmp.Or(err, proto.UnmarshalOptions{Merge: true}.Unmarshal(f.rest, b))
		}
	}
}

// ResultsOf decodes an entry's Results.
func ResultsOf(data []byte) (*Results, error) {
	_, encoded, err := splitEntry(data)
	if err != nil {
		return nil, err
	}
	r := new(Results)
	return r, proto.Unmarshal(encoded, r)
}

// Text makes s fit for a string field, which must be UTF-8. SQL names and error messages need not be.
func Text(s string) string { return strings.ToValidUTF8(s, "\uFFFD") }
