package members_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestARemovalThatCannotFinishIsAnsweredInTime(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		leaver, away := e.Open(nil), e.Open(nil)
		for _, n := range []*strandline.Node{leaver, away} {
			must(n.Join(e.Context(), e.Link(strandline.InviteOptions{Can: "write,storage"}), strandline.JoinOptions{}))
		}
		e.AwaitVoters(3)
		away.Close()
		began := time.Now()
		if _, err := e.Voter.Remove(e.Context(), leaver.Device()); !errors.Is(err, strandline.ErrUnknownOutcome) || time.Since(began) >= 30*time.Second {
			e.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

// The API ends a request whose time is up with a cause of the same code as the leader's refusal.
func TestARemovalWhoseTimeRunsOutIsFinalOnlyIfItHasTakenNothing(t *testing.T) {
	for allowed := testkit.Hop / 2; allowed < 12*testkit.Hop; allowed += testkit.Hop {
		testkit.Uninterrupted(t, func(e *testkit.Errands) {
			leaver := e.Open(nil)
			must(leaver.Join(e.Context(), e.Link(strandline.InviteOptions{Can: "write,storage"}), strandline.JoinOptions{}))
			e.AwaitVoters(2)
			ctx, cancel := context.WithTimeoutCause(e.Context(), allowed, failure.New(failure.Overloaded, "the time ran out"))
			defer cancel()
			_, err := e.Admin.Remove(ctx, leaver.Device())
			time.Sleep(time.Minute)
			if errors.Is(err, strandline.ErrOverloaded) && len(must(e.Voter.Status(e.Context())).Storage) != 2 {
				e.Errorf("after %v it failed for good, and the device has lost its vote", allowed)
			}
		})
	}
}
