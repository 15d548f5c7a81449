package faults

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// runExternal loads the nodes of a network.json, in a new strand, while someone else injects the faults.
func runExternal(ctx context.Context, o Options) ([]*check.Record, error) {
	text, err := os.ReadFile(o.Network)
	if err != nil {
		return nil, err
	}
	var manifest devnet.Manifest
	if err := json.Unmarshal(text, &manifest); err != nil {
		return nil, fmt.Errorf("read %s: %w", o.Network, err)
	}
	entries := slices.DeleteFunc(manifest.Nodes, func(e devnet.Entry) bool { return e.Role == devnet.Relay })
	if len(entries) == 0 || entries[0].Role != devnet.Storage {
		return nil, fmt.Errorf("the first node of %s must have the role storage", o.Network)
	}
	s := newSession(fmt.Sprintf("%s-%d", strandName, o.Seed), o.Seed)
	if err := s.form(ctx, entries); err != nil {
		return nil, err
	}
	quiet, err := s.formQuiet(ctx, o.Quiet, entries)
	if err != nil {
		return nil, err
	}
	stopQuiet := stir(quiet)
	for _, n := range s.nodes() {
		// Any node may be down at any time, but no disk is lost: positions and outboxes must survive.
		s.AddFault(check.Fault{Name: "outside", Node: n.name, Effect: check.Down, End: check.Forever})
		s.load(n, o.Rate/float64(len(entries)))
	}
	s.logf("ready: inject faults for the next %v, and leave every node running", o.Duration)
	sleep(ctx, o.Duration)
	stopQuiet()
	return s.convergeWith(ctx, quiet), ctx.Err()
}

// form has the first node create the strand, and returns once the others have joined and every storage node votes.
func (s *session) form(ctx context.Context, entries []devnet.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	voters := 0
	for _, e := range entries {
		n := s.connect(e.Name, "", e.URL, e.Token)
		can := "write,schema"
		if e.Role == devnet.Storage {
			can, voters = "write,schema,storage", voters+1
		}
		if err := s.enrol(ctx, n, can); err != nil {
			return fmt.Errorf("%s: %w", e.Name, err)
		}
		s.admit(n)
	}
	founder := s.nodes()[0]
	for ; ; sleep(ctx, pollInterval) {
		status, err := founder.strand.Status(ctx)
		if err != nil {
			return fmt.Errorf("wait for %d voters: %w", voters, err)
		}
		if len(status.Storage) == voters {
			return s.createTables(ctx, founder)
		}
	}
}

func (s *session) enrol(ctx context.Context, n *node, can string) error {
	if len(s.nodes()) == 0 {
		status, err := n.client.Create(ctx, s.strand, strandline.CreateOptions{})
		n.device = status.Device
		return err
	}
	invitation, err := s.nodes()[0].strand.Invite(ctx, strandline.InviteOptions{Can: can})
	if err != nil {
		return err
	}
	status, err := n.client.Join(ctx, invitation.Link, strandline.JoinOptions{As: n.name})
	n.device = status.Device
	return err
}
