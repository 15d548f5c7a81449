package member

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// Sources lists the voters that can give this device data.
func (s *Strand) Sources(failed bool) []ids.Device {
	answers := s.Courier.Vouched()
	delete(answers, s.Device.Self)
	// A voter that is copying, or has yet to hear of this device, gives no progress. After a join, none has given any.
	if slices.ContainsFunc(slices.Collect(maps.Values(answers)), func(a *wire.Standing) bool { return a.GetApplied() > 0 }) {
		maps.DeleteFunc(answers, func(_ ids.Device, a *wire.Standing) bool { return a.GetApplied() == 0 })
	}
	if failed || len(answers) == 0 {
		s.ProbeSoon()
	}
	return slices.SortedFunc(maps.Keys(answers), func(a, b ids.Device) int { return cmp.Compare(s.rank(a), s.rank(b)) })
}

// rank orders voters differently on each device, so that feeds and copies are shared among them. Package maphash
// won't do: it hashes the two halves apart, and then one voter of three comes first for half of all devices.
func (s *Strand) rank(voter ids.Device) uint64 {
	return xxh3.Hash(slices.Concat(s.Device.Self[:], voter[:]))
}

// ProbeSoon asks the voters how things stand without waking them, and at most a few times a second.
func (s *Strand) ProbeSoon() {
	s.Once(&s.probing, func(ctx context.Context) {
		task.Sleep(ctx, timing.FirstRetry/10) // a request's own round is often about to leave, and will do
		s.Courier.Probe(wire.Probe_CURIOUS)
		task.Sleep(ctx, 2*max(timing.FirstRetry, s.Courier.Lag()))
	})
}

// AskReadIndex returns the leader's word of a log index that covers every commit acknowledged before the call.
func (s *Strand) AskReadIndex(ctx context.Context) (*wire.Standing, error) {
	if s.Removed() {
		return nil, s.WhyRemoved()
	}
	asked := s.Membership()
	claim, err := s.Courier.ReadIndex(ctx)
	if asked.GetJoinedAt() == 0 && (errors.Is(err, failure.Forbidden) || errors.Is(err, failure.Removed)) {
		return nil, ErrJoining // the voters answered before its redemption committed
	}
	s.HeedRemoval(asked, err)
	return claim, err
}

// ErrJoining holds back a device's requests until it knows when it joined. The leader would take them for a stranger's or a removed device's.
var ErrJoining = failure.New(failure.CatchingUp, "this device has not finished joining the strand")

// Expect says that a write is coming, so that it need not wait for a probe. It doesn't block.
func (s *Strand) Expect() {
	s.NoteNeed()
	s.Courier.Expect()
}

func (s *Strand) mayWrite() bool {
	return s.Joined() && !s.Removed() && !s.Device.Suspended.Load() && s.Context().Err() == nil
}

// Warm has the next read index ready the leader for a write, and reports whether one could be sent without that.
func (s *Strand) Warm() bool { return s.Removed() || s.Courier.Warm() }
