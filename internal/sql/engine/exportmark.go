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

// Restored describes the file that a restore has put back.
type Restored struct {
	Origin
	// ReplacedVersion is the user_version that the strand had before.
	ReplacedVersion int64
}

const markTable = "strand_export"

// These are offsets in the file's header. The second repeats the first, to say that the header's count of pages holds.
const changeCounter, validFor = 24, 92

func (m Mark) imprint() []byte {
	fields := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.Position), m.Tenure)
	return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(fields)|1<<31) // which no copy reaches by counting
}

// writeMark also repeats the two settings of the header that are the application's, since a dump keeps only tables.
func (f *PlainFile) writeMark(m Mark) error {
	if m == (Mark{}) {
		return nil
	}
	return f.Exec(fmt.Sprintf(`CREATE TABLE %s AS SELECT %d AS position, %d AS tenure, user_version, application_id, 1 AS checksummed
		FROM pragma_user_version, pragma_application_id`, markTable, int64(m.Position), int64(m.Tenure)))
}

// imprintFile must follow SQLite's last write to an export.
func (m Mark) imprintFile(path string) error {
	if m == (Mark{}) {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, first := file.WriteAt(m.imprint(), changeCounter)
	_, second := file.WriteAt(m.imprint(), validFor)
	sum, err := checksumOf(file)
	if err == nil {
		_, err = file.WriteAt(sum, cookieAt)
	}
	return errors.Join(first, second, err, file.Sync(), file.Close())
}

// readMark returns the mark that a file bears, even if it has been edited since, or is a dump.
func (f *PlainFile) readMark() (m Mark) {
	rows, _ := f.Query(`SELECT position, tenure FROM ` + markTable) // any other file has none
	if len(rows) != 1 {
		return m
	}
	m.Position, m.Tenure = uint64(integer(rows[0][0])), uint64(integer(rows[0][1]))
	return m
}

// isImprintedOn reports whether a file's header shows that it is unchanged since it got the mark.
func (m Mark) isImprintedOn(header string) bool {
	return len(header) >= validFor && strings.HasPrefix(header[changeCounter:], string(m.imprint()))
}

// settleDump gives a file that a script has built the settings that its mark repeats, unless the script has set them itself.
// It reports whether either has said what the user_version is.
func (f *PlainFile) settleDump() (hasVersion bool, _ error) {
	for _, name := range []string{"user_version", "application_id"} {
		if rows, _ := f.Query(`SELECT ` + name + ` FROM ` + markTable); len(rows) == 1 && !f.pragmasSet[name] { // as above
			if err := f.Exec(fmt.Sprintf("PRAGMA %s = %d", name, integer(rows[0][0]))); err != nil {
				return false, err
			}
			f.notePragma(name)
		}
	}
	return f.pragmasSet["user_version"], nil
}

func (f *PlainFile) notePragma(name string) {
	if f.pragmasSet == nil {
		f.pragmasSet = map[string]bool{}
	}
	f.pragmasSet[strings.ToLower(name)] = true
}
