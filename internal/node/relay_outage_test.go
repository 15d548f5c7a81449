// These tests simulate minutes of traffic, which is slow under the race detector.

//go:build !race

package node_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/wire"
)

// unvolunteering ignores questions for volunteers, as a device of an earlier release does.
type unvolunteering struct{ link.Handler }

func (u unvolunteering) Receive(from ids.Device, lane link.Lane, message []byte) {
	if e := new(wire.Envelope); wire.Unmarshal(message, e) != nil || !e.GetPeer().GetAskVolunteers() {
		u.Handler.Receive(from, lane, message)
	}
}

func (d *device) stopVolunteering() {
	d.stop()
	adapt := d.adapt
	d.adapt = func(c *node.Config) {
		adapt(c)
		connect := c.Connect
		c.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return connect(key, unvolunteering{h})
		}
	}
	d.start()
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bug-revived-path-keeps-stranded-leader.md.
func TestAQuietStrandWithEarlierVotersReplacesALeaderThatHasLostItsRelays(t *testing.T) {
	for _, leaderWrites := range []bool{false, true} {
		t.Run(fmt.Sprint("the leader writes: ", leaderWrites), func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				voters, _, phone := w.onOneLAN(3)
				for _, d := range voters {
					d.stopVolunteering()
				}
				for range 10 { // for direct paths again
					for _, d := range voters {
						d.commitsWithin(time.Minute)
					}
					time.Sleep(time.Second)
				}
				leader := w.leader()
				w.cutUplink(leader, true)
				time.Sleep(30 * time.Second)
				if !leaderWrites {
					phone.commitsWithin(15 * time.Second)
					return
				}
				leader.mustExec(increment)
				time.Sleep(3 * time.Second)
				for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Second) {
					if _, err := phone.exec(increment); !errors.Is(err, failure.NoQuorum) {
						w.Fatalf("after %v the write gave %v: %s", time.Since(began), err, faultIsGone)
					}
				}
			})
		})
	}
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bug-till-never-had-a-second-path.md.
func TestABusyMemberBesideTheVotersOutlastsARelayOutage(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voters, leader, _ := w.onOneLAN(3)
		// Whether a till comes to have a path to a follower depends on its id, and about every other one doesn't.
		for range 30 {
			till := w.admit(voters[0], w.newNode(), "write")
			w.goDirect(till)
			till.commitsWithin(time.Minute)
			w.must(till.paysFor(25 * time.Second))
			if slices.ContainsFunc(w.followers(leader), func(d *device) bool { return till.node.Network().Path(d.id).Kind == link.Direct }) {
				till.stop()
				continue
			}
			w.relays[0].kill()
			if err := till.paysFor(95 * time.Second); !errors.Is(err, failure.NoQuorum) {
				w.Fatalf("the writes gave %v: %s", err, faultIsGone)
			}
			return
		}
		w.Fatal("every till has a direct path to a follower:", faultIsGone)
	})
}

// paysFor writes twice a second, until a write fails.
func (d *device) paysFor(while time.Duration) (err error) {
	for began := time.Now(); err == nil && time.Since(began) < while; time.Sleep(500 * time.Millisecond) {
		_, err = d.exec(increment)
	}
	return err
}
