package localtxn

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog"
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
	floor, keeps := r.Snapshot.Roster.SeesChangesAfter(from), r.Snapshot.Roster.Changelog.Keep != 0
	r.Release()
	return s.inTurn(ctx, from, promise, func() (*wire.Reply, error) {
		answer, err := s.fromArchive(ctx, q, floor)
		if keeps && (errors.Is(err, failure.HistoryGone) || errors.Is(err, kv.ErrFull)) {
			if answer = changelog.Refer(ctx, s.OtherArchives(), q, floor); answer != nil {
				err = nil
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

func (s *Server) fromArchive(ctx context.Context, q *changelogpb.Query, floor uint64) (*changelogpb.Answer, error) {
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
	return answer, err
}
