package churn

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/lab/testbed"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/mesh"
	"github.com/strandline/strandline/internal/sql/migration"
)

// atOnce is how many strands are made at a time.
const atOnce = 4 * rig.StrandsAtOnce

// network is a pool's hosts and relays as processes, and the devices embedded in this one.
type network struct {
	*testbed.Bed
	*Scenario
	env rig.Env
	// streams counts the streams of random numbers that have been used.
	streams atomic.Int64
	// spareLink admits one more host.
	spareLink  string
	migrations []strandline.Migration
	books      load.Books
	// hosts are those that are meant to hold strands, and holders says which did at the last census, by strand.
	hosts   []*devnet.Process
	holders [][]*devnet.Process
}

func nameOf(strand int) string { return fmt.Sprintf("circle-%05d", strand) }

func (n *network) payer(strand int) *strandline.Strand {
	return n.books[strand].Payers[0].(till).Strand
}

// till is a payer that logs each try which gets no answer. There should be none, and only its words say who refused it.
type till struct{ load.Embedded }

func (t till) BatchOnce(ctx context.Context, key string, statements []load.Statement) error {
	began := time.Now()
	err := t.Embedded.BatchOnce(ctx, key, statements)
	if err != nil && !errors.Is(err, strandline.ErrRejected) {
		log.Printf("%s (%s), after %v: %v", t.Name(), t.ID(), time.Since(began).Round(time.Millisecond), err)
	}
	return err
}

func (s *Scenario) start(ctx context.Context, env rig.Env) (*network, error) {
	o, placed := testbed.Options{Seed: env.Seed, Profile: s.Profile}, 0
	o.Options = devnet.Options{Dir: env.Dir, Program: env.Program, Relays: 2, Storage: 1, Relayed: true, Hosts: s.Hosts, ReplaceAfter: s.ReplaceAfter}
	o.Place = func(_ string, role devnet.Role) (at devnet.Placement, _ error) {
		if role == devnet.Host {
			at.Site, at.Env = fmt.Sprint("site-", placed%s.Sites+1), []string{"GOMAXPROCS=2"}
			placed++
		}
		return at, nil
	}
	bed, err := testbed.Start(ctx, o)
	if err != nil {
		return nil, err
	}
	n := &network{Bed: bed, Scenario: s, env: env, hosts: bed.Processes(devnet.Host), books: make(load.Books, s.Strands)}
	if err := n.populate(ctx); err != nil {
		return nil, errors.Join(err, bed.Close())
	}
	return n, nil
}

func (n *network) populate(ctx context.Context) error {
	if _, err := n.EmbedWith(ctx, n.Devices, strandline.JoinOptions{NoCopy: true}); err != nil {
		return err
	}
	spare, err := n.Admin().Client().InviteToPool(ctx, devnet.PoolName)
	if err = errors.Join(err, n.Admin().Stop()); err != nil {
		return err
	}
	signed, key, err := migration.Sign([]strandline.Migration{{Name: "0001_memo.sql", SQL: "ALTER TABLE ledger ADD COLUMN memo TEXT;"}}, migration.NewSecret())
	if err != nil {
		return err
	}
	n.spareLink, n.migrations = spare.Link, signed
	return rig.EachAtOnce(ctx, n.Strands, atOnce, func(ctx context.Context, i int) error {
		if i%1000 == 0 {
			log.Printf("making strands: %d of %d", i, n.Strands)
		}
		return n.found(ctx, i, key)
	})
}

// found makes a strand on a new device, which is its only admin and is never seen again.
func (n *network) found(ctx context.Context, i int, key migration.Key) error {
	inner, err := node.Open(node.Config{Dir: "admin", FS: vfs.NewMem(), RelayedOnly: true, Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
		return mesh.New(key, h, mesh.Options{RelayedOnly: true})
	}})
	if err != nil {
		return err
	}
	defer inner.Close()
	s, err := node.Wrap(inner).(*strandline.Node).Create(ctx, nameOf(i), strandline.CreateOptions{Pool: n.Pool(), MigrationKey: key.String()})
	if err != nil {
		return err
	}
	members := 3 + n.env.Random(-i).IntN(58)
	n.books[i] = load.NewBook(load.Economy{Accounts: members, Members: members})
	if _, err := s.Batch(ctx, n.books[i].Economy.Schema()); err != nil {
		return fmt.Errorf("make the tables: %w", err)
	}
	invitation, err := s.Invite(ctx, strandline.InviteOptions{})
	if err != nil {
		return fmt.Errorf("invite a payer: %w", err)
	}
	payer, err := n.EmbeddedNodes()[i%n.Devices].Join(ctx, invitation.Link, strandline.JoinOptions{As: "payer", NoCopy: true})
	n.books[i].Payers = []load.DB{till{load.Embedded{Strand: payer}}}
	return err
}
