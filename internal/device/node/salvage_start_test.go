package node_test

import (
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
)

func TestAStartThatFailsAfterASalvageDoesNotHideIt(t *testing.T) {
	for name, diskFails := range map[string]bool{"the network fails": false, "the disk fails": true} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				d := c.devices[1]
				d.stop()
				flag, err := d.fs.Create("/data/kv.is-damaged", vfs.WriteCategoryUnspecified)
				c.must(errors.Join(err, flag.Close()))
				var salvaged atomic.Bool
				fs := errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if diskFails && salvaged.Load() && op.Path == "/data/pulse" {
						return syscall.EIO
					}
					if op.Path == "/data/kv.is-damaged" && (op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpRemoveAll) {
						salvaged.Store(true)
					}
					return nil
				}))
				noNetwork := func(ed25519.PrivateKey, link.Handler) (link.Network, error) { return nil, syscall.EADDRINUSE }
				if _, err := node.Open(node.Config{Dir: "/data", FS: fs, Connect: noNetwork}); err == nil || diskFails != errors.Is(err, syscall.EIO) {
					c.Fatal("the start gave", err)
				}
				d.start()
				if _, lately := d.node.Salvaged(); !lately || !d.warnsOf("found damaged") {
					c.Fatal("no warning in", d.strand().Status().Warnings)
				}
			})
		})
	}
}
