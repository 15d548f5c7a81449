package light_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/trust/invite"
)

func TestADeviceThatARecoveryLeftOutGetsItsVerdictsAndCanBeErased(t *testing.T) {
	w := startWorld(t)
	link := w.link("write")
	w.admin.vanish()
	p := newPhone()
	check(w.join(p, link))
	check(p.Sync(w.ctx))
	w.voters[1].vanish()
	w.voters[2].vanish()
	waiting := w.queue(p, pay("waiting", 1))
	w.admin.restart()
	address, _ := invite.ParseAddress(must(w.admin.Recover(w.ctx, w.voters[1].node.Device(), w.voters[2].node.Device())).Address)

	if w.wantCode(p.Follow(w.ctx, address), failure.InviteInvalid); p.Removed() {
		t.Fatal("the address has ended the membership")
	}
	w.wantCode(p.Follow(w.ctx, must(invite.Parse(w.link("write")))), failure.Removed)
	if w.verdict(p, waiting) == nil || !p.Removed() || p.Outbox().Waiting() > 0 {
		t.Error("the device can't be erased, or its write has committed")
	}
}
