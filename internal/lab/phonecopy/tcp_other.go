//go:build !linux

package phonecopy

import "errors"

func preferBBR(uintptr) (string, error) { return "", errors.ErrUnsupported }
