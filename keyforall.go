package strandline

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/lists"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/trust/invite"
	"github.com/strandline/strandline/internal/trust/roster"
)

// KeyForAll lets a member replace a lost device in all its strands. See [Node.NewRecoveryKey].
type KeyForAll struct {
	// Key is the secret to write down. Whoever has it can take this device's place.
	Key string `json:"key"`
	// Strands are those that the device is in. Where one is not done, any earlier key still works in place of this, and the node keeps trying.
	Strands []StrandOutcome `json:"strands"`
}

// StrandOutcome is what a call on many strands has done in one.
type StrandOutcome struct {
	Strand string `json:"strand"`
	ID     string `json:"id"`
	Done   bool   `json:"done"`
	// Code and Message say why it is not done.
	Code    failure.Code `json:"code,omitempty"`
	Message string       `json:"message,omitempty"`
}

func outcomeOf(name, id string, err error) StrandOutcome {
	if err != nil {
		return StrandOutcome{Strand: name, ID: id, Code: failure.Reported(err).Code, Message: err.Error()}
	}
	return StrandOutcome{Strand: name, ID: id, Done: true}
}

// NewRecoveryKey makes one key for all of this device's strands, and for those that it joins later. With it, [Node.JoinAll]
// puts a new device in this one's place. It works once in each strand, outlasts this device's removal, and can't recover a strand.
// It ends any earlier such key of this device. The node doesn't keep the secret.
func (n *Node) NewRecoveryKey(ctx context.Context) (KeyForAll, error) {
	return n.CommitRecoveryKey(ctx, DraftRecoveryKey())
}

// DraftRecoveryKey returns a random key for [Node.CommitRecoveryKey], so that it can be written down first.
func DraftRecoveryKey() string { return invite.NewKeyForAll().String() }

// CommitRecoveryKey is [Node.NewRecoveryKey] for a draft. It can be repeated, to see which strands are still to do.
func (n *Node) CommitRecoveryKey(ctx context.Context, draft string) (KeyForAll, error) {
	key, private, err := invite.ParseKeyForAll(draft)
	if err != nil {
		return KeyForAll{}, err
	}
	inner := n.node()
	if err := handle.ChangeOnDisk(ctx, inner, false, func() error { return inner.SetKeyForAll(ed25519.PublicKey(private[ed25519.SeedSize:])) }); err != nil {
		return KeyForAll{}, err
	}
	outcomes := lists.Map(inner.Unopened(), func(u node.Unopened) StrandOutcome { return outcomeOf(u.Name, u.ID.String(), u.Err()) })
	outcomes = append(outcomes, eachStrand(n, func(s *Strand) StrandOutcome {
		p := s.strand()
		if r, _ := p.Roster(); p.Removed() || !p.Admission().Joined() || r != nil && r.Devices.Get(inner.Device()).Host {
			return StrandOutcome{}
		}
		return outcomeOf(s.Name(), s.ID(), s.strand().OfferKey(ctx, true))
	})...)
	return KeyForAll{key.String(), slices.DeleteFunc(append([]StrandOutcome{}, outcomes...), func(o StrandOutcome) bool { return o.ID == "" })}, nil
}

// JoinAll puts this device in the place of the one that made a key with [Node.NewRecoveryKey], in each of its strands on the
// pool with that address. It takes the key from o.RecoveryKey, and is otherwise [Node.Join] for each.
//
// It returns every strand that it has found, even with an error. After [ErrUnknownOutcome] some are still to do, or there may
// be others: call it again. One that refuses the key is no error unless all do, since a repeat can't help.
func (n *Node) JoinAll(ctx context.Context, pool string, o JoinOptions) ([]StrandOutcome, error) {
	_, private, err := invite.ParseKeyForAll(o.RecoveryKey)
	if err := cmp.Or(err, roster.CheckName(o.DeviceName)); err != nil {
		return nil, err
	}
	p, err := n.node().FindPool(ctx, pool)
	if err != nil {
		return nil, err
	}
	found, unfinished := n.node().FindStrands(ctx, p, private)
	if len(found) == 0 {
		return nil, unfinished
	}
	outcomes := make([]StrandOutcome, len(found))
	var joins errgroup.Group
	joins.SetLimit(8)
	o.Progress, o.Overrule = nil, false
	for i, s := range found {
		joins.Go(func() error { outcomes[i] = n.rejoin(ctx, s, o); return nil })
	}
	_ = joins.Wait() // each has its own outcome
	slices.SortFunc(outcomes, func(a, b StrandOutcome) int { return cmp.Or(cmp.Compare(a.Strand, b.Strand), cmp.Compare(a.ID, b.ID)) })
	return outcomes, judgeReturn(outcomes, unfinished)
}

// judgeReturn fails if a repeat could do more, or if nothing was done.
func judgeReturn(outcomes []StrandOutcome, unsearched error) error {
	var lines strings.Builder
	done, toDo := 0, 0
	for _, o := range outcomes {
		state := "done"
		switch {
		case o.Done:
			done++
		case slices.Contains([]failure.Code{ErrInviteInvalid, ErrInviteUsed, ErrRemoved, ErrInvalid, ErrTooLarge}, o.Code):
			state = o.Message
		default:
			state, toDo = "still to do, since "+o.Message, toDo+1
		}
		fmt.Fprintf(&lines, "\n  %s: %s", o.Strand, state)
	}
	switch {
	case unsearched != nil:
		return failure.New(ErrUnknownOutcome, "%v. Repeat the join with the same key. So far:%s", unsearched, &lines)
	case toDo > 0:
		return failure.New(ErrUnknownOutcome, "the return is not finished. Repeat the join with the same key:%s", &lines)
	case done == 0:
		return failure.New(outcomes[0].Code, "this device has joined no strand:%s", &lines)
	}
	return nil
}

func (n *Node) rejoin(ctx context.Context, found poolclient.FoundStrand, o JoinOptions) StrandOutcome {
	id, _ := ids.StrandFrom(found.GetId())
	name, address := found.GetName(), found.GetAddress()
	s, err := n.StrandContext(ctx, id.String())
	switch refusal := found.Refusal(n.node().Device()); {
	case refusal != nil:
		err = refusal
	case address != "":
		s, err = n.Join(ctx, address, o)
	case err != nil || s.strand().Removed():
		err = poolclient.ErrLeftSince
	default: // an earlier call has got this far
		err = s.finishReturning(ctx, o)
	}
	if err == nil {
		name = s.Name()
	}
	return outcomeOf(name, id.String(), err)
}

// finishReturning waits for a redemption that has committed, which the node finishes by itself, and then does the rest of a join.
func (s *Strand) finishReturning(ctx context.Context, o JoinOptions) error {
	l, err := invite.Parse(s.strand().Membership().GetLink())
	if err == nil && !s.strand().Admission().Joined() {
		_, err = s.owner.Join(ctx, l.Address(), o)
		return err
	}
	o.RecoveryKey = ""
	return s.finishJoining(ctx, l, o)
}
