package changelog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/replication/replica"
)

// Ask puts a query to a voter.
type Ask func(context.Context, *pb.Query) (*pb.Answer, error)

// Mend is [Archive.Gather], and then fills the gap before the run from other voters. It fails if one that may have more doesn't answer.
func (a *Archive) Mend(ctx context.Context, r *replica.Replica, fellows []Ask) (*pb.Run, error) {
	run, err := a.Gather(r)
	var silence error
	// They may have different parts, so it ends only once all have been asked in vain for the same one.
	for i, inVain := 0, 0; err == nil && run != nil && !run.GetComplete(); {
		if inVain == len(fellows) {
			return run, silence
		}
		from := run.GetFrom()
		answer, unanswered := fellows[i](ctx, &pb.Query{FromStart: true, BackFrom: from, Mending: true})
		if run, err = a.change(r.State(), func(e *edit) error { return e.prependAll(answer.GetRecords()) }); !same(run.GetFrom(), from) {
			inVain, silence = 0, nil
			continue
		}
		if i, inVain = (i+1)%len(fellows), inVain+1; unanswered != nil && !errors.Is(unanswered, failure.HistoryGone) {
			silence = failure.New(failure.Overloaded, "a storage device that may have that part of the history doesn't answer: %v", unanswered)
		}
	}
	return run, err
}

func (e *edit) prependAll(newestFirst []*pb.Record) error {
	if e.last() == nil || !e.state.Usable() {
		return nil
	}
	horizon, err := e.horizon()
	allowance := e.allowance()
	for more := true; more && err == nil && len(newestFirst) > 0; newestFirst = newestFirst[1:] {
		if newestFirst[0].GetTimeMs() < horizon || e.Bytes > allowance {
			e.last().Complete = true
		}
		more, err = e.prepend(newestFirst[0])
	}
	return err
}

// Refer puts a query that this voter can't answer to the others, which may have had more room. It returns nil if none can either.
// They take this voter for the asker, so only a query that names a start which the true asker may see is passed on.
func Refer(ctx context.Context, fellows []Ask, q *pb.Query, floor uint64) *pb.Answer {
	if q.GetMending() || q.GetFromStart() || q.TimeMs != nil || q.GetAfter() < floor {
		return nil
	}
	for _, ask := range fellows {
		if answer, err := ask(ctx, &pb.Query{After: q.GetAfter(), BackFrom: q.GetBackFrom(), Mending: true}); err == nil {
			return answer
		}
	}
	return nil
}

// Answer reads a run, for a device that may see only what follows the position floor.
func (a *Archive) Answer(run *pb.Run, q *pb.Query, floor uint64) (*pb.Answer, error) {
	floor = max(floor, run.GetFrom().GetPosition())
	after := q.GetAfter()
	if q.GetFromStart() {
		after = floor
	}
	switch {
	case run == nil:
		return nil, ErrOff
	case q.TimeMs != nil:
		return a.positionAt(run, floor, q.GetTimeMs())
	case after < floor:
		return nil, errBefore(floor)
	case after > run.GetTo().GetPosition():
		return nil, failure.New(failure.Invalid, "the strand has not reached position %d, and is at %d", after, run.GetTo().GetPosition())
	case q.GetBackFrom() != nil:
		return a.backwards(run, after, q.GetBackFrom())
	}
	return a.forwards(run, after)
}

func (a *Archive) forwards(run *pb.Run, after uint64) (*pb.Answer, error) {
	answer, reached, total := &pb.Answer{Position: after, Latest: run.GetTo().GetPosition()}, after, 0
	err := a.scan(a.key(after+1, 0), run.GetEndKey(), func(r *pb.Record, size int) bool {
		if dropThrough(r, after); startOf(r).GetPosition() != reached {
			return false
		}
		if r.Steps = slices.DeleteFunc(r.GetSteps(), func(s *pb.Step) bool { s.Undo = nil; return !IsCommit(s) }); len(r.GetSteps()) > 0 {
			answer.Records = append(answer.Records, r)
		}
		reached, total = r.GetPosition(), total+size
		return total < partBytes
	})
	if err == nil && reached == after && after < run.GetTo().GetPosition() {
		return nil, errBroken
	}
	return answer, err
}

// backwards reads forwards through a window of positions, which is all that the store can, and keeps the last part.
// The window widens only while the records are small, or each part of a history of large ones would cost a thousand of them.
func (a *Archive) backwards(run *pb.Run, after uint64, from *pb.Point) (*pb.Answer, error) {
	const widening, maxWindow = 4, 1024
	end, err := a.keyAfter(run, from)
	if end == nil {
		return nil, cmp.Or[error](err, errBroken)
	}
	var records []*pb.Record
	for window, filled := uint64(1), false; window <= maxWindow && !filled && err == nil; window *= widening {
		var sizes []int
		first, total := max(after+1, from.GetPosition()-min(from.GetPosition(), window)), 0
		records, filled = nil, first == after+1
		err = a.scan(a.key(first, 0), end, func(r *pb.Record, size int) bool {
			dropThrough(r, after)
			records, sizes, total = append(records, r), append(sizes, size), total+size
			for filled = filled || total > partBytes; total > partBytes && len(records) > 1; records, sizes = records[1:], sizes[1:] {
				records[0], total = nil, total-sizes[0]
			}
			return true
		})
	}
	slices.Reverse(records)
	return &pb.Answer{Records: records}, err
}

// positionAt finds the last commit that is no later than a time. A strand's time never goes back.
func (a *Archive) positionAt(run *pb.Run, floor uint64, ms int64) (*pb.Answer, error) {
	low, high := floor, run.GetTo().GetPosition()
	for low < high {
		middle, isLater := high-(high-low)/2, true
		if err := a.scan(a.key(middle, 0), run.GetEndKey(), func(r *pb.Record, _ int) bool { isLater = r.GetTimeMs() > ms; return false }); err != nil {
			return nil, err
		}
		if isLater {
			high = middle - 1
		} else {
			low = middle
		}
	}
	if low == floor { // nothing says since when the strand had been there
		return nil, errBefore(floor)
	}
	return &pb.Answer{Position: low}, nil
}
