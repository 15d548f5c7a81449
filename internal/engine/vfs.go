package engine

import (
	"strconv"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/strandline/strandline/internal/failure"
)

// fileSystem gives one connection its file, and temporary files for large sorts. Nothing else can be opened.
type fileSystem struct{ main *file }

var fileSystems atomic.Uint64

// register makes f available under a new name, until [vfs.Unregister].
func register(f *file) (name string) {
	name = "strandline-" + strconv.FormatUint(fileSystems.Add(1), 36)
	vfs.Register(name, fileSystem{f})
	return name
}

func (s fileSystem) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	switch {
	case flags&vfs.OPEN_MAIN_DB != 0 && name == databaseName:
		return s.main, flags, nil
	case name != "" || flags&vfs.OPEN_DELETEONCLOSE == 0:
		return nil, flags, sqlite3.CANTOPEN
	}
	f, flags, err := vfs.Find("os").(vfs.VFSFilename).OpenFilename(nil, flags)
	if err != nil {
		return nil, flags, s.main.refuse(errTemp(err))
	}
	return &tempFile{File: f, owner: s.main}, flags, nil
}

func (fileSystem) Delete(string, bool) error                   { return nil }
func (fileSystem) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (fileSystem) FullPathname(name string) (string, error)    { return name, nil }

// errTemp is a verdict rather than a fault, or any member could make a leader with no temporary space look broken.
func errTemp(cause error) error {
	return failure.New(failure.TooLarge, "the statement needs temporary files, and can't have them (%v): add an index, or set SQLITE_TMPDIR", cause)
}

// tempFile counts its size against MaxTemp.
type tempFile struct {
	vfs.File
	owner *file
	size  int64
}

func (t *tempFile) WriteAt(p []byte, off int64) (int, error) {
	growth := max(0, off+int64(len(p))-t.size)
	t.size += growth
	if t.owner.tempBytes += growth; t.owner.tempBytes > MaxTemp {
		return 0, t.owner.refuse(errTooLarge("the statement's temporary space", MaxTemp, "add an index, or work on fewer rows"))
	}
	n, err := t.File.WriteAt(p, off)
	if err != nil {
		return n, t.owner.refuse(errTemp(err))
	}
	return n, nil
}

func (t *tempFile) Close() error {
	t.owner.tempBytes -= t.size
	return t.File.Close()
}
