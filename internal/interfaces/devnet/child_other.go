//go:build unix && !linux

package devnet

import "syscall"

// childAttributes leaves a child in our process group, so that closing the terminal ends it too.
func childAttributes() *syscall.SysProcAttr { return nil }
