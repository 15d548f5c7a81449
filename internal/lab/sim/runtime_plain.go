//go:build !exact

package sim

// slowDisks is false because the usual runtime stops virtual time while a goroutine waits for a mutex,
// whose holder could be waiting for the disk.
const slowDisks = false

func seedRuntime(uint64) {}
