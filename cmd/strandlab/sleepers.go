package main

import (
	"context"
	"errors"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/mobile"
)

// sleeper is a phone inside this process, and the interface through which its application pays.
type sleeper struct {
	sleeping
	// db runs its transactions on the replica, as by default, and remote on a storage device.
	db, remote load.DB
	close      func()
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
	s.db, s.remote = load.Embedded{Strand: strand}, load.Remote{Embedded: load.Embedded{Strand: strand}}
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
		s.db, s.remote = load.HTTP{DB: c.DB(strand.Name(), client.Fresh)}, load.HTTP{DB: c.DB(strand.Name(), client.Remote)}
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
	s.db, s.remote = load.Mobile{Strand: strand}, load.Mobile{Strand: strand, Remote: true}
	const minute = 60_000
	return strand.WaitReady(minute, nil)
}
