package pools_test

import (
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

func TestAPoolDoesNotMoveOldHostsThatHoldMoreThanARecovery(t *testing.T) {
	inPool(t, nil, func(w *world) {
		for range 3 { // which keep the pool going, whose table takes their one place
			w.addHost("", node.HostQuota{Strands: 1})
		}
		for range 3 {
			w.addHost("", node.HostQuota{})
		}
		ctx, admin := w.Context(), w.found(1)
		admin.start()
		club, payer := must(admin.Strand("s0")), w.newMachine(nil)
		must(payer.Join(ctx, must(club.Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{NoCopy: true}))
		w.within(replaceAfter, "the hosts vote", w.whole)
		time.Sleep(time.Minute)
		hosts := w.holders("s0")
		admin.stop()
		hosts[2].stop()
		time.Sleep(time.Minute)
		payer.pay()
		hosts[0].stop()
		hosts[1].stop()
		hosts[2].start()
		admin.start()
		club = must(admin.Strand("s0"))
		must(club.Recover(ctx, hosts[0].id, hosts[1].id))

		w.Log(club.SetPool(ctx, w.address)) // which finds too few hosts
		hosts[0].start()
		time.Sleep(3 * replaceAfter)
		hosts[1].start()
		w.within(5*time.Minute, "the old history is frozen", func() bool {
			return strings.Contains(strings.Join(must(club.Status(ctx)).Warnings, " "), "history is frozen")
		})
	})
}
