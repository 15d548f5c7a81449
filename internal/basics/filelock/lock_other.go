//go:build !linux && !darwin && !freebsd

package filelock

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Lock creates a file and locks it, without waiting. On Windows, Pebble's lock is one handle's already.
func Lock(path string) (io.Closer, error) { return vfs.Default.Lock(path) }
