package engine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/strandline/strandline/internal/disk/dbfile"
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
	return export(ctx, mark, path, func(file io.Writer) error { return dbfile.WritePages(ctx, src, file) })
}

func export(ctx context.Context, mark Mark, path string, fill func(io.Writer) error) error {
	finish := func(partial string) error {
		sparse, err := mayCompact(ctx, partial)
		if err == nil {
			err = WithFile(ctx, partial, "rw", func(f *PlainFile) error { return cmp.Or(f.dropAll(sqltext.PrivatePrefix), f.writeMark(mark)) })
		}
		if err == nil && sparse {
			err = compact(ctx, partial)
		}
		if err != nil {
			return err
		}
		return mark.imprintFile(partial)
	}
	return dbfile.Replacement{Verb: "export", Kind: "a SQLite database", Magic: dbfile.Magic, Fill: fill, Finish: finish}.At(ctx, path)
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
	suspect, err := TablesInQuarantine(ctx, file)
	return len(suspect) == 0, err
}

func manyAreFree(src pages.Source) bool { return UsedBytes(src) < int64(src.Count())*pages.Size*3/4 }

// compact rewrites a file without its free pages. Plain VACUUM won't do, since it may change row ids.
func compact(ctx context.Context, path string) error {
	smaller, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(smaller.Name())
	err = WithFile(ctx, path, "ro", func(f *PlainFile) error { return f.vacuumInto(smaller.Name()) })
	if err := errors.Join(err, smaller.Sync(), smaller.Close()); err != nil {
		return err
	}
	return os.Rename(smaller.Name(), path)
}

// ExportBytes is the most that an export takes: all the pages, and then a copy of those in use if many are free.
func ExportBytes(src pages.Source) int64 {
	all, used := int64(src.Count())*pages.Size, UsedBytes(src)
	if manyAreFree(src) {
		return all + used
	}
	return all
}
