package testbed

import (
	"context"
	"crypto/ed25519"
	"io"

	"github.com/strandline/strandline/internal/device/light"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
)

// EmbedLight is Embed for light devices, which keep their records in memory.
func (b *Bed) EmbedLight(ctx context.Context, count int) ([]load.DB, error) {
	connect := func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return mesh.New(key, h, mesh.Options{RelayedOnly: b.options.Relayed})
	}
	return b.embed(ctx, count, func(string) (io.Closer, joiner, error) {
		d := new(lightDevice)
		return d, func(invitation string) (_ load.DB, err error) {
			d.joined, err = light.Join(ctx, light.Config{Records: new(kv.Memory), Connect: connect}, invitation, "")
			return load.Light{Device: d.joined}, err
		}, nil
	})
}

// lightDevice has nothing to close until it has joined.
type lightDevice struct{ joined *light.Device }

func (d *lightDevice) Close() error {
	if d.joined == nil {
		return nil
	}
	return d.joined.Close()
}
