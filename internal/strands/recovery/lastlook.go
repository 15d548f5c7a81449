package recovery

import (
	"context"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/trust/council"
)

// A copy can take hours, in which another admin may recover the strand, or a device that the survey missed may return.
// So the last thing that a recovery does before it starts its history is to ask everyone once more.

// maxAttempts bounds how often a recovery begins again for what has turned up.
const maxAttempts = 3

// lookAgain returns the answers that show more than a survey did, and than the stranger's that has been checked since.
// It also describes the devices other than voters that have been silent throughout.
func (s Survivor) lookAgain(ctx context.Context, surveyed []progress, checked progress) (news []progress, missed []string, err error) {
	heard := map[ids.Device]bool{}
	for _, a := range surveyed {
		heard[a.device] = true
	}
	voters := s.voters()
	devices := s.holders(voters)
	answers := make([]progress, len(devices)+1)
	var asking sync.WaitGroup
	for i, d := range devices {
		asking.Go(func() { answers[i] = s.askProgress(ctx, d) })
	}
	asking.Go(func() {
		if shown := s.askStranger(ctx, devices); shown.move != nil && council.History(shown.voters()) != council.History(checked.voters()) {
			answers[len(devices)] = shown
		}
	})
	asking.Wait()
	s.refresh(ctx, answers)
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}
	r := s.Replica.State().Roster
	for _, a := range answers {
		votes := slices.Contains(voters, a.device)
		switch {
		case a.move != nil:
			return []progress{a}, nil, s.checkDead(ctx, *a.move)
		case a.silent && !heard[a.device] && !votes:
			missed = append(missed, r.Describe(a.device))
		case a.index == 0 || heard[a.device] && slices.Contains(s.Lost, a.device):
		case s.lacks(a) || !heard[a.device] && (votes || r.Devices[a.device].Storage): // storage may hold more than it has applied
			news = append(news, a)
		}
	}
	return news, missed, nil
}
