// Package dbfile handles database files outside the store, as bytes: it never runs SQLite.
//
// It tells such a file by its header, reads one that another program may be using, puts a new one in place whole, and keeps
// temporary copies within the room that the disk can spare.
package dbfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Magic starts every SQLite database.
const Magic = "SQLite format 3\x00"

// IsDatabase reports whether the file at path starts with [Magic].
func IsDatabase(path string) bool { return startsWith(path, Magic) }

func startsWith(path, magic string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start, _ := bufio.NewReader(file).Peek(len(magic))
	return string(start) == magic
}

// The header's byte at versionAt is withWAL in a database in WAL mode.
const versionAt, withWAL = 18, 2

// CheckStream refuses a database in WAL mode that comes with no path, since nothing says what its log holds.
func CheckStream(stream *bufio.Reader) error {
	header, _ := stream.Peek(versionAt + 1) // a shorter one is a script, and the next read repeats any error
	if len(header) > versionAt && strings.HasPrefix(string(header), Magic) && header[versionAt] == withWAL {
		return failure.New(failure.Invalid, "a database in WAL mode can't come through a pipe, which would leave out "+
			"the commits in its -wal file: give the file's path, or pipe a dump of it")
	}
	return nil
}

// InWALMode reports whether a database's header says that it keeps a write-ahead log.
func InWALMode(file io.ReaderAt) (bool, error) {
	var version [1]byte
	_, err := file.ReadAt(version[:], versionAt)
	return version[0] == withWAL, err
}

// DatabaseBehind returns the path of the database that a shell has redirected to input, or "" if it is none or the system doesn't say.
// Only by its path can its log and its locks be found.
func DatabaseBehind(input io.Reader) string {
	file, ok := input.(*os.File)
	if !ok {
		return ""
	}
	opened, err := file.Stat()
	if err != nil || !opened.Mode().IsRegular() {
		return ""
	}
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd())) // then there is nothing to find below
	if named, err := os.Stat(path); err != nil || !os.SameFile(opened, named) || !IsDatabase(path) {
		return ""
	}
	return path
}

// LogBeside returns the path of a database's write-ahead log or journal, or "" if it has none.
func LogBeside(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	for _, suffix := range []string{"-wal", "-journal"} {
		if _, err := os.Stat(path + suffix); err == nil {
			return path + suffix
		}
	}
	return ""
}

// Steady returns a reader that fails at its end if the file is no longer as opened describes it.
func Steady(file *os.File, opened os.FileInfo) io.ReadCloser { return steadyFile{file, opened} }

type steadyFile struct {
	file   *os.File
	opened os.FileInfo
}

func (f steadyFile) Close() error { return f.file.Close() }

func (f steadyFile) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	if !errors.Is(err, io.EOF) {
		return n, err
	}
	now, err := f.file.Stat()
	if err != nil {
		return n, err
	}
	if now.Size() != f.opened.Size() || !now.ModTime().Equal(f.opened.ModTime()) {
		return n, failure.New(failure.Invalid, "import %s: it changed while it was being read; stop what writes to it", f.file.Name())
	}
	return n, io.EOF
}
