package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strings"
)

// An export says which commits it holds, so that a restore can tell which it undoes. That is true only until somebody edits the
// file. So its header's change counter, which SQLite moves at every write, is set to a hash of the mark.

// Mark names a state of a strand. The zero value names none.
type Mark struct {
	Position uint64
	// Tenure is the one that committed the position. After a recovery or a rollback, another commit may have the same position.
	Tenure uint64
}

const markTable = "strand_export"

// These are offsets in the file's header. The second repeats the first, to say that the header's count of pages holds.
const changeCounter, validFor = 24, 92

func (m Mark) seal() []byte {
	fields := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.Position), m.Tenure)
	return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(fields)|1<<31) // which no copy reaches by counting
}

func (f *plainFile) writeMark(m Mark) error {
	if m == (Mark{}) {
		return nil
	}
	return f.exec(fmt.Sprintf(`CREATE TABLE %s AS SELECT %d AS position, %d AS tenure`, markTable, int64(m.Position), int64(m.Tenure)))
}

// sealFile must follow SQLite's last write to an export.
func (m Mark) sealFile(path string) error {
	if m == (Mark{}) {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, first := file.WriteAt(m.seal(), changeCounter)
	_, second := file.WriteAt(m.seal(), validFor)
	return errors.Join(first, second, file.Sync(), file.Close())
}

// readMark returns the mark of a copy of an export, if the original's header shows that it is unchanged.
func (f *plainFile) readMark(header string) Mark {
	rows, _ := f.query(`SELECT position, tenure FROM ` + markTable) // any other file has none
	if len(rows) != 1 || len(header) < changeCounter {
		return Mark{}
	}
	m := Mark{uint64(integer(rows[0][0])), uint64(integer(rows[0][1]))}
	if !strings.HasPrefix(header[changeCounter:], string(m.seal())) {
		return Mark{}
	}
	return m
}
