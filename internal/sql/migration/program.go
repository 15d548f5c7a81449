package migration

import (
	"bytes"
	"encoding/binary"

	"github.com/strandline/strandline/internal/sql/programs"
)

// A migration travels as its text, and not as the statements that it compiles to, so that a signature outlives any change
// in how scripts are split. The engine takes such a program for malformed: only the sequencer opens it.

var header = []byte{programs.FormatVersion, byte(programs.ModeMigration)}

// Program encodes the migration for the leader.
func (m Migration) Program() []byte {
	return m.appendSigned(programs.AppendBytes(bytes.Clone(header), m.Signature))
}

func (m Migration) appendSigned(b []byte) []byte {
	return append(binary.AppendVarint(binary.AppendVarint(b, m.Version), m.Number), m.SQL...)
}

// Is reports whether a program claims to be a migration.
func Is(program []byte) bool { return bytes.HasPrefix(program, header) }

// Decode reverses [Migration.Program], for an untrusted program that [Is] one.
func Decode(program []byte) (m Migration, _ error) {
	d := programs.Decoder{Rest: program[len(header):]}
	m.Signature, m.Version, m.Number = d.Bytes(), d.Varint(), d.Varint()
	if d.Bad || m.Version < 1 || m.Version > MaxFiles || m.Number < 0 || len(d.Rest) > MaxBytes {
		return m, programs.ErrMalformed()
	}
	m.SQL = string(d.Rest)
	return m, nil
}
