package privacy_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const (
	messages = `CREATE TABLE dms(sender TEXT, recipient TEXT, body TEXT);
		CREATE VIEW dm AS SELECT * FROM dms WHERE strand_member() IN (sender, recipient);
		CREATE TRIGGER send INSTEAD OF INSERT ON dm BEGIN INSERT INTO dms VALUES (strand_member(), NEW.recipient, NEW.body); END`
	confined = "select:dm,insert:dm,devices,invite"
	inbox    = "SELECT body FROM dm"
)

func newCircle(t *testing.T) *testkit.Network {
	n := testkit.NewNetwork(t)
	must(n.Root.Batch(n.Ctx, must(strandline.Script(messages))))
	return n
}

func send(n *testkit.Network, from, to *testkit.Peer, body string) {
	must(from.Exec(n.Ctx, "INSERT INTO dm(recipient, body) VALUES (?, ?)", to.Member(), body))
}

// holds reports whether any of a peer's files has a text.
func holds(p *testkit.Peer, text string) (found bool) {
	must(0, filepath.WalkDir(p.Config.Dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a folder, or a file that has just gone
		found = found || bytes.Contains(content, []byte(text))
		return nil
	}))
	return found
}

func needsRead(n *testkit.Network, what string, err error) {
	n.Helper()
	if !errors.Is(err, strandline.ErrForbidden) || !strings.Contains(err.Error(), "read") {
		n.Errorf("%s gave %v", what, err)
	}
}

func TestAConfinedMemberGetsItsViewsAndNothingElse(t *testing.T) {
	n := newCircle(t)
	must(n.Root.KeepHistory(n.Ctx, time.Hour))
	must(n.Root.SetRole(n.Ctx, "member", confined))
	ben, eve := n.Join("Benedict Arnoldson", ""), n.Join("eve", "")
	send(n, ben, n.Root, "a planted secret")
	send(n, ben, eve, "hello")
	n.Shows(eve, inbox, "[[hello]]")
	must(eve.Update(n.Ctx, func(tx *strandline.Tx) error {
		return errOf(tx.Exec("INSERT INTO dm(recipient, body) SELECT sender, upper(body) FROM dm"))
	}))
	must(eve.Await(n.Ctx, must(eve.Queue(n.Ctx, testkit.Statements("INSERT INTO dm(body) VALUES ('later')")))))
	eve.Restart()
	n.Shows(eve, inbox, "[[hello] [HELLO] [later]]")
	if s := must(eve.Status(n.Ctx)); !s.Confined || !s.NoCopy || s.State != strandline.Ready || must(n.Root.Status(n.Ctx)).Confined {
		t.Errorf("the status is %+v", s)
	}

	file := filepath.Join(t.TempDir(), "file")
	needsRead(n, "a table", errOf(eve.Query(n.Ctx, strandline.SQL("SELECT * FROM dms"))))
	needsRead(n, "members", errOf(eve.Members(n.Ctx)))
	needsRead(n, "invitations", errOf(eve.Invitations(n.Ctx)))
	needsRead(n, "a copy", eve.FetchCopy())
	needsRead(n, "an export", errOf(eve.Export(n.Ctx, file)))
	needsRead(n, "a stale read", errOf(eve.Query(n.Ctx, strandline.SQL(inbox), strandline.Stale())))
	for _, err := range eve.Changes(n.Ctx, 0) {
		needsRead(n, "the history", err)
		break
	}
	for _, o := range []strandline.InviteOptions{{Can: "read"}, {Can: "insert:dm"}, {Can: "devices"}, {Can: "select:dms"}, {Device: true, Can: "storage"}, {For: "Bene"}} {
		n.Is(errOf(eve.Invite(n.Ctx, o)), strandline.ErrForbidden)
	}
	n.Is(errOf(n.Root.Grant(n.Ctx, "eve", confined+",storage")), strandline.ErrInvalid)
	n.Is(errOf(n.Root.Invite(n.Ctx, strandline.InviteOptions{For: "eve", Can: "storage"})), strandline.ErrInvalid)

	for _, o := range []strandline.InviteOptions{{Device: true}, {Name: "friend"}} {
		other := n.Open(strandline.Config{})
		other.Strand = must(other.Node.Join(n.Ctx, must(eve.Invite(n.Ctx, o)).Link, strandline.JoinOptions{DeviceName: "tablet"}))
		needsRead(n, "a table", errOf(other.Query(n.Ctx, strandline.SQL("SELECT * FROM dms"))))
		if o.Device {
			must(eve.Remove(n.Ctx, "eve/tablet"))
		} else {
			must(other.Leave(n.Ctx))
		}
	}
	if others, nobodys := errOf(eve.Remove(n.Ctx, ben.Member()[:4])), errOf(eve.Remove(n.Ctx, "zzzz")); !errors.Is(others, strandline.ErrForbidden) || !errors.Is(nobodys, strandline.ErrForbidden) {
		t.Errorf("it can tell a member's id from another: %v, %v", others, nobodys)
	}
	must(n.Root.Export(n.Ctx, filepath.Join(n.Root.Config.Dir, "plain.db"))) // its log is compressed, so the search could miss them there
	for _, hidden := range []string{"a planted secret", "Benedict", ben.Node.Device()} {
		if hers, founders := holds(eve, hidden), holds(n.Root, hidden); hers || !founders {
			t.Errorf("%q is in the confined member's files: %t; in the founder's: %t", hidden, hers, founders)
		}
	}
}

