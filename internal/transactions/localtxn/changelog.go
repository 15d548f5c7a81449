package localtxn

import (
	"cmp"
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
	if q.GetHandover() && s.CheckMember(from) == nil && s.KeepsChangelog() {
		answer, err := s.Archive().Handover(s.Replica)
		s.MendArchiveSoon()
		return s.replyWith(from, answer, err)
	} else if q.GetHandover() {
		return s.replyWith(from, &changelogpb.Answer{Fetching: true}, nil)
	}
	if q.GetProgress() {
		answer, err := s.Archive().Progress()
		return s.replyWith(from, answer, err)
	}
	r, err := unlessClosed(s.readFor(ctx, from, 0))
	if err != nil {
		return nil, err
	}
	kept := r.Snapshot.Roster.Changelog
	floor := max(r.Snapshot.Roster.SeesChangesAfter(from), kept.From)
	if r.Release(); kept.Keep == 0 {
		return nil, changelog.ErrOff
	}
	return s.inTurn(ctx, from, promise, func(ctx context.Context) (*wire.Reply, error) {
		defer s.MendArchiveSoon()
		answer, err := s.fromArchives(ctx, q, floor)
		if !q.GetMending() && changelog.HasLeap(answer) && s.LacksLeaps(from) {
			err = errBeforeLeap
		}
		return s.replyWith(from, answer, err)
	})
}

// errBeforeLeap answers a program that counts positions back one at a time, and would take a leap for a part that is gone.
var errBeforeLeap = failure.New(failure.UpgradeRequired, "the history is whole, but the strand's positions have leapt since then, "+
	"and this device's program can't go back over that: upgrade it")

// replyWith checks the asker last, since the archive may be newer than any snapshot, and so hold its removal.
func (s *Server) replyWith(to ids.Device, answer *changelogpb.Answer, err error) (*wire.Reply, error) {
	if err = cmp.Or(s.CheckMember(to), err); err != nil {
		return nil, err
	}
	return &wire.Reply{Body: wire.Marshal(answer)}, nil
}

// fromArchives answers for all the voters, unless one of them asks. Nothing is called gone that another may have.
func (s *Server) fromArchives(ctx context.Context, q *changelogpb.Query, floor uint64) (answer *changelogpb.Answer, _ error) {
	run, err := s.Archive().Gather(s.Replica)
	switch {
	case err != nil:
	case q.GetMending() && q.GetFromStart() && q.GetBackFrom() != nil:
		return s.Archive().Lend(q, floor)
	default:
		answer, err = s.Archive().Answer(run, q, floor)
	}
	fallsShort := func() bool {
		return errors.Is(err, failure.HistoryGone) || err == nil && q.GetFromStart() && run.GetFrom().GetPosition() > floor
	}
	if q.GetMending() {
		return answer, err
	}
	if run != nil && !run.GetComplete() && fallsShort() {
		var silent int
		if run, silent, err = s.MendArchive(ctx); err == nil {
			answer, err = s.Archive().Answer(run, q, floor)
		}
		if silent > 0 && fallsShort() {
			return nil, changelog.ErrSilent
		}
	}
	if run.GetCramped() && fallsShort() || errors.Is(err, kv.ErrFull) {
		if best, silence := changelog.Refer(ctx, s.OtherArchives(), q, floor, answer); best != nil || silence != nil {
			return best, silence
		}
	}
	return answer, err
}
