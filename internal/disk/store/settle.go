package store

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// mv, cp and tar leave what they write in the kernel's cache. A power cut would empty those files, and take with them
// all that the node has since acknowledged.

// settleKey makes durable what can be put back or renamed without touching the nameplate: the key, and the folder's own name.
func settleKey(f folder) error {
	for dir := f.dir; dir != f.fs.PathDir(dir); dir = f.fs.PathDir(dir) {
		_ = folder{f.fs, f.fs.PathDir(dir)}.sync() // these are not the node's own, and may be closed to it
	}
	return errors.Join(f.settle(keyFile), f.sync())
}

// settleFiles makes every file of a data folder durable.
func settleFiles(data folder) error {
	for _, f := range []folder{data.sub(pagesFolder), data.sub(pebbleFolder), data.sub(logFolder), data} {
		names, err := f.list()
		if err != nil {
			return err
		}
		var syncs errgroup.Group
		syncs.SetLimit(32) // a host has thousands, and syncs that wait together share the disk's flush
		for _, name := range names {
			if name != lockFile && name != pebbleLockFile { // closing a file gives up the process's lock on it
				syncs.Go(func() error { return f.settle(name) })
			}
		}
		if err := errors.Join(syncs.Wait(), f.sync()); err != nil {
			return err
		}
	}
	return nil
}

// settle syncs a file that another program may have written.
func (f folder) settle(name string) error {
	path := f.path(name)
	sync := func(file vfs.File, err error) error {
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	info, err := f.fs.Stat(path)
	if err == nil && info.Mode().IsRegular() {
		if err = sync(f.fs.Open(path)); errors.Is(err, fs.ErrPermission) { // Windows syncs only a file that is open for writing
			err = sync(f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		}
	}
	if err == nil || cannotSync(err) {
		return nil
	}
	return errors.Join(err, f.rewrite(name)) // so that the next start's sync can't pass over it
}

// rewrite writes a file over itself. Linux keeps the pages of a failed sync in its cache, and calls them clean: they read
// back as written, and every later sync succeeds without them, until they are written again.
func (f folder) rewrite(name string) error {
	if there, err := f.has(name); !there {
		return err
	}
	file, err := f.fs.OpenReadWrite(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(file, 0), io.NewSectionReader(file, 0, math.MaxInt64))
	return errors.Join(err, file.Close())
}

// cannotSync reports whether a file has gone, is another user's, or lies where nothing is written. None of that may stop a start.
func cannotSync(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) ||
		errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported)
}
