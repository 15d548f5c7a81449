package devnet

import (
	"errors"
	"os"
	"syscall"
)

// Windows has no signals for these, so a process is stopped by killing it.
func pause(*os.Process) error     { return errors.ErrUnsupported }
func resume(*os.Process) error    { return errors.ErrUnsupported }
func terminate(*os.Process) error { return errors.ErrUnsupported }

func childAttributes() *syscall.SysProcAttr { return nil }
