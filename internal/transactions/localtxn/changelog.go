package localtxn

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/state/member"
)

// Changelog answers a query about earlier commits. It is a fresh read, so it has all that were acknowledged before it began.
func (s *Server) Changelog(ctx context.Context, from ids.Device, query []byte, promise member.Promise) (*wire.Reply, error) {
	q := new(changelogpb.Query)
	if wire.Unmarshal(query, q) != nil {
		return nil, failure.New(failure.Invalid, "the query is malformed")
	}
	r, err := s.readFor(ctx, from, 0)
	if err != nil {
		return nil, err
	}
	floor := r.Snapshot.Roster.SeesChangesAfter(from)
	r.Release()
	return s.inTurn(ctx, from, promise, func() (*wire.Reply, error) {
		run, err := s.Archive().Gather(s.Replica)
		if err != nil {
			return nil, err
		}
		answer, err := s.Archive().Answer(run, q, floor)
		if run != nil && !run.GetComplete() && !q.GetMending() && (q.GetFromStart() || errors.Is(err, failure.HistoryGone)) {
			if run, err = s.MendArchive(ctx); err == nil {
				answer, err = s.Archive().Answer(run, q, floor)
			}
		}
		if err != nil {
			return nil, err
		}
		// The run may be newer than the snapshot, and so hold the asker's removal.
		if err := s.CheckMember(from); err != nil {
			return nil, err
		}
		return &wire.Reply{Body: wire.Marshal(answer)}, nil
	})
}
