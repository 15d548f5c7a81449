package relays_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/datagram/porttest"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func restartWith(p *testkit.Peer, relay string) {
	p.Config.Relays = []string{relay}
	p.Restart()
}

func TestAStrandWhoseOnlyRelayIsGoneCanBeMended(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, ben := n.Join("ada", "storage"), n.Join("ben", "write")
	n.AwaitVoters(n.Root, 2)
	old, fresh := n.Relay.Address(), n.StartRelay().Address()
	n.Relay.Close()
	restartWith(ada, fresh)
	restartWith(n.Root, fresh)
	n.AwaitCommit(n.Root)
	n.Eventually("a warning", func() bool {
		return slices.ContainsFunc(must(n.Root.Status(n.Ctx)).Warnings, func(w string) bool { return strings.Contains(w, "should add that relay") })
	})
	must(n.Root.AddRelay(n.Ctx, fresh))
	must(n.Root.RemoveRelay(n.Ctx, old))

	// Ben has been told nothing. A link mends that, and is still good for someone else.
	link := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link
	if again := must(ben.Node.Join(n.Ctx, link, strandline.JoinOptions{})); again.ID() != ben.ID() {
		t.Fatal("ben is in another strand")
	}
	n.AwaitCommit(ben)
	n.Eventually("ben has the new list", func() bool { return slices.Equal(must(ben.Relays()), []string{fresh}) })
	must(n.Open(strandline.Config{}).Node.Join(n.Ctx, link, strandline.JoinOptions{As: "cleo"}))
}

func TestTheNodesRelayLeadsToAStrandThatMovedWhileItSlept(t *testing.T) {
	n := testkit.NewNetwork(t)
	ben := n.Join("ben", "write")
	oldLink := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link
	ben.Node.Close()
	fresh := n.StartRelay().Address()
	must(n.Root.AddRelay(n.Ctx, fresh))
	must(n.Root.RemoveRelay(n.Ctx, n.Relay.Address()))
	n.Relay.Close()

	restartWith(ben, fresh)
	n.AwaitCommit(ben)
	must(n.Open(strandline.Config{Relays: []string{fresh}}).Node.Join(n.Ctx, oldLink, strandline.JoinOptions{As: "cleo"}))
}

func TestAVoterListsARelaysNewPass(t *testing.T) {
	n := testkit.NewNetwork(t)
	config := strandline.RelayConfig{Dir: t.TempDir(), Listen: porttest.Address(t)}
	relay := must(strandline.StartRelay(config))
	must(n.Root.AddRelay(n.Ctx, relay.Address()+"/3"))
	must(n.Root.RemoveRelay(n.Ctx, n.Relay.Address()))
	relay.Close()
	n.Is(os.Remove(filepath.Join(config.Dir, "relay.pass")), nil)
	relay = must(strandline.StartRelay(config))
	defer relay.Close()

	restartWith(n.Root, relay.Address())
	n.Eventually("the list has the new pass", func() bool { return slices.Equal(must(n.Root.Relays()), []string{relay.Address() + "/3"}) })
	n.AwaitCommit(n.Join("ben", "write"))
}
