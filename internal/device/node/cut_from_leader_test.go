package node_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/strands/strand"
)

// cutFromLeader leaves a device and the leader no relay in common. The other voters keep both.
func (w *world) cutFromLeader() (admin, leader *device, voters []*device) {
	voters = w.foundWith(3)
	w.list(voters[0], w.relays[1], nil)
	admin = w.admit(voters[0], w.newNode(), "admin")
	time.Sleep(time.Minute)
	leader = w.leader()
	w.block(w.hosts[leader], w.relays[1].host, true)
	w.block(w.hosts[admin], w.relays[0].host, true)
	time.Sleep(2 * time.Minute)
	return admin, leader, voters
}

// sever restarts a device so that nothing it sends reaches another, even through a voter.
func (w *world) sever(from, to *device) {
	from.stop()
	from.adapt = func(c *node.Config) {
		c.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			o := mesh.Options{Listen: w.hosts[from].String() + ":0", Sockets: w.packets.Listen, Logger: c.Logger, RelayedOnly: true}
			m, err := mesh.New(key, h, o)
			return severed{m, to.id}, err
		}
	}
	from.start()
}

// severed is a network that carries nothing to one device.
type severed struct {
	link.Network
	from ids.Device
}

func (s severed) Send(to ids.Device, m link.Message) {
	if to != s.from {
		s.Network.Send(to, m)
	}
}

func TestARecoveryIsRefusedBesideAMajorityWhoseLeaderIsOutOfReach(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		admin, leader, voters := w.cutFromLeader()
		w.sever(admin, leader)
		leader.commitsWithin(time.Minute)
		admin.isRefusedARecovery(failure.Invalid, w.followers(leader)[0])
		leader.wantCount(strand.Fresh, 2)
		admin.mustRecover(voters...)
	})
}

func TestAMemberThatReachesEveryVoterButTheLeaderCommits(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		member, leader, _ := w.cutFromLeader()
		for _, pause := range []time.Duration{0, time.Second, time.Minute} {
			for range 5 {
				time.Sleep(pause)
				member.mustExec(increment)
			}
		}
		member.wantCount(strand.Fresh, 16)
		if _, err := member.strand().Recover(w.Context()); !errors.Is(err, failure.Invalid) {
			w.Error("a recovery gave", err)
		}
		if path := member.node.Network().Path(leader.id); w.leader() != leader || path.Kind != link.Forwarded {
			w.Errorf("%s leads in place of %s, which is reached by %+v", w.leader().id.Short(), leader.id.Short(), path)
		}
	})
}

func TestAMemberThatCannotReachTheLeaderIsToldSo(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		member, leader, _ := w.cutFromLeader()
		w.sever(member, leader)
		for range 10 {
			_, err := member.exec(increment)
			if want := "can't reach their leader, " + leader.id.Short(); err == nil || !strings.Contains(err.Error(), want) {
				w.Fatalf("the write gave %v, want %q", err, want)
			}
		}
	})
}
