package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
)

// TempSpace is where an import or a restore keeps its copies.
type TempSpace struct {
	Dir string
	// Room, unless nil, returns how many more bytes they may take now.
	Room func() int64
}

func (t TempSpace) room() int64 {
	if t.Room == nil {
		return math.MaxInt64
	}
	return t.Room()
}

func errNoTempSpace(room int64) error {
	return failure.New(failure.DiskFull, "this device's disk has room for %.1f MB more, and the copies that are made of the file need more than that", float64(room)/1e6)
}

func (t TempSpace) Check(bytes int64) error {
	if room := t.room(); bytes > room {
		return errNoTempSpace(room)
	}
	return nil
}

// checkCopyOf fails unless a file's pages in use have room.
func (t TempSpace) checkCopyOf(f *plainFile) error {
	rows, err := f.query(`SELECT (page_count - freelist_count) * page_size FROM pragma_page_count, pragma_freelist_count, pragma_page_size`)
	if err != nil {
		return err
	}
	bytes, _ := rows[0][0].(int64)
	return t.Check(bytes)
}

// bounding keeps a new file within the room while fill runs.
func (t TempSpace) bounding(f *plainFile, fill func() error) error {
	room := t.room()
	if err := f.exec(fmt.Sprintf(`PRAGMA max_page_count=%d`, min(max(room/pages.Size, 1), math.MaxInt32))); err != nil {
		return err
	}
	err := fill()
	if e, ok := errors.AsType[*failure.Error](err); ok && e.SQLite == int(sqlite3.FULL) {
		return errNoTempSpace(room)
	}
	return err
}

// exportBytes is the most that an export takes: all the pages, and then a copy of those in use if many are free.
func exportBytes(src pages.Source) int64 {
	all, used := int64(src.Count())*pages.Size, UsedBytes(src)
	if manyAreFree(src) {
		return all + used
	}
	return all
}

// NewFolder makes a folder there, for the named thing. The caller deletes it.
func (t TempSpace) NewFolder(what string) (string, error) { return importFolder(what, t.Dir) }

// CheckExport fails unless an export of some pages has room.
func (t TempSpace) CheckExport(src pages.Source) error { return t.Check(exportBytes(src)) }

// Used returns the size of the files there, and whether there has ever been any.
func (t TempSpace) Used() (bytes int64, ever bool) {
	_ = filepath.Walk(t.Dir, func(_ string, info fs.FileInfo, err error) error {
		if ever = ever || err == nil; err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil // a file may just have been deleted
	})
	return bytes, ever
}

// discardIfOwn deletes a file that has been imported if it is in one of the space's own folders, as an upload is.
// The copies that follow need its room.
func (t TempSpace) discardIfOwn(path string) {
	own, absent := os.Stat(t.Dir)
	if above, err := os.Stat(filepath.Dir(filepath.Dir(path))); err == nil && absent == nil && os.SameFile(own, above) {
		_ = os.Remove(path) // or it goes with its folder
	}
}
