//go:build !linux

package rig

import "runtime"

// Pin confines nothing here, and returns the number of cores.
func Pin(int) (int, error) { return runtime.NumCPU(), nil }

// UsageOf is zero here.
func UsageOf(int) Usage { return Usage{} }

// LoadAverage is zero here.
func LoadAverage() float64 { return 0 }
