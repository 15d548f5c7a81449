//go:build exact

package sim

import "runtime"

// slowDisks says that virtual time goes on while a goroutine waits for a mutex, so that a disk may take time.
const slowDisks = true

// seedRuntime calls what package exact adds to the runtime. Seeds differ in how often a mutex interrupts a goroutine.
func seedRuntime(seed uint64) { runtime.Simulate(seed, []uint64{3, 15, 127, 1023}[seed%4]) }
