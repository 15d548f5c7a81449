package main

import (
	"context"
	"errors"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api"
	"github.com/strandline/strandline/internal/api/client"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/mobile"
)

// sleeper is a phone inside this process, and the interface through which its application pays.
type sleeper struct {
	sleeping
	db    load.DB
	close func()
}

type sleeping interface {
	Suspend()
	Resume()
}

var sleeperKinds = []struct {
	name string
	join func(ctx context.Context, s *sleeper, dir, link string) error
}{{"go", joinInGo}, {"mobile", joinOnMobile}, {"http", joinOverHTTP}}

func (s *sleeper) joinNode(ctx context.Context, dir, link string) (*strandline.Node, *strandline.Strand, error) {
	node, err := strandline.Open(strandline.Config{Dir: dir, RelayedOnly: true})
	if err != nil {
		return nil, nil, err
	}
	s.sleeping, s.close = node, func() { logFailure(node.Close()) }
	strand, err := node.Join(ctx, link, strandline.JoinOptions{})
	return node, strand, err
}

func joinInGo(ctx context.Context, s *sleeper, dir, link string) error {
	_, strand, err := s.joinNode(ctx, dir, link)
	s.db = load.Embedded{Strand: strand}
	return err
}

func joinOverHTTP(ctx context.Context, s *sleeper, dir, link string) error {
	node, strand, err := s.joinNode(ctx, dir, link)
	if err != nil {
		return err
	}
	server, err := api.Serve(node, api.Config{Dir: dir})
	if err != nil {
		return err
	}
	c, err := client.Open(dir)
	s.close = func() { logFailure(errors.Join(server.Shutdown(context.Background()), node.Close())) }
	if err == nil {
		s.db = load.HTTP{DB: c.DB(strand.Name(), client.Fresh)}
	}
	return err
}

func joinOnMobile(_ context.Context, s *sleeper, dir, link string) error {
	node, err := mobile.Open(&mobile.Config{Dir: dir, RelayedOnly: true})
	if err != nil {
		return err
	}
	s.sleeping, s.close = node, func() { logFailure(node.Close()) }
	strand, err := node.Join(link, "")
	if err != nil {
		return err
	}
	s.db = mobileDB{strand: strand}
	const minute = 60_000
	return strand.WaitReady(minute, nil)
}

// mobileDB has only Update, and its transactions only what a payment that reads its balance needs.
type mobileDB struct {
	load.DB
	strand *mobile.Strand
}

func (db mobileDB) Update(_ context.Context, fn func(load.Tx) error) error {
	_, err := db.strand.Update(mobileBody(fn))
	return err
}

type mobileBody func(load.Tx) error

func (fn mobileBody) Run(tx *mobile.Tx) error { return fn(mobileTx{tx: tx}) }

type mobileTx struct {
	load.Tx
	tx *mobile.Tx
}

func (t mobileTx) run(s load.Statement) (*mobile.Result, error) {
	statement := mobile.NewStatement(s.SQL)
	for _, arg := range s.Args {
		switch v := arg.(type) {
		case int64:
			statement.BindInteger(v)
		case string:
			statement.BindText(v)
		default:
			return nil, failure.New(failure.Invalid, "a payment has no %T", arg)
		}
	}
	return t.tx.Run(statement)
}

func (t mobileTx) Read(query load.Statement) (int64, error) {
	result, err := t.run(query)
	if err != nil {
		return 0, err
	}
	return result.Integer(0, 0)
}

func (t mobileTx) Finish(statements []load.Statement) error {
	for _, s := range statements {
		if _, err := t.run(s); err != nil {
			return err
		}
	}
	return nil
}
