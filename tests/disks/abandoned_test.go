package disks_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAHostsAbandonedCopiesCountAgainstItsQuota(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const quota = 10 << 20
		net, dir := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return testkit.Hop, false }), t.TempDir()
		start := func(limits *node.HostQuota) *strandline.Node {
			relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
			n := must(node.Open(node.Config{Dir: "/data", CopiesDir: dir, FS: vfs.NewMem(), Connect: net.Connect, Relays: relays, Host: limits}))
			t.Cleanup(func() { n.Close() })
			return testkit.Wrap(n)
		}
		host, copied := start(&node.HostQuota{Bytes: quota}), filepath.Join(dir, "abandoned-1.sqlite")
		s := must(start(nil).Create(t.Context(), "guest", strandline.CreateOptions{}))
		must(0, os.WriteFile(copied, make([]byte, quota), 0o600))
		time.Sleep(2 * time.Minute)
		if s.AddHost(t.Context(), host.HostAddress()) == nil {
			t.Fatal("a host that is full of copies took a guest")
		}
		must(0, os.Remove(copied))
		time.Sleep(2 * time.Minute)
		must(0, s.AddHost(t.Context(), host.HostAddress()))
	})
}
