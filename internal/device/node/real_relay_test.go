package node_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/datagram/porttest"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/strands/strand"
)

// runOnRealRelay gives a test a strand's only voter, on the real transport, and a way to restart its relay.
func runOnRealRelay(t *testing.T, test func(d *device, restartRelay func())) {
	t.Helper()
	t.Parallel()
	c, config := &cluster{T: t}, relay.Config{Dir: t.TempDir(), Listen: porttest.Address(t)}
	server, err := relay.Start(config)
	c.must(err)
	address, err := relayaddr.ParseAddress(server.Address())
	c.must(err)
	d := &device{cluster: c, name: "d0", fs: vfs.NewCrashableMem(), adapt: func(config *node.Config) {
		config.Relays = []string{address.String()}
		config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return mesh.New(key, h, mesh.Options{Listen: "127.0.0.1:0"})
		}
	}}
	c.devices = append(c.devices, d)
	defer func() {
		for _, d := range c.devices {
			d.stop()
		}
		c.must(server.Close())
	}()
	d.start()
	_, err = d.node.Create(t.Context(), "s", node.CreateOptions{})
	c.must(err)
	d.mustExec("CREATE TABLE t(n INT, pad)", "INSERT INTO t VALUES(0, NULL)")
	test(d, func() {
		c.must(server.Close())
		server, err = relay.Start(config)
		c.must(err)
	})
}

func (d *device) awaitDoubt() {
	d.Helper()
	d.eventually(d.name+" doubts its disk", func() bool { return d.warnsOf("may have been restored or copied") })
}

func TestAMarkOutlivesItsRelaysRestart(t *testing.T) {
	runOnRealRelay(t, func(d *device, restartRelay func()) {
		old := d.image()
		d.mustExec(increment)
		d.stop()
		restartRelay()
		d.fs = old
		d.start()
		d.awaitDoubt()
	})
}

// Whichever is the quicker keeps the seat, which is the original unless the machine is very busy.
func TestOfTwoRunningCopiesOfOneDiskOnlyOneGoesOn(t *testing.T) {
	runOnRealRelay(t, func(original *device, _ func()) {
		time.Sleep(3 * time.Second) // the original's mark comes to rest
		twin := original.clone()
		original.eventually("one gives way", func() bool {
			return twin.warnsOf("may have been restored or copied") || original.warnsOf("may have been restored or copied")
		})
		_, err1 := original.count(strand.Fresh)
		if _, err2 := twin.count(strand.Fresh); (err1 == nil) == (err2 == nil) {
			t.Fatalf("the original says %v, and the clone %v", err1, err2)
		}
	})
}
