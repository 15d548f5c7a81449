package pools_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestADeviceWhoseAdmissionARecoveryLostLearnsNoLaterRelay(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, admin, newcomer := w.Context(), w.found(1), w.newMachine(nil)
		admin.start()
		s := must(admin.Strand("s0"))
		used := must(s.Invite(ctx, strandline.InviteOptions{})).Link
		must(s.Invite(ctx, strandline.InviteOptions{}))
		admin.pay()
		admin.stop()
		must(newcomer.Join(ctx, used, strandline.JoinOptions{}))
		known := must(must(node.Unwrap(newcomer.Node).Strand("s0")).Roster())
		secrets := [][32]byte{known.DiscoveryKeys[0], known.Invitations[0].Secret}
		var lost []string
		for _, m := range append(w.hosts, newcomer) {
			m.stop()
		}
		for _, m := range w.hosts {
			lost = append(lost, m.id)
		}
		admin.start()
		must(must(admin.Strand("s0")).Recover(ctx, lost...))
		must(must(node.Unwrap(admin.Node).Strand("s0")).Submit(ctx, strand.Request{Op: roster.AddRelay(w.startRelay().Address())}))
		time.Sleep(time.Minute)
		for i, secret := range secrets {
			found := false
			w.is(node.Unwrap(admin.Node).Network().Lookup(ctx, secret, []string{w.relay}, func(by ids.Device, record []byte) {
				where := new(wire.Whereabouts)
				if by.String() == admin.id {
					if found = wire.Unmarshal(record, where) == nil; len(where.GetRelays()) > 0 {
						w.Error("secret", i, "leads to", where.GetRelays())
					}
				}
			}), nil)
			if !found {
				w.Error("secret", i, "leads a member to no voter")
			}
		}
	})
}
