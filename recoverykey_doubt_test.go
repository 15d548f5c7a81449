package strandline_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/failure"
)

// That the earlier key ends is an open fault for a caller that gets only the error's text, as on a phone.
// This passes only for as long as that is there, and the user is told.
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
		t.Error("no interruption ends the earlier key, so the fault is gone: have this test demand that, and take the fault out of the manual")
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

// makeKeyUnhurried hides the context's deadline, since the leader would drop a call whose deadline is so near.
func (e *errands) makeKeyUnhurried(ctx context.Context) error {
	unhurried, cancel := context.WithCancel(e.Context())
	defer cancel()
	context.AfterFunc(ctx, cancel)
	return errOf(e.admin.NewRecoveryKey(unhurried))
}
