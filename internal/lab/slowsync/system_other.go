//go:build !linux

package slowsync

import "errors"

// Exec needs Linux.
func Exec(string, []string) error { return errors.ErrUnsupported }

func (*Disk) serve() error { return errors.ErrUnsupported }
