package testbed

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/mobile"
)

const joinsAtOnce = 20

// DBs reaches the strand over HTTP on each of the nodes, under /optimistic/.
func (b *Bed) DBs(nodes ...*devnet.Process) []load.DB {
	dbs := make([]load.DB, len(nodes))
	for i, p := range nodes {
		dbs[i] = load.HTTP{DB: p.Client().DB(b.Strand(), client.Optimistic)}
	}
	return dbs
}

// Applications is DBs at any level, from inside each node's own host, as on a real device. The forwarder that DBs
// goes through adds a hop to each request, which matters where requests wait for each other.
func (b *Bed) Applications(level client.Level, nodes ...*devnet.Process) []load.DB {
	dbs := make([]load.DB, len(nodes))
	for i, p := range nodes {
		c := p.Client()
		if b.Lab != nil {
			c = c.Through(b.Host(p).DialContext)
		}
		dbs[i] = load.HTTP{DB: c.DB(b.Strand(), level)}
	}
	return dbs
}

// Embed starts devices inside this process, each a new member of the strand, and reaches them through the Go API.
// They share one NAT, so unless the bed is bare the process must have been through netlab.Isolate. Call it once.
func (b *Bed) Embed(ctx context.Context, count int) ([]load.DB, error) {
	return b.EmbedWith(ctx, count, strandline.JoinOptions{})
}

// EmbedWith is Embed for devices that join in another way.
func (b *Bed) EmbedWith(ctx context.Context, count int, o strandline.JoinOptions) ([]load.DB, error) {
	return b.embed(ctx, count, func(dir string) (io.Closer, joiner, error) {
		node, err := strandline.Open(strandline.Config{Dir: dir, RelayedOnly: b.options.Relayed})
		return node, func(link string) (load.DB, error) {
			strand, err := node.Join(ctx, link, o)
			return load.Embedded{Strand: strand}, err
		}, err
	})
}

// EmbedPhones is Embed through the bindings for phones.
func (b *Bed) EmbedPhones(ctx context.Context, count int) ([]load.DB, error) {
	return b.embed(ctx, count, func(dir string) (io.Closer, joiner, error) {
		node, err := mobile.Open(&mobile.Config{Dir: dir, RelayedOnly: b.options.Relayed, TimeoutMillis: load.Patience.Milliseconds()})
		return node, func(link string) (load.DB, error) {
			strand, err := node.Join(link, "")
			if err == nil {
				err = strand.WaitReady(time.Minute.Milliseconds(), nil)
			}
			return load.Mobile{Strand: strand}, err
		}, err
	})
}

// joiner has one embedded device redeem a link.
type joiner func(link string) (load.DB, error)

func (b *Bed) embed(ctx context.Context, count int, open func(dir string) (io.Closer, joiner, error)) ([]load.DB, error) {
	if b.Lab != nil {
		if _, err := b.Lab.AddSelf("embedded", netlab.Cone, b.options.Profile.Device); err != nil {
			return nil, err
		}
	}
	admin := b.StrandOn(b.Admin())
	dbs := make([]load.DB, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(joinsAtOnce)
	for i := range dbs {
		name := fmt.Sprintf("embedded-%d", i+1)
		node, join, err := open(filepath.Join(b.options.Dir, name))
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		b.embedded = append(b.embedded, node)
		group.Go(func() error {
			invitation, err := admin.Invite(ctx, strandline.InviteOptions{Name: name})
			if err != nil {
				return fmt.Errorf("invite %s: %w", name, err)
			}
			if dbs[i], err = join(invitation.Link); err != nil {
				return fmt.Errorf("join as %s: %w", name, err)
			}
			return nil
		})
	}
	return dbs, group.Wait()
}

// EmbeddedNodes returns the devices that Embed or EmbedWith started.
func (b *Bed) EmbeddedNodes() (nodes []*strandline.Node) {
	for _, device := range b.embedded {
		nodes = append(nodes, device.(*strandline.Node))
	}
	return nodes
}
