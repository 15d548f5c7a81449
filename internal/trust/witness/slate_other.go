//go:build !linux

package witness

import (
	"crypto/ed25519"
	"errors"
)

// OpenSlate fails, since no file system here is known to be memory alone.
func OpenSlate(ed25519.PrivateKey, string) (Slate, error) {
	return nil, errors.New("only Linux has such memory")
}

// SweepSlates has nothing to do here.
func SweepSlates() {}

// EraseSlates has nothing to do here.
func EraseSlates(func(folder string) bool) {}
