package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
)

func (r *region) relaysInUse() (hosts []string) {
	for _, phone := range r.phones {
		hosts = append(hosts, r.relayOf(phone))
	}
	return hosts
}

func TestBusySessionsGoBackToARelayThatHasRecovered(t *testing.T) {
	for name, c := range map[string]struct {
		fault packetnet.Link
		rest  time.Duration
	}{"silent": {packetnet.Link{Loss: 1}, 4 * time.Minute}, "slow": {packetnet.Link{Delay: 30 * time.Millisecond}, 10 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				const pause = 500 * time.Millisecond
				r := startRegion(t, 2, 6)
				r.hub.awaitHomes(t, 2)
				r.slowest(5*time.Second, pause)
				before := r.relaysInUse()
				r.SetLink(before[0], c.fault)
				if r.slowest(10*time.Second, pause); slices.Contains(r.relaysInUse(), before[0]) {
					t.Fatal("the relay was not left")
				}
				r.SetLink(before[0], packetnet.Link{})
				if r.slowest(c.rest, pause); !slices.Equal(r.relaysInUse(), before) {
					t.Errorf("the sessions used %v, and now use %v", before, r.relaysInUse())
				}
			})
		})
	}
}

func TestSlownessThatFollowsASessionDoesNotChaseItFromRelayToRelay(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 2, 1)
		r.hub.awaitHomes(t, 2)
		r.slowest(5*time.Second, 0)
		before := r.moves()
		for range 120 {
			for i := range r.relays {
				r.SetLink(relayHost(i), packetnet.Link{})
			}
			r.SetLink(r.relayOf(r.phones[0]), packetnet.Link{Delay: 25 * time.Millisecond})
			r.slowest(400*time.Millisecond, 0)
		}
		if moves := r.moves() - before; moves > 5 {
			t.Errorf("it moved %d times in a minute", moves)
		}
	})
}

// Voters compare these counts to choose a leader.
func TestLossesThroughARelayAreMarkedAsSuch(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startRegion(t, 1, 1)
		r.SetLink(relayHost(0), packetnet.Link{Loss: 0.05})
		r.slowest(20*time.Second, 0)
		if e := r.phones[0].Estimate(r.hub.id); e.Total.Lost == 0 || !e.Total.Indirect {
			t.Errorf("the estimate is %+v", e)
		}
	})
}
