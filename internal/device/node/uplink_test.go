package node_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
)

// goDirect restarts a device so that it may have direct paths.
func (w *world) goDirect(d *device) {
	d.stop()
	listen := w.hosts[d].String() + ":0"
	d.adapt = func(c *node.Config) {
		c.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return mesh.New(key, h, mesh.Options{Listen: listen, Sockets: w.packets.Listen, Logger: c.Logger})
		}
	}
	d.start()
}

// onOneLAN founds a strand whose voters have direct paths, and adds a phone that needs the relay.
func (w *world) onOneLAN(count int) (voters []*device, leader, phone *device) {
	voters = w.foundWith(count)
	for _, d := range voters {
		w.goDirect(d)
	}
	voters[0].commitsWithin(time.Minute)
	phone = w.admit(voters[0], w.newNode(), "write")
	for range 5 {
		for _, d := range voters {
			d.mustExec(increment)
		}
		time.Sleep(time.Second)
	}
	return voters, w.leader(), phone
}

func (w *world) cutUplink(d *device, cut bool) { w.block(w.hosts[d], w.relays[0].host, cut) }

// keepTrying has a device try a write each second, until the returned function is called.
func (d *device) keepTrying() (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			_, _ = d.exec(increment) // it may be cut off
			select {
			case <-stopping:
				return
			case <-time.After(time.Second):
			}
		}
	}()
	return func() { close(stopping); <-stopped }
}

// leadsThroughout has a leader commit each second for a while, and fails if there is an election or a commit is slow.
func (d *device) leadsThroughout(while time.Duration) {
	d.Helper()
	term := func() uint64 { return d.strand().Admission().Replica.Log().State().GetTerm() }
	for began, first := time.Now(), term(); time.Since(began) < while; time.Sleep(time.Second) {
		sent := time.Now()
		d.mustExec(increment)
		if leader, took := d.strand().Status().Leader, time.Since(sent); leader != d.id || term() != first || took > time.Second {
			d.Fatalf("after %v a commit of %s took %v, and %s leads after %d elections", time.Since(began), d.id.Short(), took, leader.Short(), term()-first)
		}
	}
}

func TestALeaderThatHasLostItsRelaysIsStillReached(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		_, leader, phone := w.onOneLAN(3)
		w.cutUplink(leader, true)
		if longest := leader.payDuring(func() { phone.commitsWithin(time.Minute) }); longest > time.Second {
			w.Error("the search for it held up a payment for", longest)
		}
		defer phone.keepTrying()()
		w.leader().leadsThroughout(2 * time.Minute)
	})
}

func TestAnIdleLeaderThatHasLostItsRelaysIsStillReached(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		_, leader, phone := w.onOneLAN(3)
		w.cutUplink(leader, true)
		phone.commitsWithin(time.Minute)
		w.leader().leadsThroughout(5 * time.Second)
	})
}

func TestADeviceJoinsThoughTheLeaderHasLostItsRelays(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voters, leader, _ := w.onOneLAN(3)
		w.cutUplink(leader, true)
		leader.leadsThroughout(time.Minute)
		defer leader.keepTrying()()
		began := time.Now()
		w.admit(voters[0], w.newNode(), "write").mustExec(increment)
		if took := time.Since(began); took > 10*time.Second {
			w.Error("its first commit came after", took)
		}
	})
}

func TestTheLeadDoesNotReturnToAVoterWithoutARelay(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		_, leader, phone := w.onOneLAN(3)
		for _, d := range w.followers(leader) {
			d.node.NetworkChanged(true)
		}
		leader.leadsThroughout(5 * time.Second)
		w.cutUplink(leader, true)
		phone.commitsWithin(time.Minute)
		w.leader().leadsThroughout(2 * time.Minute)
	})
}

func TestTheLeadStaysWhileNoVoterHasARelay(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		_, leader, phone := w.onOneLAN(3)
		defer phone.keepTrying()()
		w.cutUplink(leader, true)
		leader.leadsThroughout(15 * time.Second)
		w.relays[0].kill()
		leader.leadsThroughout(2 * time.Minute)
	})
}

func TestTheLeadStaysWhileARelayFlaps(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		_, leader, phone := w.onOneLAN(3)
		defer phone.keepTrying()()
		for _, up := range []time.Duration{2 * time.Second, 8 * time.Second, 20 * time.Second} {
			w.relays[0].kill()
			leader.leadsThroughout(40 * time.Second)
			w.relays[0].start()
			leader.leadsThroughout(up)
		}
		for range 3 {
			w.cutUplink(leader, true)
			leader.leadsThroughout(20 * time.Second)
			w.cutUplink(leader, false)
			leader.leadsThroughout(10 * time.Second)
		}
	})
}

func TestTheLeadIsNotOfferedToAVoterThatCannotBeElected(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voters, leader, phone := w.onOneLAN(5)
		followers := slices.DeleteFunc(voters, func(d *device) bool { return d == leader })
		w.cutUplink(leader, true)
		for _, d := range followers[1:] {
			w.cutUplink(d, true)
			w.block(w.hosts[d], w.hosts[followers[0]], true)
		}
		defer phone.keepTrying()()
		leader.leadsThroughout(90 * time.Second)
	})
}

func TestTheLeadStaysWhileOnlyAMinorityHasARelay(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		_, leader, phone := w.onOneLAN(3)
		w.cutUplink(leader, true)
		w.cutUplink(w.followers(leader)[0], true)
		defer phone.keepTrying()()
		leader.leadsThroughout(90 * time.Second)
	})
}

// A busy till needs the follower only now and then, to vouch for the leader, so that path falls idle. A quiet one's all do.
func TestAMemberWithNoRelayKeepsDirectPathsThatFallIdle(t *testing.T) {
	for _, gap := range []time.Duration{time.Second, 45 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				voters, leader, till := w.onOneLAN(3)
				far := w.followers(leader)[0]
				w.block(w.hosts[till], w.hosts[far], true)
				w.goDirect(till)
				site := slices.DeleteFunc(voters, func(d *device) bool { return d == far })
				till.commitsWithin(time.Minute)
				for _, d := range site {
					w.eventually("a direct path", func() bool {
						till.node.Network().Send(d.id, link.Message{Lane: link.Urgent, Data: []byte{}})
						return till.node.Network().Path(d.id).Kind == link.Direct
					})
				}
				for _, d := range append(site, till) {
					w.cutUplink(d, true)
				}
				for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(gap) {
					if _, err := till.exec(increment); err != nil {
						w.Fatalf("after %v: %v", time.Since(began), err)
					}
				}
			})
		})
	}
}
