package timingtest

import (
	"testing"
	"time"
	"unsafe"
)

// Stepped returns the time as a machine reads it after sleeping, or after its clock is set: only the wall clock has moved.
// Package time has no way to make one.
func Stepped(t *testing.T, before time.Time, by time.Duration) time.Time {
	after := before.Add(by)
	(*struct {
		wall      uint64
		monotonic int64
	})(unsafe.Pointer(&after)).monotonic -= int64(by)
	if after.Sub(before) != 0 || after.Round(0).Sub(before) != by {
		t.Fatal("the layout of time.Time has changed")
	}
	return after
}
