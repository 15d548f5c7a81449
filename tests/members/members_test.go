package members_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAnInvitationAdmitsOneOfSeveralRacers(t *testing.T) {
	n := testkit.NewNetwork(t)
	link := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link
	errs := make([]error, 4)
	var racers sync.WaitGroup
	for i := range errs {
		p := n.Open(strandline.Config{})
		racers.Go(func() { _, errs[i] = p.Node.Join(n.Ctx, "\uFEFF"+link+"\r\n", strandline.JoinOptions{}) })
	}
	racers.Wait()
	if left := slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, strandline.ErrInviteUsed) }); len(left) != 1 || left[0] != nil {
		t.Errorf("besides invite_used, the racers got %v", left)
	}
	n.Is(errOf(n.Open(strandline.Config{}).Node.Join(n.Ctx, link, strandline.JoinOptions{})), strandline.ErrInviteUsed)
	n.Shows(n.Root, "SELECT count(*) FROM strand_devices", "[[2]]")
}

func TestInvitationsThatDoNotWork(t *testing.T) {
	n := testkit.NewNetwork(t)
	revoked := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{}))
	expired := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Expires: time.Millisecond}))
	must(n.Root.Revoke(n.Ctx, revoked.ID))
	time.Sleep(time.Until(expired.Expires))
	p := n.Open(strandline.Config{})
	for link, want := range map[string]error{
		revoked.Link: strandline.ErrInviteInvalid, expired.Link: strandline.ErrInviteExpired, expired.Link[:80]: strandline.ErrInviteInvalid,
	} {
		n.Is(errOf(p.Node.Join(n.Ctx, link, strandline.JoinOptions{})), want)
	}
	if open, strands := must(n.Root.Invitations(n.Ctx)), p.Node.Strands(); len(open)+len(strands) != 0 {
		t.Errorf("left behind: invitations %v, strands %v", open, strands)
	}
}

func TestGrantRemoveAndReturn(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "read")
	const write = "INSERT INTO notes(body) VALUES (strand_member())"
	n.Is(errOf(ada.Exec(n.Ctx, write)), strandline.ErrForbidden)
	must(n.Root.Grant(n.Ctx, "ada", "insert:notes,devices"))

	phone := n.Open(strandline.Config{})
	phone.Strand = must(phone.Node.Join(n.Ctx, must(ada.Invite(n.Ctx, strandline.InviteOptions{Device: true})).Link, strandline.JoinOptions{}))
	must(phone.Exec(n.Ctx, write))
	n.Shows(ada, "SELECT body FROM notes", "[["+ada.Member()+"]]")

	must(n.Root.Remove(n.Ctx, "ada"))
	n.Is(errOf(ada.Exec(n.Ctx, write)), strandline.ErrRemoved)
	n.Is(errOf(phone.Query(n.Ctx, strandline.SQL("SELECT 1"))), strandline.ErrRemoved)
	if members := must(n.Root.Members(n.Ctx)); len(members) != 2 || !members[0].Removed || len(members[0].Devices) != 2 {
		t.Errorf("members are %+v", members)
	}
	n.Is(n.Root.Node.Forget("market"), strandline.ErrInvalid)
	n.Is(phone.Node.Forget("market"), nil)

	ada.Strand = must(ada.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{As: "ada"}))
	must(ada.Exec(n.Ctx, write))
	n.Shows(ada, "SELECT count(DISTINCT body) FROM notes", "[[2]]")
}

func TestTheFounderLeaves(t *testing.T) {
	n := testkit.NewNetwork(t)
	n.Is(errOf(n.Root.Leave(n.Ctx)), strandline.ErrForbidden)
	ada := n.Join("ada", "admin,storage")
	must(n.Root.Leave(n.Ctx))
	n.Root.Node.Close()
	must(ada.Exec(n.Ctx, "DELETE FROM accounts"))
	n.AwaitVoters(ada, 1)
}

func TestAFullHostForgetsAStrandThatDismissedIt(t *testing.T) {
	n := testkit.NewNetwork(t)
	host := n.Open(strandline.Config{Host: true, HostQuota: strandline.HostQuota{Strands: 1}, Relays: []string{n.Relay.Address()}}).Node
	n.Is(n.Root.AddHost(n.Ctx, host.HostAddress()), nil)
	n.AwaitVoters(n.Root, 2)
	second := must(n.Root.Node.Create(n.Ctx, "second", strandline.CreateOptions{}))
	n.Is(second.AddHost(n.Ctx, host.HostAddress()), strandline.ErrOverloaded)

	must(n.Root.RemoveHost(n.Ctx, host.HostAddress()))
	n.Eventually("the host has room", func() bool { return second.AddHost(n.Ctx, host.HostAddress()) == nil })
	if held := host.Strands(); len(held) != 1 || held[0].ID() != second.ID() {
		t.Errorf("the host holds %d strands", len(held))
	}
}

func TestHostsKeepAStrandWhileItsFounderIsAway(t *testing.T) {
	n := testkit.NewNetwork(t)
	var hosts []string
	for range 2 {
		host := n.Open(strandline.Config{Host: true, Relays: []string{n.Relay.Address()}})
		hosts = append(hosts, host.Node.HostAddress())
		n.Is(n.Root.AddHost(n.Ctx, host.Node.HostAddress()), nil)
	}
	n.AwaitVoters(n.Root, 3)
	link := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link
	n.Root.Node.Close()
	must(must(n.Open(strandline.Config{}).Node.Join(n.Ctx, link, strandline.JoinOptions{})).Exec(n.Ctx, "DELETE FROM accounts"))

	n.Root.Restart()
	must(n.Root.RemoveHost(n.Ctx, hosts[0]))
	if left := must(n.Root.Hosts()); len(left) != 1 {
		t.Errorf("hosts are %v", left)
	}
}

func TestMovingToAnotherRelay(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, next := n.Join("ada", ""), n.StartRelay()
	must(n.Root.AddRelay(n.Ctx, next.Address()))
	must(n.Root.RemoveRelay(n.Ctx, n.Relay.Address()))
	n.Eventually("ada knows", func() bool { return slices.Equal(must(ada.Relays()), []string{next.Address()}) })
	n.Relay.Close()
	n.Is(ada.Node.SyncOnce(n.Ctx), nil)
	must(ada.Exec(n.Ctx, "DELETE FROM accounts"))
}

func TestRecover(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Join("ada", "admin")
	last := must(ada.Exec(n.Ctx, "INSERT INTO notes(body) VALUES ('kept')"))
	n.Shows(ada, "SELECT body FROM notes", "[[kept]]")
	n.Root.Node.Close()
	if r := must(ada.Recover(n.Ctx)); r.Adopted != last.Position || r.Position <= r.Adopted || r.Warning == "" {
		t.Errorf("after position %d, the recovery is %+v", last.Position, r)
	}
	must(ada.Exec(n.Ctx, "INSERT INTO notes(body) VALUES ('new')"))
	n.Shows(ada, "SELECT body FROM notes", "[[kept] [new]]")
}
