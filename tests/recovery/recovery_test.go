package recovery_test

import (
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

func TestAHostThatReturnsAfterARecoveryCanBeAddedAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		net := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return time.Millisecond, false })
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		open := func(fs vfs.FS, quota *node.HostQuota) *strandline.Node {
			relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
			n := must(node.Open(node.Config{Dir: "/data", FS: fs, Connect: net.Connect, Relays: relays, Host: quota}))
			t.Cleanup(func() { n.Close() })
			return testkit.Wrap(n)
		}
		ctx, disk, quota := t.Context(), vfs.NewMem(), &node.HostQuota{Bytes: 1 << 30}
		club, host := must(open(vfs.NewMem(), nil).Create(ctx, "club", strandline.CreateOptions{})), open(disk, quota)
		add := func() {
			t.Helper()
			if err := club.AddHost(ctx, host.HostAddress()); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(time.Minute); len(must(club.Status(ctx)).Storage) != 2 {
				t.Fatal("the host doesn't vote")
			}
		}
		add()
		host.Close()
		must(club.Recover(ctx))
		host = open(disk, quota)
		add()
	})
}
