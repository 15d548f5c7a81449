//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

var realDisk = vfs.Default

func dropFromCache(uintptr) bool { return false }
