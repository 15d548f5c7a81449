package testkit

import (
	"crypto/ed25519"
	"log/slog"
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
	"github.com/strandline/strandline/internal/network/wire"
)

// SmallWorld is a founder's strand on a virtual clock.
type SmallWorld struct {
	*testing.T
	Net     *simnet.Net
	Founder *strandline.Node
	Strand  *strandline.Strand
}

// InSmallWorld runs a test in a new [SmallWorld].
func InSmallWorld(t *testing.T, test func(*SmallWorld)) {
	bubble.Test(t, func(t *testing.T) {
		w := &SmallWorld{T: t, Net: simnet.New(nil)}
		w.Lose(nil, nil)
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
		w.Founder = w.Open()
		w.Strand = must(w.Founder.Create(t.Context(), "club", strandline.CreateOptions{}))
		must(w.Strand.Exec(t.Context(), "CREATE TABLE t(x)"))
		test(w)
	})
}

func (w *SmallWorld) Open() *strandline.Node { return w.OpenOn(w.Net.Connect) }

func (w *SmallWorld) OpenOn(connect func(ed25519.PrivateKey, link.Handler) (link.Network, error)) *strandline.Node {
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	n := must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: connect, Relays: relays, Logger: slog.New(slog.NewTextHandler(w.Output(), nil))}))
	w.Cleanup(func() { n.Close() })
	return Wrap(n)
}

func (w *SmallWorld) Admit(n *strandline.Node, can string) *strandline.Strand {
	return must(n.Join(w.Context(), must(w.Strand.Invite(w.Context(), strandline.InviteOptions{Can: can})).Link, strandline.JoinOptions{}))
}

// Lose loses the chosen messages to one node, and no others.
func (w *SmallWorld) Lose(n *strandline.Node, chosen func(link.Lane, *wire.Envelope) bool) {
	w.Net.SetFate(func(_, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		return 10 * time.Millisecond, n != nil && to.String() == n.Device() && wire.Unmarshal(message, e) == nil && chosen(lane, e)
	})
}
