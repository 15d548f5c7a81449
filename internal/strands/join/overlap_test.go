package join_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/strands/join"
)

func TestACallerWhoOverlapsAResumptionHearsOfTheLink(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newScene(t)
		sent, resumed := make(chan struct{}), make(chan struct{})
		var tries atomic.Int32
		s.Submit = func(context.Context, []byte) (join.Verdict, error) {
			switch tries.Add(1) {
			case 1: // the resumption's
				close(sent)
				time.Sleep(time.Second)
			case 2: // the caller's first
				<-resumed
				return join.Verdict{}, failure.NoQuorum
			}
			if s.membership.GetRemoved() {
				return join.Verdict{}, failure.Removed
			}
			return join.Verdict{Judged: true}, failure.InviteUsed
		}
		go func() {
			defer close(resumed)
			_ = s.Resume(t.Context())
		}()
		<-sent
		if err := s.Redeem(t.Context(), s.link, "ada", false); !errors.Is(err, failure.InviteUsed) {
			t.Errorf("it was told %v", err)
		}
		if err := s.Resume(t.Context()); err != nil || !s.membership.GetRemoved() {
			t.Errorf("the next resumption gave %v, and left %v", err, s.membership)
		}
	})
}
