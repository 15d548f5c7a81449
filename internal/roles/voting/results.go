package voting

import (
	"context"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// A commit's results are in the logs of the majority that took it. A leader that skipped that entry by copying pages
// can ask them, and at least one was there to elect it.

const (
	// resultsSearch is how long a verdict waits for its results. A dead voter makes it last that long if no other has them.
	resultsSearch = 3 * time.Second
	maxSearches   = 64
	// maxSoughtBytes bounds one voter's answer.
	maxSoughtBytes = 32 << 20
)

// seekResults implements [sequencer.Options.SeekResults].
func (v *voter) seekResults(index uint64, positions []uint64, done func(map[uint64][]byte)) {
	if v.searches.Add(1) > maxSearches {
		v.searches.Add(-1)
		done(nil)
		return
	}
	slices.Sort(positions)
	sought := &wire.ResultsAt{Index: index, Positions: slices.Compact(positions)}
	v.Go(func() {
		defer v.searches.Add(-1)
		done(v.gatherResults(sought))
	})
}

// gatherResults asks all the voters at once, this one among them.
func (s *Seat) gatherResults(sought *wire.ResultsAt) map[uint64][]byte {
	ctx, cancel := context.WithTimeout(s.Context(), resultsSearch)
	defer cancel()
	voters := append(s.otherVoters(), s.Device.Self)
	answers := make(chan *wire.Results, len(voters))
	for _, d := range voters {
		s.Go(func() {
			answer := new(wire.Results)
			reply, err := s.Call(ctx, d, link.Urgent, &wire.Call{History: s.History(), Request: &wire.Call_ResultsAt{ResultsAt: sought}})
			if err != nil || wire.Unmarshal(reply.GetBody(), answer) != nil || len(answer.GetPositions()) != len(answer.GetResults()) {
				answer = nil
			}
			answers <- answer
		})
	}
	found := map[uint64][]byte{}
	for left := len(voters); left > 0 && len(found) < len(sought.GetPositions()) && ctx.Err() == nil; left-- {
		select {
		case answer := <-answers:
			for i, position := range answer.GetPositions() {
				found[position] = answer.GetResults()[i]
			}
		case <-ctx.Done():
		}
	}
	return found
}

// AnswerResults gives another voter those of the results that it seeks which are in this one's log.
// No other member may have them, since they can hold rows that were deleted before it joined.
func (s *Seat) AnswerResults(ctx context.Context, from ids.Device, call *wire.Call) (*wire.Reply, error) {
	if err := s.CheckMember(from); err != nil {
		return nil, err
	}
	sought := call.GetResultsAt()
	positions := slices.Sorted(slices.Values(sought.GetPositions()))
	if !s.IsStorage(from) || len(positions) == 0 {
		return nil, failure.New(failure.Invalid, "only a storage member may ask for results, and it must say which")
	}
	ctx, cancel := context.WithTimeout(ctx, resultsSearch)
	defer cancel()
	s.WaitBriefly(ctx, resultsSearch/2, sought.GetIndex()) // a replica that stays short of it may still have some
	found, size := new(wire.Results), 0
	err := s.Replica.PastResults(func(before uint64, kept *wire.Results) bool {
		for i, position := range kept.GetPositions() {
			if _, wanted := slices.BinarySearch(positions, position); wanted {
				found.Positions, found.Results = append(found.Positions, position), append(found.Results, kept.GetResults()[i])
				size += len(kept.GetResults()[i])
			}
		}
		return before >= positions[0] && size < maxSoughtBytes && ctx.Err() == nil
	})
	if state := s.Replica.State(); !state.Usable() || state.Diverged || state.History() != call.GetHistory() {
		return nil, failure.New(failure.CatchingUp, "this replica is not of that history")
	}
	return &wire.Reply{Body: wire.Marshal(found)}, err
}
