package pools_test

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/relay"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAVoterThatRestartsAsItsPoolFollowsASuccessorFindsIt(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second, 6 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			inPool(t, unnamed(3), func(w *world) {
				ip := w.newIP()
				config := relay.Config{Dir: w.TempDir(), Listen: ip.String() + ":4710", Sockets: w.packets.Listen}
				server := must(relay.Start(config))
				w.Cleanup(func() { server.Close() })
				w.asKeeper(func(*strandline.Pool) {
					w.keeper.changePool(roster.AddRelay(server.Address()))
					time.Sleep(time.Minute)
					w.keeper.changePool(roster.RemoveRelay(w.relay))
				})
				time.Sleep(time.Minute)
				w.cut.Store(w.keeper.ip.Prev(), true)

				config.Successor = w.startRelay().Address()
				server.Close()
				server = must(relay.Start(config))
				follows := func(m *machine) bool {
					return slices.Equal(must(node.Unwrap(m.Node).Strand("commons")).Membership().GetRelays(), []string{config.Successor})
				}
				for began := time.Now(); !slices.ContainsFunc(w.hosts, follows); time.Sleep(time.Millisecond) {
					if time.Since(began) > 5*time.Minute {
						w.Fatal("the pool has not followed the successor")
					}
				}
				time.Sleep(after)
				for _, m := range w.hosts {
					m.stop()
				}
				w.cut.Store(ip, true)
				for _, m := range w.hosts {
					m.start()
				}
				for _, m := range w.hosts {
					w.within(time.Minute, "a voter reads", func() bool { return errOf(must(m.Pool("commons")).Status(w.Context())) == nil })
				}
			})
		})
	}
}
