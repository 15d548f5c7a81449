package strandline_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

// network is a relay and some nodes on loopback, which share the strand "market".
type network struct {
	*testing.T
	ctx   context.Context
	relay *strandline.Relay
	root  *peer
}

// peer is one node and its replica of the strand.
type peer struct {
	*strandline.Strand
	node   *strandline.Node
	config strandline.Config
}

const ledger = `
CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK (balance >= 0)) STRICT;
CREATE TABLE notes(id INTEGER PRIMARY KEY, body TEXT, at DATETIME);
INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100);`

func newNetwork(t *testing.T) *network {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	n := &network{T: t, ctx: ctx}
	n.relay = n.startRelay()
	n.root = n.open(strandline.Config{Relays: []string{n.relay.Address()}})
	n.root.Strand = must(n.root.node.Create(ctx, "market", strandline.CreateOptions{As: "root"}))
	must(n.root.Batch(ctx, must(strandline.Script(ledger))))
	return n
}

// must panics, which fails the test and shows the line.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func errOf[T any](_ T, err error) error { return err }

func (n *network) is(err, want error) {
	n.Helper()
	if !errors.Is(err, want) {
		n.Fatalf("got error %v, want %v", err, want)
	}
}

func (n *network) startRelay() *strandline.Relay {
	r := must(strandline.StartRelay(strandline.RelayConfig{Dir: n.TempDir(), Listen: "127.0.0.1:0"}))
	n.Cleanup(func() { r.Close() })
	return r
}

func (n *network) open(c strandline.Config) *peer {
	c.Dir, c.Listen, c.RelayedOnly = n.TempDir(), "127.0.0.1:0", true
	p := &peer{node: must(strandline.Open(c)), config: c}
	n.Cleanup(func() { p.node.Close() })
	return p
}

func (p *peer) restart() {
	p.node.Close()
	p.node = must(strandline.Open(p.config))
	p.Strand = must(p.node.Strand("market"))
}

func (n *network) join(name, can string) *peer {
	p := n.open(strandline.Config{})
	invitation := must(n.root.Invite(n.ctx, strandline.InviteOptions{Can: can}))
	p.Strand = must(p.node.Join(n.ctx, invitation.Link, strandline.JoinOptions{As: name}))
	return p
}

// shows checks a query's rows, as fmt prints them.
func (n *network) shows(p *peer, query, want string, opts ...strandline.Option) *strandline.Result {
	n.Helper()
	r, err := p.Query(n.ctx, strandline.SQL(query), opts...)
	if n.is(err, nil); fmt.Sprint(r.Rows) != want {
		n.Fatalf("%s gives %v, want %s", query, r.Rows, want)
	}
	return r
}

func (n *network) eventually(what string, done func() bool) {
	n.Helper()
	for !done() {
		if n.ctx.Err() != nil {
			n.Fatalf("timed out waiting until %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (n *network) awaitVoters(p *peer, count int) {
	n.Helper()
	n.eventually(fmt.Sprint("there are ", count, " voters"), func() bool { return len(must(p.Status(n.ctx)).Storage) == count })
}

func statements(texts ...string) (list []strandline.Statement) {
	for _, text := range texts {
		list = append(list, strandline.SQL(text))
	}
	return list
}
