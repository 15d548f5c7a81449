package wire

import (
	"encoding/binary"
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"
)

// The data of a log entry is the length of a Batch, the Batch, and for voters the Results.

var errEntry = errors.New("malformed log entry")

// MarshalEntry encodes the data of a log entry.
func MarshalEntry(b *Batch, r *Results) []byte {
	batch := Marshal(b)
	data := make([]byte, 0, binary.MaxVarintLen32+len(batch)+proto.Size(r))
	return Append(append(binary.AppendUvarint(data, uint64(len(batch))), batch...), r)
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

// BatchOf decodes an entry's Batch.
func BatchOf(data []byte) (*Batch, error) {
	encoded, _, err := splitEntry(data)
	if err != nil {
		return nil, err
	}
	b := new(Batch)
	return b, Unmarshal(encoded, b)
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
