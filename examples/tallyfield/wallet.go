package main

import (
	"context"
	_ "embed"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/strandline/strandline"
)

//go:embed schema.sql
var schema []byte

// memberCan is all that a member needs. The schema's triggers do the rest.
const memberCan = "read,insert:pay,insert:say"

// wallet is one phone: a node, and the strand of the circle that it belongs to.
type wallet struct {
	label   string // in the page's address
	config  strandline.Config
	node    *strandline.Node
	offline atomic.Bool
}

func openWallet(label string, c strandline.Config) (*wallet, error) {
	node, err := strandline.Open(c)
	if err != nil {
		return nil, err
	}
	return &wallet{label: label, config: c, node: node}, nil
}

// circle returns the wallet's strand, or nil before it has founded or joined one.
func (w *wallet) circle() *strandline.Strand {
	for _, s := range w.node.Strands() {
		if s.Member() != "" {
			return s
		}
	}
	return nil
}

// giveUpJoining forgets a join that a crash left unfinished. The node would go on with it, and the wallet might end up in two circles.
func (w *wallet) giveUpJoining() error {
	for _, s := range w.node.Strands() {
		if s.Member() != "" {
			return errors.New("this wallet has just joined a circle")
		} else if err := w.node.Forget(s.ID()); err != nil {
			return err
		}
	}
	return nil
}

func (w *wallet) found(ctx context.Context, name string, hosts []string) error {
	if len(w.config.Relays) == 0 && len(hosts) == 0 { // a host brings its own
		return errors.New("others need a relay to find your circle: give a host's address, or start the wallet with -relay and a relay's")
	}
	if err := w.giveUpJoining(); err != nil {
		return err
	}
	path := filepath.Join(w.config.Dir, "schema.sql")
	if err := os.WriteFile(path, schema, 0o600); err != nil {
		return err
	}
	_, err := w.node.Create(ctx, "tallyfield", strandline.CreateOptions{As: name, From: path, DefaultCan: memberCan, Hosts: hosts})
	return errors.Join(err, os.Remove(path))
}

func (w *wallet) join(ctx context.Context, link, name string) error {
	if err := w.giveUpJoining(); err != nil {
		return err
	}
	_, err := w.node.Join(ctx, link, strandline.JoinOptions{As: name})
	return err
}

// pay goes through the outbox whether or not there is a network, so there is one way to pay and one way to learn the
// outcome. The page makes the id, and it is also the key: a form sent twice pays once.
// The statement names its columns, since it may wait in the outbox until after the view has gained another.
func (w *wallet) pay(ctx context.Context, id, payee string, amount int64, memo string) (write string, err error) {
	return w.queue(ctx, id, strandline.SQL("INSERT INTO pay(id, payee, amount, memo) VALUES (?, ?, ?, ?)", id, payee, amount, memo))
}

func (w *wallet) say(ctx context.Context, id, body string) (write string, err error) {
	return w.queue(ctx, id, strandline.SQL("INSERT INTO say(id, body) VALUES (?, ?)", id, body))
}

func (w *wallet) queue(ctx context.Context, key string, s strandline.Statement) (write string, err error) {
	return w.circle().Queue(ctx, []strandline.Statement{s}, strandline.Key(key))
}

// setCredit is refused unless this wallet is an admin's.
func (w *wallet) setCredit(ctx context.Context, member string, credit int64) error {
	_, err := w.circle().Exec(ctx,
		"INSERT INTO accounts(member, credit) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET credit = ?2", member, credit)
	return err
}

// setOffline stands in for losing the signal.
func (w *wallet) setOffline(offline bool) {
	w.offline.Store(offline)
	if offline {
		w.node.Suspend()
	} else {
		w.node.Resume()
	}
}
