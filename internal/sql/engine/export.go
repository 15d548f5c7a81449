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
	src, err := withoutParked(src)
	if err != nil {
		return err
	}
	return export(ctx, mark, path, func(file io.Writer) error { return WritePages(ctx, src, file) })
}

func export(ctx context.Context, mark Mark, path string, fill func(io.Writer) error) error {
	finish := func(partial string) error {
		sparse, err := mayCompact(ctx, partial)
		if err == nil {
			err = withFile(ctx, partial, "rw", func(f *plainFile) error { return cmp.Or(f.dropAll(sqltext.PrivatePrefix), f.writeMark(mark)) })
		}
		if err == nil && sparse {
			err = compact(ctx, partial)
		}
		if err != nil {
			return err
		}
		return mark.imprintFile(partial)
	}
	return Replacement{Verb: "export", Kind: "a SQLite database", Magic: sqliteMagic, Fill: fill, finish: finish}.At(ctx, path)
}

// Replacement writes a file that only its owner can read, and that takes the place of an earlier one only once it is whole.
type Replacement struct {
	// Verb and Kind name the work and the file in errors. A file of that kind starts with Magic, and no other is replaced.
	Verb, Kind, Magic string
	Fill              func(io.Writer) error
	// finish, unless nil, works on the file that has been filled, and leaves it synced.
	finish func(partial string) error
}

// At puts the file at path.
func (r Replacement) At(ctx context.Context, path string) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target // or the link would go, and its target stay as it was
	} else if target, notLink := os.Readlink(path); notLink == nil { // as when the disk for backups isn't mounted
		return failure.New(failure.Invalid, "%s: %s is a link to %s, which can't be found: %[1]s to that path itself", r.Verb, path, target)
	}
	if err := r.checkReplaceable(path); err != nil {
		return err
	}
	var partial *os.File
	name, remove, err := newWorkspace(filepath.Dir(path))
	if err == nil {
		defer remove()
		partial, err = os.OpenFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		return failure.New(blameFor(err), "%s to %s: %v", r.Verb, path, errors.Unwrap(err))
	}
	if err = errors.Join(r.Fill(&syncingFile{file: partial}), partial.Sync(), partial.Close()); err == nil && r.finish != nil {
		err = r.finish(partial.Name())
	}
	if err = cmp.Or(err, ctx.Err()); err == nil { // the caller may have given up, and written another
		err = secretfile.Install(partial.Name(), path)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return failure.New(failure.DiskFull, "%s to %s: %v", r.Verb, path, syscall.ENOSPC)
	} else if err != nil {
		return fmt.Errorf("%s to %s: %w", r.Verb, path, err)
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
func (r Replacement) checkReplaceable(path string) error {
	if log := logBeside(path); log != "" { // SQLite would apply it to the new file
		return failure.New(failure.Invalid, "%s: %s exists, so a database there is in use: choose another name", r.Verb, log)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() && (info.Size() == 0 || startsWith(path, r.Magic)) {
		return nil //nolint:nilerr // creating the file reports what is wrong with the path
	}
	return failure.New(failure.Invalid, "%s: %s exists and is not %s: choose another name", r.Verb, path, r.Kind)
}

func isDatabase(path string) bool { return startsWith(path, sqliteMagic) }

func startsWith(path, magic string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	start, _ := bufio.NewReader(file).Peek(len(magic))
	return string(start) == magic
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
