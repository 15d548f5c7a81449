package devnet

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from a child, so that Close can stop them in order, and lets none outlive us.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
