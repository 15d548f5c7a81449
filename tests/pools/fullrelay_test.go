package pools_test

import (
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/relay"
)

const fullRelayPlaces = 6

// useFullRelay gives later machines a relay whose places idle devices hold.
func (w *world) useFullRelay() {
	server := must(relay.Start(relay.Config{Dir: w.TempDir(), Listen: w.newIP().String() + ":4710", Sockets: w.packets.Listen, MaxReservations: fullRelayPlaces}))
	w.Cleanup(func() { server.Close() })
	w.relay = server.Address()
	for range fullRelayPlaces {
		w.newMachine(nil)
	}
	w.within(time.Minute, "the relay is full", func() bool { return server.Load().Reservations == fullRelayPlaces })
}

// hostAtFullRelay has three hosts take a strand through that relay, and a member join it. It then stops those four.
func (w *world) hostAtFullRelay() (s *strandline.Strand, member *machine, lost []string) {
	w.useFullRelay()
	ctx, admin, options := w.Context(), w.newMachine(nil), strandline.CreateOptions{}
	for range 3 {
		w.hosts = append(w.hosts, w.newMachine(new(node.HostQuota)))
		options.Hosts = append(options.Hosts, w.hosts[len(w.hosts)-1].HostAddress())
	}
	time.Sleep(time.Second)
	s, member = must(admin.Create(ctx, "club", options)), w.newMachine(nil)
	must(member.Join(ctx, must(s.Invite(ctx, strandline.InviteOptions{Can: "write"})).Link, strandline.JoinOptions{}))
	time.Sleep(time.Minute)
	for _, m := range append(w.hosts, member, admin) {
		m.stop()
		lost = append(lost, m.id)
	}
	time.Sleep(10 * time.Minute)
	for range 2 * fullRelayPlaces { // some take the places that have come free
		w.newMachine(nil)
	}
	time.Sleep(time.Second)
	admin.start()
	return must(admin.Strand("club")), member, lost[:4]
}

func TestHostsAreAddedAndARecoveryFollowedThroughAFullRelay(t *testing.T) {
	inPool(t, nil, func(w *world) {
		s, member, lost := w.hostAtFullRelay()
		address := must(s.Recover(w.Context(), lost...)).Address
		member.start()
		w.is(errOf(member.Join(w.Context(), address, strandline.JoinOptions{})), nil)
	})
}

func TestAFullRelayCannotSayThatAVoterIsGone(t *testing.T) {
	inPool(t, nil, func(w *world) {
		s, _, lost := w.hostAtFullRelay()
		if _, err := s.Recover(w.Context()); err == nil || !strings.Contains(err.Error(), "--lost "+lost[0]) {
			w.Fatal("the recovery gave", err)
		}
	})
}

func TestARelayThatTheStrandLacksCannotSayThatAVoterIsGone(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin := w.found(1)
		w.within(replaceAfter, "the hosts vote", w.whole)
		w.cut.Store(w.keeper.ip.Prev(), true)
		admin.config.Relays = []string{w.startRelay().Address()}
		admin.start()
		if _, err := must(admin.Strand("s0")).Recover(w.Context()); err == nil || !strings.Contains(err.Error(), "--lost "+w.hosts[0].id) {
			w.Fatal("the recovery gave", err)
		}
	})
}
