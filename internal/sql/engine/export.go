package engine

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// Export writes src as an ordinary SQLite file that only its owner can read, without the system's private tables.
// It replaces any database at path, and only once the new one is whole.
func Export(ctx context.Context, src pages.Source, path string) error {
	return ExportAt(ctx, src, Mark{}, path)
}

// ExportAt is [Export] for a state that has a mark.
func ExportAt(ctx context.Context, src pages.Source, mark Mark, path string) error {
	return export(ctx, mark, path, func(file io.Writer) error { return WritePages(ctx, src, file) })
}

func export(ctx context.Context, mark Mark, path string, fill func(io.Writer) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target // or the link would go, and its target stay as it was
	} else if target, notLink := os.Readlink(path); notLink == nil { // as when the disk for backups isn't mounted
		return failure.New(failure.Invalid, "export: %s is a link to %s, which can't be found: export to that path itself", path, target)
	}
	if err := checkReplaceable(path); err != nil {
		return err
	}
	var partial *os.File
	name, remove, err := newWorkspace(filepath.Dir(path))
	if err == nil {
		defer remove()
		partial, err = os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		return failure.New(blameFor(err), "export to %s: %v", path, errors.Unwrap(err))
	}
	sparse := false
	if err = errors.Join(fill(&syncingFile{file: partial}), partial.Sync(), partial.Close()); err == nil {
		sparse, err = mayCompact(ctx, partial.Name())
	}
	if err == nil {
		err = withFile(ctx, partial.Name(), "rw", func(f *plainFile) error { return cmp.Or(f.dropAll(sqltext.PrivatePrefix), f.writeMark(mark)) })
	}
	if err == nil && sparse {
		err = compact(ctx, partial.Name())
	}
	if err == nil {
		err = mark.sealFile(partial.Name())
	}
	if err = cmp.Or(err, ctx.Err()); err == nil { // the caller may have given up, and exported again
		err = secretfile.Install(partial.Name(), path)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return failure.New(failure.DiskFull, "export to %s: %v", path, syscall.ENOSPC)
	} else if err != nil {
		return fmt.Errorf("export to %s: %w", path, err)
	}
	return nil
}

// mayCompact reports whether over a quarter of a database's pages are free, and nothing is in quarantine, which a copy could misread.
func mayCompact(ctx context.Context, path string) (bool, error) {
	file, err := openPageFile(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	if !manyAreFree(file) {
		return false, nil
	}
	suspect, err := tablesInQuarantine(ctx, file)
	return len(suspect) == 0, err
}

func manyAreFree(src pages.Source) bool { return UsedBytes(src) < int64(src.Count())*pages.Size*3/4 }

// blameFor tells a path that is wrong from trouble with the machine, which may pass.
func blameFor(err error) failure.Code {
	switch {
	case errors.Is(err, syscall.ENOSPC):
		return failure.DiskFull
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE), errors.Is(err, syscall.ENOMEM):
		return failure.Overloaded
	case errors.Is(err, syscall.EIO):
		return failure.Internal
	}
	return failure.Invalid
}

// compact rewrites a file without its free pages. Plain VACUUM won't do, since it may change row ids.
func compact(ctx context.Context, path string) error {
	smaller, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(smaller.Name())
	err = withFile(ctx, path, "ro", func(f *plainFile) error { return f.vacuumInto(smaller.Name()) })
	if err := errors.Join(err, smaller.Sync(), smaller.Close()); err != nil {
		return err
	}
	return os.Rename(smaller.Name(), path)
}

// checkReplaceable keeps a mistyped path from destroying another kind of file, such as the device's key.
func checkReplaceable(path string) error {
	if log := logBeside(path); log != "" { // SQLite would apply it to the new file
		return failure.New(failure.Invalid, "export: %s exists, so a database there is in use: choose another name", log)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() && (info.Size() == 0 || isDatabase(path)) {
		return nil //nolint:nilerr // creating the file reports what is wrong with the path
	}
	return failure.New(failure.Invalid, "export: %s exists and is not a SQLite database: choose another name", path)
}

func isDatabase(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	magic, _ := bufio.NewReader(file).Peek(len(sqliteMagic))
	return string(magic) == sqliteMagic
}

// syncEvery keeps the bytes that wait for the disk few. The syncs of commits on that disk queue behind them.
const syncEvery = 8 << 20

type syncingFile struct {
	file     *os.File
	unsynced int
}

func (f *syncingFile) Write(p []byte) (int, error) {
	n, err := f.file.Write(p)
	if f.unsynced += n; err == nil && f.unsynced >= syncEvery {
		f.unsynced, err = 0, f.file.Sync()
	}
	return n, err
}
