package changelog

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Ask puts a query to a voter.
type Ask func(context.Context, *pb.Query) (*pb.Answer, error)

// Mend is [Archive.Gather], and then fills the gap before the run from other voters.
// If one is left, it also returns how many of those didn't say whether they have more.
func (a *Archive) Mend(ctx context.Context, r *replica.Replica, fellows []Ask) (_ *pb.Run, silent int, _ error) {
	select {
	case a.Mending <- struct{}{}:
		defer a.Mending.Unlock()
	case <-ctx.Done():
		return nil, 0, context.Cause(ctx)
	}
	run, err := a.Gather(r)
	a.unasked.Store(false)
	// They may have different parts, so it ends only once all have been asked in vain for the same one.
	for i, inVain := 0, 0; err == nil && run != nil && !run.GetComplete(); {
		if inVain == len(fellows) {
			if silent == 0 {
				a.unfillable.Store(run.GetFrom())
			}
			return run, silent, nil
		}
		from := run.GetFrom()
		answer, unanswered := fellows[i](ctx, &pb.Query{FromStart: true, BackFrom: from, Mending: true})
		if run, err = a.change(r.State(), func(e *edit) error { return e.prependAll(answer.GetRecords()) }); !same(run.GetFrom(), from) {
			inVain, silent = 0, 0
			continue
		}
		if i, inVain = (i+1)%len(fellows), inVain+1; isSilence(unanswered) {
			silent++
		}
	}
	return run, 0, err
}

func isSilence(err error) bool { return err != nil && !errors.Is(err, failure.HistoryGone) }

// Progress counts the positions that no run holds, up to the last run. That falls for as long as mending gets anywhere.
func (a *Archive) Progress() (*pb.Answer, error) {
	contents, err := a.Contents()
	answer, reached := new(pb.Answer), uint64(0)
	for _, run := range contents.GetRuns() {
		answer.Lacking += max(run.GetFrom().GetPosition(), reached) - reached
		reached = max(run.GetFrom().GetPosition(), run.GetTo().GetPosition())
	}
	return answer, err
}

// Handover says whether the other voters could go without any record being lost that this one may yet get from them.
// If they couldn't, the gap counts as new, so that they are asked again.
func (a *Archive) Handover(r *replica.Replica) (*pb.Answer, error) {
	state := r.State()
	run, err := a.gather(r, true)
	isSettled := run.GetComplete() || run != nil && same(run.GetFrom(), a.unfillable.Load())
	answer := &pb.Answer{Applied: state.Index, Fetching: !isSettled || run.GetTo().GetPosition() < state.Position}
	if answer.GetFetching() {
		a.unasked.Store(true)
	}
	return answer, err
}

func (e *edit) prependAll(newestFirst []*pb.Record) error {
	if e.last() == nil || !e.state.Usable() {
		return nil
	}
	horizon, err := e.horizon()
	allowance := e.allowance()
	for more := true; more && err == nil && len(newestFirst) > 0; newestFirst = newestFirst[1:] {
		if expired := newestFirst[0].GetTimeMs() < horizon; expired || e.Bytes > allowance {
			e.finish(e.last(), !expired, allowance)
			noteOrigin(e.last(), newestFirst[0])
		}
		more, err = e.prepend(newestFirst[0])
	}
	return err
}

// Refer puts a query to the other voters, which may have had more room, and returns the answer that starts earliest.
// own is this voter's, or nil. They take this voter for the asker, so the query that they get starts no earlier than floor.
// Unless an answer is all that was asked for, it fails if one of them is silent: that one may have the rest.
func Refer(ctx context.Context, fellows []Ask, q *pb.Query, floor uint64, own *pb.Answer) (best *pb.Answer, err error) {
	if q.GetAfter() < floor && !isOpenEnded(q) {
		return own, nil
	}
	q, best = proto.CloneOf(q), own
	q.After, q.Mending = max(q.GetAfter(), floor), true
	isWhole := func() bool { return best != nil && (!q.GetFromStart() || best.GetPosition() <= q.GetAfter()) }
	for ; len(fellows) > 0 && !isWhole(); fellows = fellows[1:] {
		switch answer, unanswered := fellows[0](ctx, q); {
		case isSilence(unanswered):
			err = ErrSilent
		case unanswered == nil && (best == nil || answer.GetPosition() < best.GetPosition()):
			best = answer
		}
	}
	if isWhole() {
		return best, nil
	}
	return best, err
}

// isOpenEnded reports whether a query takes whatever start there is.
func isOpenEnded(q *pb.Query) bool { return q.GetFromStart() || q.TimeMs != nil }

// Lend is [Archive.Answer] for a fellow that fills a gap, and reads any run. The fellow names a state that it has reached,
// so what leads there is its own past. Two voters with different gaps could otherwise each hide what the other needs.
func (a *Archive) Lend(q *pb.Query, floor uint64) (*pb.Answer, error) {
	contents, err := a.Contents()
	for _, run := range slices.Backward(contents.GetRuns()) {
		if answer, err := a.backwards(run, floor, q.GetBackFrom()); len(answer.GetRecords()) > 0 || isSilence(err) {
			return answer, err
		}
	}
	return nil, cmp.Or[error](err, errBroken)
}

