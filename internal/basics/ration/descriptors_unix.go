//go:build unix

package ration

import (
	"math"
	"syscall"
)

// descriptors returns how many files the process may have open. Go has raised that as far as it can.
func descriptors() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}
