//go:build unix && (!linux || android)

package store

// birthTime is unknown here. Older versions of Android kill a process that calls statx.
func birthTime(int) int64 { return 0 }
