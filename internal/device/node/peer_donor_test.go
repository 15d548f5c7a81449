// These tests move many megabytes, which is slow under the race detector.

//go:build !race

package node_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/strands/strand"
)

// newDirectNode starts a device that makes direct paths.
func (w *world) newDirectNode() *device {
	d := w.newNode()
	d.stop()
	d.adapt = func(c *node.Config) {
		c.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return mesh.New(key, h, mesh.Options{Listen: w.hosts[d].String() + ":0", Sockets: w.packets.Listen, Logger: c.Logger})
		}
	}
	d.start()
	return d
}

func TestAMembersDeviceGivesPagesOnlyWhenItShould(t *testing.T) {
	const megabytes = 6
	for _, c := range []struct {
		name            string
		prepare         func(voter, laptop, phone *device)
		gives, finishes bool
	}{
		{"awake", func(_, _, _ *device) {}, true, true},
		{"metered", func(_, laptop, _ *device) { laptop.node.NetworkChanged(true) }, false, true},
		{"asleep", func(_, laptop, _ *device) { laptop.node.Suspend() }, false, true},
		{"to the removed", func(voter, _, phone *device) { voter.remove(phone) }, false, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				voter := w.found(w.newNode(w.relays[0]))
				laptop, phone := w.admit(voter, w.newDirectNode(), "write"), w.admit(voter, w.newDirectNode(), "write")
				phone.stop()
				for range megabytes {
					voter.mustExec("INSERT INTO t VALUES (0, randomblob(1000000))")
				}
				time.Sleep(10 * time.Minute) // until the log is trimmed
				voter.mustExec(increment)
				laptop.awaitFresh(1)
				c.prepare(voter, laptop, phone)
				w.packets.SetLink(w.hosts[voter].String(), packetnet.Link{Delay: oneWay / 4, Up: 300_000})
				before := w.packets.Traffic(w.hosts[laptop].String()).Bytes

				phone.start()
				_, _ = phone.count(strand.Fresh) // which starts the copy
				time.Sleep(time.Minute)
				given := w.packets.Traffic(w.hosts[laptop].String()).Bytes - before
				if (c.gives && given < megabytes*700_000) || (!c.gives && given > 50_000) {
					w.Error("the laptop sent", given, "bytes")
				}
				if n, err := phone.count(strand.Stale); (err == nil && n == 1) != c.finishes {
					w.Error("the phone reads", n, err)
				}
			})
		})
	}
}
