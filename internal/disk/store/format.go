package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
)

// The nameplate's first line names the folder's format, and a program refuses a format that it doesn't know.
// Format 2 has records of which a program without levels would ignore a part. Format 3 adds the node's log, without
// which a program would forget its latest votes and commits. Format 4 may have dense deltas there, which it would take for damage.
const (
	firstFormatLine  = "strandline data folder, format 1\n"
	secondFormatLine = "strandline data folder, format 2\n"
	thirdFormatLine  = "strandline data folder, format 3\n"
	formatLine       = "strandline data folder, format 4\n"
)

func isEarlierFormat(line string) bool {
	return line == firstFormatLine || line == secondFormatLine || line == thirdFormatLine
}

// checksummed adds a line with the checksum of the rest. Every format ends so, which tells a later one from a flipped bit.
func checksummed(body string) []byte {
	return fmt.Appendf(nil, "%s%08x\n", body, crc32.ChecksumIEEE([]byte(body)))
}

// splitNameplate returns a nameplate's first line and the rest of its body, or nothing if it is damaged.
func splitNameplate(text []byte) (format, rest string) {
	const checksumLine = 9
	body := string(text[:max(len(text)-checksumLine, 0)])
	if !bytes.Equal(text, checksummed(body)) {
		return "", ""
	}
	format, rest, _ = strings.Cut(body, "\n")
	return format + "\n", rest
}

// checkFormat refuses a folder of a later format, which might otherwise be set aside as damaged.
func checkFormat(f folder) error {
	text, err := f.read(nameplateFile)
	if format, _ := splitNameplate(text); format != "" && format != formatLine && !isEarlierFormat(format) {
		return errors.New("a newer version of Strandline has used this folder; upgrade to use it")
	}
	return err
}

// withoutFormat returns a nameplate as the first format had it. Fingerprints go by that, so raising the format leaves it the same nameplate.
func withoutFormat(text []byte) []byte {
	if format, rest := splitNameplate(text); format != "" {
		return checksummed(firstFormatLine + rest)
	}
	return text
}

// raiseFormat overwrites a nameplate of an earlier format, and reports whether it had to. It stays the same file, so a crash
// before its new times are recorded leaves the folder touched, as a chown does, and not copied.
func raiseFormat(f folder) (raised bool, err error) {
	text, err := f.read(nameplateFile)
	format, rest := splitNameplate(text)
	if !isEarlierFormat(format) {
		return false, err
	}
	return true, f.overwrite(nameplateFile, checksummed(formatLine+rest), 0)
}
