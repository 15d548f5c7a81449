package mesh

import (
	"context"
	"crypto/ed25519"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

// CheckRelay fails, with the reason, unless the relay answers at exactly this address and takes its pass.
// It calls as a new device, since one that knows the relay would reach it by any address that works.
func CheckRelay(ctx context.Context, address string) error {
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	m, err := New(key, deaf{}, Options{RelayedOnly: true})
	if err != nil {
		return err
	}
	defer m.Close()
	ctx, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	return m.Lookup(ctx, [32]byte{}, []string{address}, func(ids.Device, []byte) {})
}

type deaf struct{}

func (deaf) Receive(ids.Device, link.Lane, []byte) {}
func (deaf) Displaced()                            {}
