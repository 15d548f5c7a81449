//go:build unix

package engine

import "golang.org/x/sys/unix"

// freeze makes any access to memory fault. If that fails, the next tick tries again.
func freeze(memory []byte) { _ = unix.Mprotect(memory, unix.PROT_NONE) }
