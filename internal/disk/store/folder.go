package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// folder is a directory whose changes are durable when its methods return.
type folder struct {
	fs  vfs.FS
	dir string
}

func (f folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f folder) sub(name string) folder { return folder{f.fs, f.path(name)} }

func (f folder) parent() folder { return folder{f.fs, f.fs.PathDir(f.dir)} }

// has reports whether a file exists. An error says neither.
func (f folder) has(name string) (bool, error) {
	_, err := f.fs.Stat(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// make creates the folder and its missing parents, for their owner alone.
func (f folder) make() error {
	parent := f.parent()
	if _, err := f.fs.Stat(f.dir); !errors.Is(err, fs.ErrNotExist) || parent.dir == f.dir {
		return err
	}
	if err := parent.make(); err != nil {
		return err
	}
	if err := f.fs.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	return parent.sync()
}

func (f folder) sync() error {
	dir, err := f.fs.OpenDir(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f folder) list() ([]string, error) {
	names, err := f.fs.List(f.dir)
	slices.Sort(names)
	return names, err
}

// read returns a small file's contents, or nil if there is no such file.
func (f folder) read(name string) ([]byte, error) { return f.readUpTo(name, 1<<16) }

func (f folder) readUpTo(name string, limit int64) ([]byte, error) {
	file, err := f.fs.Open(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, limit))
	return data, errors.Join(err, file.Close())
}

// write replaces a file with a new one that only its owner can read. It is not atomic.
func (f folder) write(name string, data []byte) error {
	file, err := f.fs.Create(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = makePrivate(file); err == nil {
		_, err = file.WriteAt(data, 0)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return f.sync()
}

// replace is write, but a crash leaves the file either as it was or whole.
func (f folder) replace(name string, data []byte) error {
	if err := f.write(name+".new", data); err != nil {
		return err
	}
	return f.rename(name+".new", name)
}

// overwrite changes part of a file, which stays the same file.
func (f folder) overwrite(name string, data []byte, offset int64) error {
	file, err := f.fs.OpenReadWrite(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Sync(), file.Close())
}

// probe fails unless size bytes can be written. A thin volume takes any write, and fails only at a sync.
func (f folder) probe(size int64, sync bool) error {
	file, err := f.fs.Create(f.path("probe"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for chunk := make([]byte, 64<<10); size > 0 && err == nil; size -= int64(len(chunk)) {
		_, err = file.Write(chunk)
	}
	if err == nil && sync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close(), f.fs.Remove(f.path("probe")))
}

func (f folder) rename(from, to string) error {
	if err := f.fs.Rename(f.path(from), f.path(to)); err != nil {
		return err
	}
	return f.sync()
}

// remove deletes a file or a whole subfolder, if it exists.
func (f folder) remove(name string) error {
	if err := f.fs.RemoveAll(f.path(name)); err != nil {
		return err
	}
	return f.sync()
}
