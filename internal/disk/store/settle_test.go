package store

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// copyUnsynced copies a file or a folder as cp does. A file in memory has no inode to show that, so it leaves the nameplate out.
func copyUnsynced(t *testing.T, from, to vfs.FS, path string) {
	info, err := from.Stat(path)
	ok(t, err)
	if info.IsDir() {
		names, err := from.List(path)
		ok(t, errors.Join(err, to.MkdirAll(path, 0o700)))
		for _, name := range names {
			if name != nameplateFile {
				copyUnsynced(t, from, to, from.PathJoin(path, name))
			}
		}
		return
	}
	source, err := from.Open(path)
	ok(t, err)
	content, err := io.ReadAll(source)
	ok(t, errors.Join(err, source.Close()))
	target, err := to.Create(path, vfs.WriteCategoryUnspecified)
	ok(t, err)
	_, err = target.Write(content)
	ok(t, errors.Join(err, target.Close()))
}

func TestAFolderThatHasJustBeenMovedOutlastsAPowerCut(t *testing.T) {
	old, moved := vfs.NewMem(), vfs.NewCrashableMem()
	s, p := openStrand(t, old)
	want := model{}.advance(p, rand.New(rand.NewPCG(1, 0)), 20, 20)
	checkpoint(t, p)
	ok(t, errors.Join(put(s, "early", "1"), s.Close()))
	copyUnsynced(t, old, moved, s.folder.dir)

	ok(t, put(open(t, s.folder.dir, Options{FS: moved}), "late", "2"))
	after, p := openStrand(t, moved.CrashClone(vfs.CrashCloneCfg{}))
	expect(t, after, "early", "1")
	expect(t, after, "late", "2")
	ok(t, want.compareHead(p))
}

func TestAKeyThatHasJustBeenPutBackOutlastsAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := open(t, "data", Options{FS: fs})
	ok(t, s.Close())
	backup := fs.CrashClone(vfs.CrashCloneCfg{})
	copyUnsynced(t, backup, fs, s.folder.path(keyFile))

	ok(t, put(open(t, "data", Options{FS: fs}), "late", "2"))
	expect(t, open(t, "data", Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}), "late", "2")
}
