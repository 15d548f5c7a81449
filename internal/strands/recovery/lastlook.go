package recovery

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
)

// A copy can take hours, in which another admin may recover the strand, or a device that the survey missed may return.
// So the last thing that a recovery does before it starts its history is to ask everyone once more.

// maxAttempts bounds how often a recovery begins again for what has turned up.
const maxAttempts = 3

// lookAgain returns the answers that show more than a survey did, and than the stranger's that has been checked since.
// It also notes in the result the devices that may hold more than the draft, and fails if there may be some that it can't name.
func (s Survivor) lookAgain(ctx context.Context, draft *replica.Draft, surveyed []progress, checked progress, result *Result) (news []progress, err error) {
	result.Missed, result.PassedOver = nil, nil
	heard := map[ids.Device]bool{}
	for _, a := range surveyed {
		heard[a.device] = true
	}
	voters := s.voters()
	s.rereadLists(ctx, voters)
	devices := s.holders(voters)
	answers := make([]progress, len(devices)+1)
	var reports map[ids.Device]report
	var asking task.Group
	for i, d := range devices {
		asking.Go(func() { answers[i] = s.askProgress(ctx, d) })
	}
	asking.Go(func() {
		if shown := s.askStranger(ctx, devices); shown.move != nil && council.History(shown.voters()) != council.History(checked.voters()) {
			answers[len(devices)] = shown
		}
	})
	asking.Go(func() { reports = s.askRemovals(ctx) })
	asking.Wait()
	s.Backup.hear(reports)
	s.refresh(ctx, answers)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	// This counts as an attempt, or a member that lies could keep the device moving to and fro.
	if better := s.betterHistory(surveyed, answers); better.aside != nil {
		return []progress{better}, s.Leave(*better.aside.way)
	}
	r := s.state().Roster
	for _, a := range answers {
		votes := slices.Contains(voters, a.device)
		switch {
		case a.move != nil:
			return []progress{a}, s.checkDead(ctx, *a.move)
		case a.aside != nil && a.aside.chosen:
			return nil, s.errGivenUp(a)
		case a.aside != nil && !a.aside.isWithin(draft):
			result.PassedOver = append(result.PassedOver, r.Describe(a.device))
		case a.silent && !heard[a.device] && !votes:
			result.Missed = append(result.Missed, r.Describe(a.device))
		case a.index == 0 || heard[a.device] && slices.Contains(s.Lost, a.device):
		case s.lacks(a) || !heard[a.device] && (votes || r.Devices.Get(a.device).Storage): // storage may hold more than it has applied
			news = append(news, a)
		}
	}
	if len(news) > 0 {
		return news, nil
	}
	var lacking []string
	result.Unlisted, lacking = s.unlisted(heard)
	return nil, s.checkListed(result.Unlisted, lacking)
}
