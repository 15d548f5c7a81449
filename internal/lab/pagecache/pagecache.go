// Package pagecache gives a disk in memory Linux's way with a sync that fails. The pages that it should have written
// stay in the cache, and count as clean. So every process reads them back, and no later sync writes them.
package pagecache

import (
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const pageSize = 4096

// Cache is a disk as one boot of a kernel shows it. It is safe for concurrent use.
type Cache struct {
	*vfs.MemFS

	mu      sync.Mutex
	files   map[string]*inode
	failure error
}

// inode has a file's pages by their offsets.
type inode struct {
	// dirty has the pages written since the last sync, as they were before.
	dirty map[int64][]byte
	// unwritten has the pages that only the cache holds.
	unwritten map[int64][]byte
}

// New returns an empty cache. A crash clone of disk is what a power cut leaves.
func New(disk *vfs.MemFS) *Cache { return &Cache{MemFS: disk, files: map[string]*inode{}} }

// FailSyncs gives err to every sync that has something to write, until it is called with nil.
func (c *Cache) FailSyncs(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failure = err
}

// Evict drops the pages that only the cache holds, as the kernel may at any time.
func (c *Cache) Evict() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, file := range c.files {
		if file != nil {
			clear(file.unwritten)
		}
	}
}

// Create implements [vfs.FS].
func (c *Cache) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.open(name, func() (vfs.File, error) {
		delete(c.files, name)
		return c.MemFS.Create(name, category)
	})
}

// Open implements [vfs.FS].
func (c *Cache) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return c.open(name, func() (vfs.File, error) {
		if _, err := c.Stat(name); err != nil {
			return nil, err
		}
		return c.MemFS.OpenReadWrite(name, vfs.WriteCategoryUnspecified, options...) // a reader's sync may have writes to take back
	})
}

// OpenReadWrite implements [vfs.FS].
func (c *Cache) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if _, err := c.Stat(name); err != nil {
		return c.Create(name, category)
	}
	return c.Open(name, options...)
}

// ReuseForWrite implements [vfs.FS].
func (c *Cache) ReuseForWrite(old, name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := c.Rename(old, name); err != nil {
		return nil, err
	}
	return c.Open(name)
}

// Rename implements [vfs.FS]. The files in a renamed folder leave the cache.
func (c *Cache) Rename(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.MemFS.Rename(from, to)
	if err == nil {
		c.files[to] = c.files[from]
		delete(c.files, from)
	}
	return err
}

func (c *Cache) open(name string, open func() (vfs.File, error)) (vfs.File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	opened, err := open()
	if err != nil {
		return nil, err
	}
	if c.files[name] == nil {
		c.files[name] = &inode{map[int64][]byte{}, map[int64][]byte{}}
	}
	return &file{File: opened, cache: c, inode: c.files[name]}, nil
}

type file struct {
	vfs.File
	*inode
	cache    *Cache
	position int64
}

func (f *file) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.position)
	if f.position += int64(n); n > 0 {
		return n, nil
	}
	return n, err
}

func (f *file) ReadAt(b []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	n, err := f.File.ReadAt(b, offset)
	for at := offset - offset%pageSize; at < offset+int64(n); at += pageSize {
		if page, skipped := f.unwritten[at], max(offset-at, 0); skipped < int64(len(page)) {
			copy(b[max(at-offset, 0):n], page[skipped:])
		}
	}
	return n, err
}

func (f *file) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(b []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	for at := offset - offset%pageSize; at < offset+int64(len(b)); at += pageSize {
		if _, dirty := f.dirty[at]; dirty {
			continue
		}
		stored, err := f.swap(at, f.unwritten[at]) // all of the page is to be written now
		if err != nil {
			return 0, err
		}
		f.dirty[at] = stored
		delete(f.unwritten, at)
	}
	return f.File.WriteAt(b, offset)
}

// swap writes over the start of a page of the disk, and returns the page as it was, up to the end of the file.
func (f *file) swap(at int64, content []byte) ([]byte, error) {
	old := make([]byte, pageSize)
	n, err := f.File.ReadAt(old, at)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if content = content[:min(n, len(content))]; err == nil && len(content) > 0 {
		_, err = f.File.WriteAt(content, at)
	}
	return old[:n], err
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	defer clear(f.dirty)
	if f.cache.failure == nil || len(f.dirty) == 0 {
		return f.File.Sync()
	}
	for at, stored := range f.dirty {
		page, err := f.swap(at, stored[:pageSize]) // the file keeps its new length, with zeros
		if err != nil {
			return err
		}
		f.unwritten[at] = page
	}
	return f.cache.failure
}
