package store

import (
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// replayed has Pebble's logs and manifest as the start first read them, until the store is writable.
//
// Pebble is opened twice or more, and the node acts on what it found the first time. The end of a file whose sync has
// failed is only in the kernel's cache, which may drop it in between.
type replayed struct {
	// vouched is the pulse that the start found.
	vouched beat

	mu    sync.Mutex
	files map[string][]byte // by path; nil once the store has been writable
}

func isManifest(path string, fs vfs.FS) bool {
	return strings.HasPrefix(fs.PathBase(path), "MANIFEST-")
}

func (r *replayed) begin(vouched beat) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.vouched, r.files = vouched, map[string][]byte{}
}

func (r *replayed) end() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.files = nil
}

// forget is for a file that is being made anew.
func (r *replayed) forget(path string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.files, path)
}

func (r *replayed) read(fs vfs.FS, path string) (_ []byte, err error) {
	r.mu.Lock()
	data, known := r.files[path]
	r.mu.Unlock()
	if !known {
		if data, err = r.readFromDisk(fs, path); err != nil {
			return nil, err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.files != nil {
		r.files[path] = data
	}
	return data, nil
}

// readFromDisk gives zeros for bad sectors where the pulse will show whether they held anything that was synced.
// ext4 refuses to read the blocks of a failed sync, and zeros end a log as a torn write does.
func (r *replayed) readFromDisk(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, needed := make([]byte, info.Size()), info.Size()
	if isWAL(path) && r.vouched != (beat{}) {
		needed = 0
	} else if m := r.vouched.manifest; m.name == fs.PathBase(path) {
		needed = min(m.size, needed)
	}
	fill := func(from io.ReaderAt, start, end int64) error {
		_, err := io.ReadFull(io.NewSectionReader(from, start, end-start), data[start:end])
		return err
	}
	if err := fill(file, 0, needed); err != nil {
		return nil, err
	}
	return data, fill(&salvagedFile{File: file, isLog: true}, needed, info.Size())
}

// open returns a file that is in memory.
func (r *replayed) open(fs vfs.FS, path string) (vfs.File, error) {
	data, err := r.read(fs, path)
	if err != nil {
		return nil, err
	}
	return vfs.NewMemFile(data), nil
}

var errReplayDiffers = errors.New("it no longer has the records that the start found")
