//go:build !android

package store

import "golang.org/x/sys/unix"

// birthTime returns when a file was created, in nanoseconds, or 0 if its file system doesn't say.
func birthTime(fd int) int64 {
	var stat unix.Statx_t
	if unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}
