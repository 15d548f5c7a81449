//go:build unix

package devnet

import (
	"os"
	"syscall"
)

func pause(p *os.Process) error  { return p.Signal(syscall.SIGSTOP) }
func resume(p *os.Process) error { return p.Signal(syscall.SIGCONT) }

func terminate(p *os.Process) error {
	if err := resume(p); err != nil {
		return err
	}
	return p.Signal(syscall.SIGTERM)
}
