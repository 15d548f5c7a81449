package testkit

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

// Network is a relay and some nodes on loopback, which share the strand "market".
type Network struct {
	*testing.T
	Ctx   context.Context
	Relay *strandline.Relay
	Root  *Peer
}

// Peer is one node and its replica of the strand.
type Peer struct {
	*strandline.Strand
	Node   *strandline.Node
	Config strandline.Config
}

const ledger = `
CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK (balance >= 0)) STRICT;
CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT, at DATETIME);
INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100);`

// NewNetwork starts a relay and the founder, and makes the test parallel.
func NewNetwork(t *testing.T) *Network {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	n := &Network{T: t, Ctx: ctx}
	n.Relay = n.StartRelay()
	n.Root = n.Open(strandline.Config{Relays: []string{n.Relay.Address()}})
	n.Root.Strand = must(n.Root.Node.Create(ctx, "market", strandline.CreateOptions{As: "root"}))
	must(n.Root.Batch(ctx, must(strandline.Script(ledger))))
	return n
}

func (n *Network) Is(err, want error) {
	n.Helper()
	if !errors.Is(err, want) {
		n.Fatalf("got error %v, want %v", err, want)
	}
}

func (n *Network) StartRelay() *strandline.Relay {
	r := must(strandline.StartRelay(strandline.RelayConfig{Dir: n.TempDir(), Listen: "127.0.0.1:0"}))
	n.Cleanup(func() { r.Close() })
	return r
}

func (n *Network) Open(c strandline.Config) *Peer {
	c.Dir, c.Listen, c.RelayedOnly = n.TempDir(), "127.0.0.1:0", true
	p := &Peer{Node: must(strandline.Open(c)), Config: c}
	n.Cleanup(func() { p.Node.Close() })
	return p
}

func (p *Peer) Restart() {
	p.Node.Close()
	p.Node = must(strandline.Open(p.Config))
	p.Strand = must(p.Node.Strand("market"))
}

// Join adds a member. Beneath a test named TestWithoutACopy, that keeps none.
func (n *Network) Join(name, can string) *Peer {
	p := n.Open(strandline.Config{})
	invitation := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: can}))
	p.Strand = must(p.Node.Join(n.Ctx, invitation.Link, strandline.JoinOptions{As: name, NoCopy: strings.HasPrefix(n.Name(), "TestWithoutACopy/")}))
	return p
}

// Shows checks a query's rows, as fmt prints them.
func (n *Network) Shows(p *Peer, query, want string, opts ...strandline.Option) *strandline.Result {
	n.Helper()
	r, err := p.Query(n.Ctx, strandline.SQL(query), opts...)
	if n.Is(err, nil); fmt.Sprint(r.Rows) != want {
		n.Fatalf("%s gives %v, want %s", query, r.Rows, want)
	}
	return r
}

func (n *Network) Eventually(what string, done func() bool) {
	n.Helper()
	for !done() {
		if n.Ctx.Err() != nil {
			n.Fatalf("timed out waiting until %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (n *Network) AwaitVoters(p *Peer, count int) {
	n.Helper()
	n.Eventually(fmt.Sprint("there are ", count, " voters"), func() bool { return len(must(p.Status(n.Ctx)).Storage) == count })
}

// Statements makes a batch of statements that have no arguments.
func Statements(texts ...string) (list []strandline.Statement) {
	for _, text := range texts {
		list = append(list, strandline.SQL(text))
	}
	return list
}

func (n *Network) JoinWithoutCopy(name, can string) *Peer {
	p := n.Open(strandline.Config{})
	invitation := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: can}))
	p.Strand = must(p.Node.Join(n.Ctx, invitation.Link, strandline.JoinOptions{As: name, NoCopy: true}))
	return p
}

// must panics, which fails the test and shows the line.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func errOf[T any](_ T, err error) error { return err }

// FirstBalance reads an account of the ledger that [NewNetwork] makes.
const FirstBalance = "SELECT balance FROM accounts WHERE id = 1"

func (n *Network) AwaitCommit(p *Peer) {
	n.Helper()
	n.Eventually("a commit", func() bool { return errOf(p.Exec(n.Ctx, "INSERT INTO notes(body) VALUES ('')")) == nil })
}
