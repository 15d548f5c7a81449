package members_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline"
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