// watch returns a live query's results and its error, as text.
func watch(ctx context.Context, p *testkit.Peer, query string) <-chan string {
	shown := make(chan string, 100)
	go func() {
		defer close(shown)
		for r, err := range p.Watch(ctx, strandline.SQL(query)) {
			if err != nil {
				shown <- err.Error()
			} else {
				shown <- fmt.Sprint(r.Rows)
			}
		}
	}()
	return shown
}

func TestLosingReadTakesEffectAtOnce(t *testing.T) {
	for _, copying := range []string{"with a copy", "without"} {
		t.Run(copying, func(t *testing.T) {
			n := newCircle(t)
			join := n.Join
			if copying == "without" {
				join = n.JoinWithoutCopy
			}
			eve := join("eve", "insert:dm")
			send(n, n.Root, n.Root, "an old secret")
			n.Shows(eve, "SELECT body FROM dms", "[[an old secret]]")
			all, own := watch(n.Ctx, eve, "SELECT body FROM dms"), watch(n.Ctx, eve, inbox)
			<-all
			<-own
			open := must(eve.Begin(n.Ctx))
			defer open.Discard()
			must(open.Query("SELECT count(*) FROM dms"))

			must(n.Root.Grant(n.Ctx, "eve", confined))
			send(n, n.Root, n.Root, "a new secret")
			send(n, n.Root, eve, "hello")
			if last := <-all; !strings.Contains(last, "select:dms") {
				t.Errorf("a live query of the table gave %q", last)
			}
			if next := <-own; next != "[[hello]]" {
				t.Errorf("a live query of the view gave %q", next)
			}
			if _, err := open.Query("SELECT body FROM dms"); err == nil {
				t.Error("an open transaction went on reading")
			}
			n.Shows(eve, inbox, "[[hello]]")
			if s := must(eve.Status(n.Ctx)); !s.Confined || holds(eve, "a new secret") {
				t.Errorf("it may have a copy: %+v", s)
			}

			must(n.Root.Grant(n.Ctx, "eve", "read"))
			n.Shows(eve, "SELECT count(*) FROM dms", "[[3]]")
			must(eve.Status(n.Ctx))
			n.Is(eve.FetchCopy(), nil)
			n.Is(eve.WaitReady(n.Ctx, nil), nil)
		})
	}
}

func TestADeviceThatSleptThroughLosingReadDropsItsCopy(t *testing.T) {
	for _, first := range []string{"read", "write", "nothing"} {
		t.Run(first, func(t *testing.T) {
			n := newCircle(t)
			eve := n.Join("eve", "insert:dm")
			eve.Node.Close()
			must(n.Root.Grant(n.Ctx, "eve", confined))
			send(n, n.Root, eve, "hello")
			eve.Restart()
			switch first {
			case "read":
				n.Shows(eve, inbox, "[[hello]]")
			case "write":
				send(n, eve, n.Root, "hi")
			}
			n.Eventually("the copy has gone", func() bool {
				return errors.Is(errOf(eve.Query(n.Ctx, strandline.SQL(inbox), strandline.Stale())), strandline.ErrForbidden)
			})
		})
	}
}

func TestAStorageDevicesMemberCannotBeConfined(t *testing.T) {
	n := newCircle(t)
	keeper := n.Open(strandline.Config{})
	must(keeper.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Role: "member", Can: "storage", Name: "keeper"})).Link, strandline.JoinOptions{}))
	n.AwaitVoters(n.Root, 2)
	n.Is(errOf(n.Root.Grant(n.Ctx, "keeper", confined)), strandline.ErrInvalid)
	n.Is(errOf(n.Root.SetRole(n.Ctx, "member", confined)), strandline.ErrInvalid)
	n.Is(errOf(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: confined + ",storage"})), strandline.ErrInvalid)
}
