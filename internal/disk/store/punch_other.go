//go:build !linux

package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Here a page file reuses its free slots, but never gives them back.

func allocated(vfs.FileInfo) int64 { return 0 }

func punch(vfs.File, int64, int64) error { return errors.ErrUnsupported }
