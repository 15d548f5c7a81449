//go:build !linux

package rig

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
)

// Pin confines nothing here, and returns the number of cores.
func Pin(int) (int, error) { return runtime.NumCPU(), nil }

// Cores needs Linux.
func Cores() ([]int, error) { return nil, errors.ErrUnsupported }

// Confine needs Linux.
func Confine(int, ...int) error { return errors.ErrUnsupported }

// UsageOf is zero here.
func UsageOf(int) Usage { return Usage{} }

// WrittenBytes is zero here.
func WrittenBytes(int) int64 { return 0 }

// DeviceBytes is zero here.
func DeviceBytes(string) int64 { return 0 }

// Children knows of none.
func Children(int) []int { return nil }

// LoadAverage is zero here.
func LoadAverage() float64 { return 0 }

// ReadMachineTime is zero here.
func ReadMachineTime() MachineTime { return MachineTime{} }

// MachineMemory is zero here.
func MachineMemory() int64 { return 0 }

// AwaitedCore is zero here.
func AwaitedCore() time.Duration { return 0 }

// IsInMemory is false here.
func IsInMemory(string) bool { return false }

// MemoryFolder knows of none.
func MemoryFolder(int64) string { return "" }

// SentBytes is zero here.
func SentBytes(string) int64 { return 0 }

// UDPOverflows is zero here.
func UDPOverflows() int64 { return 0 }

// TCPAccepted is zero here.
func TCPAccepted() int64 { return 0 }

// Tethered makes an ordinary child here.
func Tethered() *syscall.SysProcAttr { return nil }

// Freeze needs Linux.
func Freeze(*os.Process, bool) error { return errors.ErrUnsupported }

// PeakMemory is zero here.
func PeakMemory(int) int64 { return 0 }

// OwnMemory is zero here.
func OwnMemory(int) int64 { return 0 }

// DenyDescriptors needs Linux.
func DenyDescriptors(int) (lift func() error, err error) { return nil, errors.ErrUnsupported }

// Interrupts knows of none.
func Interrupts() map[int]int64 { return nil }

// TakePrecedence does nothing.
func TakePrecedence() {}
