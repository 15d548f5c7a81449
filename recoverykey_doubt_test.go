package strandline_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/failure"
)

// That the earlier key ends is an open fault. This passes only for as long as that is there, and the user is told.
func TestARecoveryKeyInDoubtSaysThatTheEarlierOneMayHaveEnded(t *testing.T) {
	ended := false
	interruptEverywhere(t, func(e *errands, interrupt func(func(context.Context) error) error) {
		paper := must(e.admin.NewRecoveryKey(e.Context()))
		err := interrupt(func(ctx context.Context) error {
			unhurried, cancel := context.WithCancel(e.Context()) // the leader would drop a call whose deadline is so near
			defer cancel()
			context.AfterFunc(ctx, cancel)
			return errOf(e.admin.NewRecoveryKey(unhurried))
		})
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
