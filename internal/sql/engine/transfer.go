package engine

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
)

// WritePages writes all the pages of src, in order.
func WritePages(ctx context.Context, src pages.Source, to io.Writer) error {
	out := bufio.NewWriterSize(to, 1<<20)
	var page pages.Page
	for n := range src.Count() {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := src.Read(n, &page); err != nil {
			return err
		}
		if _, err := out.Write(page[:]); err != nil {
			return err
		}
	}
	return out.Flush()
}

// ExportStream is [ExportAt] for so many bytes from [WritePages].
func ExportStream(ctx context.Context, from io.Reader, size int64, mark Mark, path string) error {
	return export(ctx, mark, path, func(file io.Writer) error {
		_, err := io.CopyN(file, from, size)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return errors.New("the node stopped sending it; its log says why")
		}
		return err
	})
}

// OpenInput opens a script or database for a process elsewhere to import. What it reads is one state of a database,
// with what its log holds, though a program may be using it.
func OpenInput(ctx context.Context, path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, describeImportError(ctx, path, err)
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		err = errors.New("it is a folder")
	case !info.Mode().IsRegular():
		stream := bufio.NewReader(file)
		if err = CheckStream(stream); err == nil {
			return struct {
				io.Reader
				io.Closer
			}{stream, file}, nil
		}
	case !isDatabase(path):
		return steadyFile{file, info}, nil
	case logBeside(path) == "":
		if info, err = statAtRest(ctx, file); err == nil {
			return steadyFile{file, info}, nil
		}
	default:
		defer file.Close()
		whole, err := openWholeCopy(ctx, path)
		if err != nil {
			return nil, describeImportError(ctx, path, err)
		}
		return whole, nil
	}
	return nil, errors.Join(describeImportError(ctx, path, err), file.Close())
}

// The header's byte at versionAt is withWAL in a database in WAL mode.
const versionAt, withWAL = 18, 2

// CheckStream refuses a database in WAL mode that comes with no path, since nothing says what its log holds.
func CheckStream(stream *bufio.Reader) error {
	header, _ := stream.Peek(versionAt + 1) // a shorter one is a script, and the next read repeats any error
	if len(header) > versionAt && strings.HasPrefix(string(header), sqliteMagic) && header[versionAt] == withWAL {
		return failure.New(failure.Invalid, "a database in WAL mode can't come through a pipe, which would leave out "+
			"the commits in its -wal file: give the file's path, or pipe a dump of it")
	}
	return nil
}

// statAtRest describes a database with no log at a moment when no transaction is writing to its file.
// One that keeps its journal in memory shows only in SQLite's lock.
func statAtRest(ctx context.Context, file *os.File) (info os.FileInfo, _ error) {
	var version [1]byte
	if _, err := file.ReadAt(version[:], versionAt); err != nil || version[0] == withWAL { // opening that would leave a log behind
		return file.Stat()
	}
	err := withFile(ctx, file.Name(), "ro", func(f *plainFile) (err error) {
		if err = f.exec(`BEGIN; PRAGMA schema_version`); err == nil {
			info, err = file.Stat()
		}
		return err
	})
	if err == nil || ctx.Err() != nil || strings.Contains(err.Error(), "database is locked") {
		return info, err
	}
	return file.Stat() // the import says what else is wrong with it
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
	if named, err := os.Stat(path); err != nil || !os.SameFile(opened, named) || !isDatabase(path) {
		return ""
	}
	return path
}

// logBeside returns the path of a database's write-ahead log or journal, or "" if it has none.
func logBeside(path string) string {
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

// steadyFile fails at its end if it has been written to since it was opened.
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

// temporaryFile removes its folder when it is closed.
type temporaryFile struct{ *os.File }

func (f temporaryFile) Close() error {
	return errors.Join(f.File.Close(), os.RemoveAll(filepath.Dir(f.Name())))
}

func openWholeCopy(ctx context.Context, path string) (io.ReadCloser, error) {
	dir, err := os.MkdirTemp("", "strandline-import-")
	if err != nil {
		return nil, fmt.Errorf("copy it with its log: %w", err)
	}
	target := filepath.Join(dir, "whole")
	var file *os.File
	err = withFile(ctx, path, "ro", func(f *plainFile) error {
		if err := f.checkUsable(); err != nil {
			return err
		}
		return f.copyWithRowIDs(ctx, path, target)
	})
	if err == nil {
		file, err = os.Open(target)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return temporaryFile{file}, nil
}
