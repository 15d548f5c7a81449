package strandline_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestAnInvitationAdmitsOneOfSeveralRacers(t *testing.T) {
	n := newNetwork(t)
	link := must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link
	errs := make([]error, 4)
	var racers sync.WaitGroup
	for i := range errs {
		p := n.open(strandline.Config{})
		racers.Go(func() { _, errs[i] = p.node.Join(n.ctx, "\uFEFF"+link+"\r\n", strandline.JoinOptions{}) })
	}
	racers.Wait()
	if left := slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, strandline.ErrInviteUsed) }); len(left) != 1 || left[0] != nil {
		t.Errorf("besides invite_used, the racers got %v", left)
	}
	n.is(errOf(n.open(strandline.Config{}).node.Join(n.ctx, link, strandline.JoinOptions{})), strandline.ErrInviteUsed)
	n.shows(n.root, "SELECT count(*) FROM strand_devices", "[[2]]")
}

func TestInvitationsThatDoNotWork(t *testing.T) {
	n := newNetwork(t)
	revoked := must(n.root.Invite(n.ctx, strandline.InviteOptions{}))
	expired := must(n.root.Invite(n.ctx, strandline.InviteOptions{Expires: time.Millisecond}))
	must(n.root.Revoke(n.ctx, revoked.ID))
	time.Sleep(time.Until(expired.Expires))
	p := n.open(strandline.Config{})
	for link, want := range map[string]error{
		revoked.Link: strandline.ErrInviteInvalid, expired.Link: strandline.ErrInviteExpired, expired.Link[:80]: strandline.ErrInviteInvalid,
	} {
		n.is(errOf(p.node.Join(n.ctx, link, strandline.JoinOptions{})), want)
	}
	if open, strands := must(n.root.Invitations(n.ctx)), p.node.Strands(); len(open)+len(strands) != 0 {
		t.Errorf("left behind: invitations %v, strands %v", open, strands)
	}
}

func TestGrantRemoveAndReturn(t *testing.T) {
	n := newNetwork(t)
	ada := n.join("ada", "read")
	const write = "INSERT INTO notes(body) VALUES (strand_member())"
	n.is(errOf(ada.Exec(n.ctx, write)), strandline.ErrForbidden)
	must(n.root.Grant(n.ctx, "ada", "insert:notes,devices"))

	phone := n.open(strandline.Config{})
	phone.Strand = must(phone.node.Join(n.ctx, must(ada.Invite(n.ctx, strandline.InviteOptions{Device: true})).Link, strandline.JoinOptions{}))
	must(phone.Exec(n.ctx, write))
	n.shows(ada, "SELECT body FROM notes", "[["+ada.Member()+"]]")

	must(n.root.Remove(n.ctx, "ada"))
	n.is(errOf(ada.Exec(n.ctx, write)), strandline.ErrRemoved)
	n.is(errOf(phone.Query(n.ctx, strandline.SQL("SELECT 1"))), strandline.ErrRemoved)
	if members := must(n.root.Members(n.ctx)); len(members) != 2 || !members[0].Removed || len(members[0].Devices) != 2 {
		t.Errorf("members are %+v", members)
	}
	n.is(n.root.node.Forget("market"), strandline.ErrInvalid)
	n.is(phone.node.Forget("market"), nil)

	ada.Strand = must(ada.node.Join(n.ctx, must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "ada"}))
	must(ada.Exec(n.ctx, write))
	n.shows(ada, "SELECT count(DISTINCT body) FROM notes", "[[2]]")
}

func TestTheFounderLeaves(t *testing.T) {
	n := newNetwork(t)
	n.is(errOf(n.root.Leave(n.ctx)), strandline.ErrForbidden)
	ada := n.join("ada", "admin,storage")
	must(n.root.Leave(n.ctx))
	n.root.node.Close()
	must(ada.Exec(n.ctx, "DELETE FROM accounts"))
	n.awaitVoters(ada, 1)
}

func TestAFullHostForgetsAStrandThatDismissedIt(t *testing.T) {
	n := newNetwork(t)
	host := n.open(strandline.Config{Host: true, HostQuota: strandline.HostQuota{Strands: 1}, Relays: []string{n.relay.Address()}}).node
	n.is(n.root.AddHost(n.ctx, host.HostAddress()), nil)
	n.awaitVoters(n.root, 2)
	second := must(n.root.node.Create(n.ctx, "second", strandline.CreateOptions{}))
	n.is(second.AddHost(n.ctx, host.HostAddress()), strandline.ErrOverloaded)

	must(n.root.RemoveHost(n.ctx, host.HostAddress()))
	n.eventually("the host has room", func() bool { return second.AddHost(n.ctx, host.HostAddress()) == nil })
	if held := host.Strands(); len(held) != 1 || held[0].ID() != second.ID() {
		t.Errorf("the host holds %d strands", len(held))
	}
}

func TestHostsKeepAStrandWhileItsFounderIsAway(t *testing.T) {
	n := newNetwork(t)
	var hosts []string
	for range 2 {
		host := n.open(strandline.Config{Host: true, Relays: []string{n.relay.Address()}})
		hosts = append(hosts, host.node.HostAddress())
		n.is(n.root.AddHost(n.ctx, host.node.HostAddress()), nil)
	}
	n.awaitVoters(n.root, 3)
	link := must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link
	n.root.node.Close()
	must(must(n.open(strandline.Config{}).node.Join(n.ctx, link, strandline.JoinOptions{})).Exec(n.ctx, "DELETE FROM accounts"))

	n.root.restart()
	must(n.root.RemoveHost(n.ctx, hosts[0]))
	if left := must(n.root.Hosts()); len(left) != 1 {
		t.Errorf("hosts are %v", left)
	}
}

func TestMovingToAnotherRelay(t *testing.T) {
	n := newNetwork(t)
	ada, next := n.join("ada", ""), n.startRelay()
	must(n.root.AddRelay(n.ctx, next.Address()))
	must(n.root.RemoveRelay(n.ctx, n.relay.Address()))
	n.eventually("ada knows", func() bool { return slices.Equal(must(ada.Relays()), []string{next.Address()}) })
	n.relay.Close()
	n.is(ada.node.SyncOnce(n.ctx), nil)
	must(ada.Exec(n.ctx, "DELETE FROM accounts"))
}

func TestRecover(t *testing.T) {
	n := newNetwork(t)
	ada := n.join("ada", "admin")
	last := must(ada.Exec(n.ctx, "INSERT INTO notes(body) VALUES ('kept')"))
	n.shows(ada, "SELECT body FROM notes", "[[kept]]")
	n.root.node.Close()
	if r := must(ada.Recover(n.ctx)); r.Adopted != last.Position || r.Position <= r.Adopted || r.Warning == "" {
		t.Errorf("after position %d, the recovery is %+v", last.Position, r)
	}
	must(ada.Exec(n.ctx, "INSERT INTO notes(body) VALUES ('new')"))
	n.shows(ada, "SELECT body FROM notes", "[[kept] [new]]")
}
