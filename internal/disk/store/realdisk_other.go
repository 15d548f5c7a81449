//go:build !linux

package store

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/filelock"
)

var realDisk vfs.FS = lockingFS{vfs.Default}

type lockingFS struct{ vfs.FS }

func (f lockingFS) Unwrap() vfs.FS { return f.FS }

func (lockingFS) Lock(name string) (io.Closer, error) { return filelock.Lock(name) }

func dropFromCache(uintptr) bool { return false }
