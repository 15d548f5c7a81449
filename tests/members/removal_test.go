package members_test

import (
	"context"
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

func TestARemovalThatHasOnlyBegunSaysSo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := &testkit.Network{T: t, Ctx: t.Context()}
		net := simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return time.Millisecond, false })
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		open := func() *strandline.Node {
			relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
			inner := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: net.Connect, Relays: relays}))
			t.Cleanup(func() { inner.Close() })
			return testkit.Wrap(inner)
		}
		admin, north, south := must(open().Create(n.Ctx, "club", strandline.CreateOptions{})), open(), open()
		for name, voter := range map[string]*strandline.Node{"north": north, "south": south} {
			must(voter.Join(n.Ctx, must(admin.Invite(n.Ctx, strandline.InviteOptions{Can: "storage"})).Link, strandline.JoinOptions{As: name}))
		}
		n.AwaitVoters(&testkit.Peer{Strand: admin}, 3)
		south.Suspend()
		time.Sleep(10 * time.Second)
		n.Is(errOf(admin.Remove(n.Ctx, "north")), strandline.ErrUnknownOutcome)
		brief, cancel := context.WithTimeout(n.Ctx, time.Second)
		defer cancel()
		n.Is(errOf(admin.Remove(brief, "north")), strandline.ErrUnknownOutcome)
		south.Resume()
		must(admin.Remove(n.Ctx, "north"))
	})
}
