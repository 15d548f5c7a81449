package strand

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/catchup"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/wire"
)

// A recovery gathers what is left of a strand in two steps. First it copies the replica that has applied most, all of
// which is known to be committed. Then it adds what a voter has only stored, since a leader acknowledges an entry before
// its followers hear of that. Of the logs that continue the first step's, it takes the one that would win an election.

const (
	// surveyTime is how long a recovery waits for other replicas to say how far they have got.
	surveyTime = 3 * time.Second
	// entriesTime and entriesBytes bound one request for stored entries. A single entry may be far larger.
	entriesTime, entriesBytes = 10 * time.Minute, 16 << 20
)

// progress is how far a replica has applied.
type progress struct {
	device roster.Device
	index  uint64
}

// survey lists the other replicas within reach, the furthest first, and among equals storage first.
func (s *Strand) survey(ctx context.Context) []progress {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	storageFirst := slices.Concat(
		s.replica.State().Roster.Active(func(d roster.Device) bool { return d.ID != s.device.Self && d.Storage }),
		s.replica.State().Roster.Active(func(d roster.Device) bool { return d.ID != s.device.Self && !d.Storage }))
	answers := make([]progress, len(storageFirst))
	var asking sync.WaitGroup
	for i, d := range storageFirst {
		asking.Go(func() {
			reply, _ := s.device.Call(ctx, d.ID, link.Urgent, s.id, &wire.Call{Request: &wire.Call_Progress{Progress: true}}, nil) // silence counts as 0
			answers[i] = progress{d, reply.GetIndex()}
		})
	}
	asking.Wait()
	slices.SortStableFunc(answers, func(a, b progress) int { return cmp.Compare(b.index, a.index) })
	return slices.DeleteFunc(answers, func(a progress) bool { return a.index == 0 })
}

// adoptCommitted brings the replica up to the furthest within reach. It names that one's member, unless it is this one or stores the strand.
func (s *Strand) adoptCommitted(ctx context.Context, answers []progress) (unvouched string, err error) {
	state := s.replica.State()
	if len(answers) == 0 || answers[0].index <= state.Index {
		return "", nil
	}
	best := answers[0]
	if !best.device.Storage && best.device.Member != s.Member() {
		unvouched = state.Roster.Members[best.device.Member].Name
	}
	defer s.copying.Store(nil)
	if err := s.fetch(ctx, catchup.Options{Trusted: func() []ids.Device { return []ids.Device{best.device.ID} }, AtLeast: best.index}); err != nil {
		return "", err
	}
	return unvouched, s.replica.Reload()
}

// adoptStored continues the draft with the best log within reach.
func (s *Strand) adoptStored(ctx context.Context, draft *replica.Draft, answers []progress) error {
	own := s.replica.Log().State()
	best, end := s.device.Self, &wire.Reply{Index: own.GetLastIndex(), Term: own.GetLastTerm()}
	for _, a := range answers {
		if !slices.ContainsFunc(draft.Config.GetSeats(), func(seat *wire.Seat) bool { return bytes.Equal(seat.GetDevice(), a.device.ID[:]) }) {
			continue
		}
		reply, err := s.askSurvivor(ctx, a.device.ID, surveyTime, &wire.Call{Request: &wire.Call_LogEnd{LogEnd: endOf(draft)}})
		if err != nil {
			return err
		}
		if cmp.Or(cmp.Compare(reply.GetTerm(), end.GetTerm()), cmp.Compare(reply.GetIndex(), end.GetIndex())) > 0 {
			best, end = a.device.ID, reply
		}
	}
	if best == s.device.Self {
		return draft.AddStored()
	}
	for draft.Index < end.GetIndex() {
		reply, err := s.askSurvivor(ctx, best, entriesTime, &wire.Call{Request: &wire.Call_LogEntries{LogEntries: endOf(draft)}})
		if err != nil {
			return err
		}
		if len(reply.GetEntries()) == 0 {
			return errLogChanged
		}
		for _, data := range reply.GetEntries() {
			e := new(raftpb.Entry)
			if err := wire.Unmarshal(data, e); err != nil {
				return err
			}
			if err := draft.Add(e); err != nil {
				return err
			}
		}
	}
	return nil
}

var errLogChanged = failure.New(failure.Overloaded, "a storage device's log changed during the recovery; try again")

func endOf(d *replica.Draft) *wire.LogAfter { return &wire.LogAfter{Index: d.Index, Term: d.Term} }

// askSurvivor calls a device that has answered the survey. Going on without it would lose what it holds, so its silence is an error.
func (s *Strand) askSurvivor(ctx context.Context, d ids.Device, patience time.Duration, call *wire.Call) (*wire.Reply, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, failure.New(failure.NoQuorum, "a storage device stopped answering during the recovery; try again"))
	defer cancel()
	return s.device.Call(ctx, d, link.Urgent, s.id, call, nil)
}

// serveLogEnd gives the log's last entry, or nothing if the log lacks the asker's.
func (s *Strand) serveLogEnd(after *wire.LogAfter) (*wire.Reply, error) {
	log := s.replica.Log()
	switch term, err := log.Term(after.GetIndex()); {
	case errors.Is(err, raft.ErrUnavailable), err == nil && term != after.GetTerm():
		return new(wire.Reply), nil
	case err != nil:
		return nil, errLogChanged
	}
	end := log.State()
	return &wire.Reply{Index: end.GetLastIndex(), Term: end.GetLastTerm()}, nil
}

// serveLogEntries gives stored entries, committed or not, to an admin.
func (s *Strand) serveLogEntries(to ids.Device, after *wire.LogAfter) (*wire.Reply, error) {
	end, err := s.serveLogEnd(after)
	if err != nil || end.GetIndex() <= after.GetIndex() {
		return new(wire.Reply), err
	}
	entries, err := s.replica.Log().Entries(after.GetIndex()+1, end.GetIndex()+1, entriesBytes)
	if err != nil {
		return nil, errLogChanged
	}
	draft, err := s.replica.Draft()
	if err != nil {
		return nil, err
	}
	defer draft.Release()
	if err := draft.AddStored(); err != nil {
		return nil, err
	}
	if err := checkStillAdmin(draft, to); err != nil {
		return nil, err
	}
	reply := new(wire.Reply)
	for _, e := range entries {
		reply.Entries = append(reply.Entries, wire.Marshal(e))
	}
	return reply, nil
}
