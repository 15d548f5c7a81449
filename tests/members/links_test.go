package members_test

import (
	"runtime"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/datagram/porttest"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// A newcomer follows only the recovery of the admin that its link names.
func TestAVotingAdminsLinkNamesItsMaker(t *testing.T) {
	n := testkit.NewNetwork(t)
	l := must(invite.Parse(must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link))
	if got, want := l.Admin.String(), must(n.Root.Status(n.Ctx)).Device; got != want {
		t.Errorf("the link names %s, want %s", got, want)
	}
}

func TestALinkMadeWithNoRelayInReachOutlastsTheFoundersRestart(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the system doesn't name its boots")
	}
	t.Parallel()
	relayConfig := strandline.RelayConfig{Dir: t.TempDir(), Listen: porttest.Address(t)}
	relay := must(strandline.StartRelay(relayConfig))
	must(0, relay.Close())
	config := strandline.Config{Dir: t.TempDir(), Relays: []string{relay.Address()}, Listen: "127.0.0.1:0"}
	founder := must(strandline.Open(config))
	link := must(must(founder.Create(t.Context(), "s", strandline.CreateOptions{})).Invite(t.Context(), strandline.InviteOptions{})).Link
	must(0, founder.Close())

	defer must(strandline.StartRelay(relayConfig)).Close()
	founder, phone := must(strandline.Open(config)), must(strandline.Open(strandline.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0"}))
	defer founder.Close()
	defer phone.Close()
	must(phone.Join(t.Context(), link, strandline.JoinOptions{}))
}
