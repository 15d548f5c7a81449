package strandline_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/failure"
)

func TestARecoveryKeyInDoubtSaysThatTheEarlierOneMayHaveEnded(t *testing.T) {
	ended := false
	interruptEverywhere(t, func(e *errands, interrupt func(func(context.Context) error) error) {
		paper := must(e.admin.NewRecoveryKey(e.Context()))
		err := interrupt(e.makeKeyUnhurried)
		if !errors.Is(err, strandline.ErrUnknownOutcome) {
			return
		}
		must(e.admin.Await(e.Context(), failure.From(err).ID))
		if _, joining := e.open(nil).Join(e.Context(), paper.Address, strandline.JoinOptions{RecoveryKey: paper.Key}); joining != nil {
			if ended = true; !strings.Contains(err.Error(), "earlier recovery key") {
				e.Error("the key on paper has ended, and its owner was told only:", err)
			}
		}
	})
	if !ended {
		t.Error("no interruption ends the earlier key")
	}
}

func TestARecoveryKeyInDoubtIsHandedOver(t *testing.T) {
	committed := false
	interruptEverywhere(t, func(e *errands, interrupt func(func(context.Context) error) error) {
		paper := must(e.admin.NewRecoveryKey(e.Context()))
		doubt := failure.From(interrupt(e.makeKeyUnhurried))
		if doubt == nil || doubt.Code != strandline.ErrUnknownOutcome {
			return
		}
		if strings.Contains(doubt.Error(), doubt.RecoveryKey) {
			e.Fatalf("the key is %q, and the message %q", doubt.RecoveryKey, doubt)
		}
		if must(e.admin.Await(e.Context(), doubt.ID)).State == strandline.Committed {
			committed, paper.Key = true, doubt.RecoveryKey
		}
		must(e.open(nil).Join(e.Context(), paper.Address, strandline.JoinOptions{RecoveryKey: paper.Key}))
	})
	if !committed {
		t.Error("no key in doubt committed")
	}
}

func TestARecoveryKeyInDoubtCanBeCommittedAgain(t *testing.T) {
	interruptEverywhere(t, func(e *errands, interrupt func(func(context.Context) error) error) {
		doubt := failure.From(interrupt(e.makeKeyUnhurried))
		if doubt == nil || doubt.Code != strandline.ErrUnknownOutcome {
			return
		}
		paper := must(e.admin.CommitRecoveryKey(e.Context(), doubt.RecoveryKey))
		must(e.admin.Await(e.Context(), doubt.ID)) // the first attempt may come last
		must(e.open(nil).Join(e.Context(), paper.Address, strandline.JoinOptions{RecoveryKey: doubt.RecoveryKey}))
	})
}

// makeKeyUnhurried hides the context's deadline, since the leader would drop a call whose deadline is so near.
func (e *errands) makeKeyUnhurried(ctx context.Context) error {
	unhurried, cancel := context.WithCancel(e.Context())
	defer cancel()
	context.AfterFunc(ctx, cancel)
	return errOf(e.admin.NewRecoveryKey(unhurried))
}
