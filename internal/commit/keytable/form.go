package keytable

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxForm bounds an outcome that is kept in a page. A larger one has a row of its own, and the empty form.
const maxForm = 256

// form is an outcome without its row id: the pieces between that, each after its length.
type form string

func formOf(outcome []byte, rowID int64) form {
	if len(outcome) > maxForm {
		return ""
	}
	if rowID == 0 {
		return form(protowire.AppendBytes(nil, outcome))
	}
	var pieces []byte
	for piece := range bytes.SplitSeq(outcome, binary.AppendVarint(nil, rowID)) {
		pieces = protowire.AppendBytes(pieces, piece)
	}
	return form(pieces)
}

func (f form) isLarge() bool { return f == "" }

// MaxStub is the size of an outcome that holds nothing worth erasing.
const MaxStub = 6

func (f form) isStub() bool { return !f.isLarge() && len(f) <= 1+MaxStub && !f.hasRowID() }

func (f form) hasRowID() bool {
	length, n := binary.Uvarint([]byte(f[:min(len(f), binary.MaxVarintLen16)]))
	return n+int(length) < len(f)
}

// fill reverses [formOf].
func (f form) fill(rowID int64) (outcome []byte, _ error) {
	for rest := []byte(f); ; outcome = binary.AppendVarint(outcome, rowID) {
		piece, n := protowire.ConsumeBytes(rest)
		if n < 0 {
			return nil, errDamaged
		}
		outcome, rest = append(outcome, piece...), rest[n:]
		if len(rest) == 0 {
			return outcome, nil
		}
	}
}
