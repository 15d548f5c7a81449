package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
)

// repeat does something twenty times a second, until the returned function is called.
func repeat(do func()) (stop func()) {
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			do()
			select {
			case <-stopping:
				return
			case <-time.After(50 * time.Millisecond):
			}
		}
	}()
	return func() { close(stopping); <-stopped }
}

// chatter keeps two nodes in each other's hearing, as the work of another strand would.
func chatter(a, b *device) (stop func()) {
	return repeat(func() { a.node.Network().Send(b.id, link.Message{Lane: link.Urgent, Data: []byte{}}) })
}

func TestAnIdleLeaderThatOnlyOneFollowerHearsMakesWay(t *testing.T) {
	for name, voters := range map[string]int{"four voters": 4, "five with one down": 5} {
		t.Run(name, func(t *testing.T) {
			run(t, voters, 1, func(c *cluster) {
				leader, phone := c.leader(), c.devices[voters]
				followers := slices.DeleteFunc(slices.Clone(c.devices[:voters]), func(d *device) bool { return d == leader })
				for _, d := range followers[3:] {
					d.crash()
				}
				time.Sleep(time.Minute)
				near := followers[0]
				c.net.SetFate(func(from, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
					return oneWay, from == leader.id && to != near.id || to == leader.id && from != near.id
				})
				defer chatter(leader, near)()
				time.Sleep(time.Second)
				phone.commitsWithin(20 * time.Second)
			})
		})
	}
}

func TestALeaderWithoutARelayIsReachedThoughItReachesOnlyOneFollower(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		_, leader, phone := w.onOneLAN(3)
		followers := w.followers(leader)
		defer chatter(leader, followers[0])()
		w.cutUplink(leader, true)
		w.block(w.hosts[leader], w.hosts[followers[1]], true)
		phone.commitsWithin(time.Minute)
		followers[1].commitsWithin(time.Minute)
	})
}
