package strandline_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline"
)

func (n *network) awaitCommit(p *peer) {
	n.Helper()
	n.eventually("a commit", func() bool { return errOf(p.Exec(n.ctx, "INSERT INTO notes(body) VALUES ('')")) == nil })
}

func (p *peer) restartWith(relay string) {
	p.config.Relays = []string{relay}
	p.restart()
}

func TestAStrandWhoseOnlyRelayIsGoneCanBeMended(t *testing.T) {
	n := newNetwork(t)
	ada, ben := n.join("ada", "storage"), n.join("ben", "write")
	n.awaitVoters(n.root, 2)
	old, fresh := n.relay.Address(), n.startRelay().Address()
	n.relay.Close()
	ada.restartWith(fresh)
	n.root.restartWith(fresh)
	n.awaitCommit(n.root)
	n.eventually("a warning", func() bool {
		return slices.ContainsFunc(must(n.root.Status(n.ctx)).Warnings, func(w string) bool { return strings.Contains(w, "should add that relay") })
	})
	must(n.root.AddRelay(n.ctx, fresh))
	must(n.root.RemoveRelay(n.ctx, old))

	// Ben has been told nothing. A link mends that, and is still good for someone else.
	link := must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link
	if again := must(ben.node.Join(n.ctx, link, strandline.JoinOptions{})); again.ID() != ben.ID() {
		t.Fatal("ben is in another strand")
	}
	n.awaitCommit(ben)
	n.eventually("ben has the new list", func() bool { return slices.Equal(must(ben.Relays()), []string{fresh}) })
	must(n.open(strandline.Config{}).node.Join(n.ctx, link, strandline.JoinOptions{As: "cleo"}))
}

func TestTheNodesRelayLeadsToAStrandThatMovedWhileItSlept(t *testing.T) {
	n := newNetwork(t)
	ben := n.join("ben", "write")
	oldLink := must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link
	ben.node.Close()
	fresh := n.startRelay().Address()
	must(n.root.AddRelay(n.ctx, fresh))
	must(n.root.RemoveRelay(n.ctx, n.relay.Address()))
	n.relay.Close()

	ben.restartWith(fresh)
	n.awaitCommit(ben)
	must(n.open(strandline.Config{Relays: []string{fresh}}).node.Join(n.ctx, oldLink, strandline.JoinOptions{As: "cleo"}))
}

func TestAVoterListsARelaysNewPass(t *testing.T) {
	n := newNetwork(t)
	config := strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0"}
	relay := must(strandline.StartRelay(config))
	must(n.root.AddRelay(n.ctx, relay.Address()+"/3"))
	must(n.root.RemoveRelay(n.ctx, n.relay.Address()))
	config.Listen, _, _ = strings.Cut(relay.Address(), "/")
	relay.Close()
	n.is(os.Remove(filepath.Join(config.Dir, "relay.pass")), nil)
	relay = must(strandline.StartRelay(config))
	defer relay.Close()

	n.root.restartWith(relay.Address())
	n.eventually("the list has the new pass", func() bool { return slices.Equal(must(n.root.Relays()), []string{relay.Address() + "/3"}) })
	n.awaitCommit(n.join("ben", "write"))
}