// Answer reads a run, for a device that may see only what follows the position floor.
func (a *Archive) Answer(run *pb.Run, q *pb.Query, floor uint64) (*pb.Answer, error) {
	floor = max(floor, run.GetFrom().GetPosition())
	after := q.GetAfter()
	if isOpenEnded(q) {
		after = max(after, floor)
	}
	switch {
	case run == nil:
		return nil, ErrOff
	case q.TimeMs != nil:
		return a.positionAt(run, after, q.GetTimeMs())
	case after < floor:
		return nil, errBefore(floor)
	case after > run.GetTo().GetPosition():
		return nil, errUnreached(after, run.GetTo().GetPosition())
	case q.GetBackFrom() != nil:
		return a.backwards(run, after, q.GetBackFrom())
	case q.Meeting != nil:
		return a.nextMeeting(run, after, q.GetMeeting())
	}
	return a.forwards(run, after)
}

// nextMeeting is forwards, from the first record that meets a footprint. An undo must rule those out among all the
// commits since its own, which are far too many to send. If there is none for a long way, the answer only says how far it got.
func (a *Archive) nextMeeting(run *pb.Run, after uint64, encoded []byte) (*pb.Answer, error) {
	const maxScanned = 256 * partBytes // for one answer
	answer, wanted := &pb.Answer{Position: after, Latest: run.GetTo().GetPosition()}, programs.EveryValue()
	if len(encoded) <= MaxMeeting {
		wanted = programs.DecodeFootprint(encoded)
	}
	isWanted := func(s *pb.Step) bool { return ReachOf(s).Meeting(wanted) != nil }
	scanned := 0
	err := a.scan(a.key(after+1, 0), run.GetEndKey(), func(r *pb.Record, size int) bool {
		if dropThrough(r, after); startOf(r).GetPosition() != answer.GetPosition() || slices.ContainsFunc(r.GetSteps(), isWanted) {
			return false
		}
		answer.Position, scanned = r.GetPosition(), scanned+size
		return scanned < maxScanned
	})
	if err != nil || scanned >= maxScanned && answer.GetPosition() > after {
		return answer, err
	}
	rest, err := a.forwards(run, answer.GetPosition()) // which also reports a gap
	if err == nil && answer.GetPosition() != after {
		rest.TenureBeforeLeap = 0 // the asker would take it for that of its own position
	}
	return rest, err
}

func (a *Archive) forwards(run *pb.Run, after uint64) (*pb.Answer, error) {
	answer, reached, total := &pb.Answer{Position: after, Latest: run.GetTo().GetPosition()}, after, 0
	var leap *pb.Record
	err := a.scan(a.key(after+1, 0), run.GetEndKey(), func(r *pb.Record, size int) bool {
		if r.GetLeap() != 0 { // a reader numbers an answer's commits in a row
			leap = r
			return false
		}
		if dropThrough(r, after); startOf(r).GetPosition() != reached {
			return false
		}
		if r.Steps = slices.DeleteFunc(r.GetSteps(), func(s *pb.Step) bool { s.Undo = nil; return !IsCommit(s) }); len(r.GetSteps()) > 0 {
			answer.Records = append(answer.Records, r)
		}
		reached, total = r.GetPosition(), total+size
		return total < partBytes
	})
	if leap != nil && reached == after {
		return a.beyond(run, after, leap)
	}
	if err == nil && reached == after && after < run.GetTo().GetPosition() {
		return nil, errBroken
	}
	origin, unread := a.originOf(run, after)
	answer.Tenure = origin.GetTenure()
	return answer, cmp.Or(err, unread)
}

// beyond is forwards, where the next record is a leap.
func (a *Archive) beyond(run *pb.Run, after uint64, leap *pb.Record) (*pb.Answer, error) {
	if startOf(leap).GetPosition() != after {
		return nil, ErrAbandoned(after)
	}
	answer, err := a.forwards(run, leap.GetPosition())
	if err != nil {
		return nil, err
	}
	origin, err := a.originOf(run, after)
	answer.TenureBeforeLeap = origin.GetTenure()
	return answer, err
}

// originOf returns the time and tenure of the commit at one of a run's positions. Either is 0 if it is not known.
func (a *Archive) originOf(run *pb.Run, position uint64) (origin *pb.Record, _ error) {
	if position == run.GetFrom().GetPosition() {
		return &pb.Record{TimeMs: run.GetFromTimeMs(), Tenure: run.GetFromTenure()}, nil
	}
	err := a.scan(a.keyIn(run, position), run.GetEndKey(), func(r *pb.Record, _ int) bool { origin = r; return false })
	return origin, err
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
		err = a.scan(a.keyIn(run, first), end, func(r *pb.Record, size int) bool {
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
	var found *pb.Record
	for low < high {
		middle, next := high-(high-low)/2, (*pb.Record)(nil)
		if err := a.scan(a.key(middle, 0), run.GetEndKey(), func(r *pb.Record, _ int) bool { next = r; return false }); err != nil {
			return nil, err
		}
		if next == nil || next.GetTimeMs() > ms {
			high = middle - 1
		} else {
			low, found = middle, next
		}
	}
	if latest := found.GetLatestMs(); latest != 0 && latest > ms {
		return nil, failure.New(failure.Invalid, "the storage members' clocks disagreed on whether the commits up to position %d came before that time: "+
			"find a position with `log`, and give that", low)
	}
	if low == floor {
		if origin, err := a.originOf(run, floor); err != nil || origin.GetTimeMs() == 0 || origin.GetTimeMs() > ms {
			return nil, cmp.Or(err, errBefore(floor))
		}
	}
	return &pb.Answer{Position: low}, nil
}
