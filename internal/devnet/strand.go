package devnet

import (
	"context"
	"errors"
)

func (p *Process) connect() error { return errors.ErrUnsupported }

func (n *Network) formStrand(context.Context) error { return errors.ErrUnsupported }

// Join has the admin invite a node to the strand, as a new member with the node's name, and returns once it can read.
func (n *Network) Join(context.Context, *Process) error { return errors.ErrUnsupported }

// Leader returns the node that leads the strand, waiting until a running storage node says that it does.
func (n *Network) Leader(context.Context) (*Process, error) { return nil, errors.ErrUnsupported }
