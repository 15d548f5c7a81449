package engine

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/secretfile"
)

// Export writes src as an ordinary SQLite file that only its owner can read, without the system's private tables.
// It replaces any database at path, and only once the new one is whole.
func Export(ctx context.Context, src pages.Source, path string) error {
	if err := checkReplaceable(path); err != nil {
		return err
	}
	partial, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return failure.New(blameFor(err), "export to %s: %v", path, errors.Unwrap(err))
	}
	err = errors.Join(copyPages(ctx, src, partial), partial.Close())
	if err == nil {
		err = withFile(ctx, partial.Name(), "rw", func(f *plainFile) error { return f.dropAll(privatePrefix) })
	}
	if err == nil && UsedBytes(src) < int64(src.Count())*pages.Size*3/4 {
		err = compact(ctx, partial.Name())
	}
	if err == nil {
		err = secretfile.Install(partial.Name(), path)
	}
	if err != nil {
		_ = os.Remove(partial.Name())
		return fmt.Errorf("export to %s: %w", path, err)
	}
	return nil
}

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

// syncEvery keeps the pages that wait for the disk few. The syncs of commits on that disk queue behind them.
const syncEvery = 8 << 20 / pages.Size

// checkReplaceable keeps a mistyped path from destroying another kind of file, such as the device's key.
func checkReplaceable(path string) error {
	for _, suffix := range []string{"-wal", "-journal"} {
		if _, err := os.Stat(path + suffix); err == nil {
			// SQLite would apply that log to the new file.
			return failure.New(failure.Invalid, "export: %s exists, so a database there is in use: choose another name", path+suffix)
		}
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

func copyPages(ctx context.Context, src pages.Source, file *os.File) error {
	out := bufio.NewWriterSize(file, 1<<20)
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
		if (n+1)%syncEvery == 0 {
			if err := file.Sync(); err != nil {
				return err
			}
		}
	}
	return errors.Join(out.Flush(), file.Sync())
}
