package devnet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

const (
	// askLimit keeps a paused node from holding up a question that the others can answer.
	askLimit = 500 * time.Millisecond
)

// formStrand has the admin create the strand and the other nodes join it, unless an earlier run did.
func (n *Network) formStrand(ctx context.Context) error {
	admin := n.Admin()
	status, err := n.StrandOn(admin).Status(ctx)
	if errors.Is(err, failure.NotFound) {
		status, err = admin.client.Create(ctx, n.options.Strand, strandline.CreateOptions{As: admin.Name, From: n.options.From})
	}
	if err != nil {
		return fmt.Errorf("%s: create the strand: %w", admin.Name, err)
	}
	admin.Member = status.Member
	if err := each(ctx, n.Nodes()[1:], func(p *Process, ctx context.Context) error { return n.Join(ctx, p) }); err != nil {
		return err
	}
	return each(ctx, n.Nodes(), func(p *Process, ctx context.Context) error { return n.awaitVoters(ctx, p) })
}

// StrandOn returns the shared strand in a node's JSON API.
func (n *Network) StrandOn(p *Process) *client.Strand { return p.client.Strand(n.options.Strand) }

// Join has the admin invite a node to the strand, as a new member with the node's name, and returns once it can read.
// A storage node votes a little later. Nothing happens if the node is a member already.
func (n *Network) Join(ctx context.Context, p *Process) error {
	can := n.options.Can
	if p.Role == Storage {
		can += ",storage"
	}
	return n.JoinBy(ctx, p, n.Admin(), strandline.InviteOptions{Name: p.Name, Can: can})
}

// JoinBy is Join with any inviter and invitation.
func (n *Network) JoinBy(ctx context.Context, p, inviter *Process, o strandline.InviteOptions) error {
	status, err := n.StrandOn(p).Status(ctx)
	if errors.Is(err, failure.NotFound) || status.State == strandline.Removed {
		// An invitation that fixed the name would keep it from the next run, if this one were interrupted.
		join := strandline.JoinOptions{As: o.Name}
		o.Name = ""
		var invitation strandline.Invitation
		if invitation, err = n.StrandOn(inviter).Invite(ctx, o); err != nil {
			return fmt.Errorf("invite: %w", err)
		}
		status, err = p.client.Join(ctx, invitation.Link, join)
	}
	if err != nil {
		return fmt.Errorf("join: %w", err)
	}
	p.Member = status.Member
	return nil
}

// awaitVoters waits until a node can make a fresh read, and knows that every storage node votes.
func (n *Network) awaitVoters(ctx context.Context, p *Process) error {
	return poll(ctx, func() error {
		if _, err := p.client.DB(n.options.Strand, client.Fresh).Exec(ctx, "SELECT 1"); err != nil {
			return err
		}
		status, err := n.StrandOn(p).Status(ctx)
		if err != nil {
			return err
		}
		for _, voter := range n.Processes(Storage) {
			if !slices.Contains(status.Storage, voter.Device) {
				return fmt.Errorf("it doesn't know %s as a voter", voter.Name)
			}
		}
		return nil
	})
}

// Leader returns the node that leads the strand, waiting until one says that it does and no other disagrees.
func (n *Network) Leader(ctx context.Context) (leader *Process, err error) {
	err = poll(ctx, func() error {
		claimants := slices.DeleteFunc(n.Nodes(), func(p *Process) bool { return !n.leads(ctx, p) })
		if len(claimants) != 1 {
			return fmt.Errorf("%d nodes say that they lead", len(claimants))
		}
		leader = claimants[0]
		return nil
	})
	return leader, err
}

func (n *Network) leads(ctx context.Context, p *Process) bool {
	if !p.Running() || p.client == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	status, err := n.StrandOn(p).Status(ctx)
	return err == nil && status.Leader == p.Device
}

// poll repeats check until it passes. If the context ends first, the error says what was still wrong.
func poll(ctx context.Context, check func() error) error {
	var wrong error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			wrong = err
		}
		if !task.Sleep(ctx, timing.Poll) {
			return errors.Join(ctx.Err(), wrong)
		}
	}
}
