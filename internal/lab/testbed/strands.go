package testbed

import (
	"context"
	"fmt"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
)

// votePatience is far longer than a storage node should take to become a voter.
const votePatience = time.Minute

// Found has a storage node create a further strand, and so lead it. It returns once all the storage nodes vote.
func (b *Bed) Found(ctx context.Context, name string, founder *devnet.Process, schema []load.Statement) error {
	if _, err := founder.Client().Create(ctx, name, strandline.CreateOptions{}); err != nil {
		return fmt.Errorf("create %s: %w", name, err)
	}
	if err := DBsOf(name, founder)[0].Batch(ctx, schema); err != nil {
		return fmt.Errorf("make the tables of %s: %w", name, err)
	}
	storage := b.Processes(devnet.Storage)
	for _, p := range storage {
		if p == founder {
			continue
		}
		if err := Admit(ctx, name, founder, p); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, votePatience)
	defer cancel()
	for {
		status, err := founder.Client().Strand(name).Status(ctx)
		if err != nil {
			return fmt.Errorf("wait for the voters of %s: %w", name, err)
		}
		if len(status.Storage) == len(storage) {
			return nil
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Admit makes a node a member of a strand that was founded with Found.
func Admit(ctx context.Context, name string, founder, p *devnet.Process) error {
	can := "write"
	if p.Role == devnet.Storage {
		can += ",storage"
	}
	invitation, err := founder.Client().Strand(name).Invite(ctx, strandline.InviteOptions{Name: p.Name, Can: can})
	if err == nil {
		_, err = p.Client().Join(ctx, invitation.Link, strandline.JoinOptions{})
	}
	if err != nil {
		return fmt.Errorf("join %s to %s: %w", p.Name, name, err)
	}
	return nil
}

// DBsOf reaches any strand over HTTP on each of the nodes.
func DBsOf(name string, nodes ...*devnet.Process) []load.DB {
	dbs := make([]load.DB, len(nodes))
	for i, p := range nodes {
		dbs[i] = load.HTTP{DB: p.Client().DB(name, client.Fresh)}
	}
	return dbs
}
