package strand

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/waits"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/caps"
)

// Slow asks every voter for the slow commits that it has led, and returns the latest, newest first. One answer is enough.
func (s *Strand) Slow(ctx context.Context) (commits []waits.Commit, _ error) {
	asking, cancel := context.WithTimeout(ctx, timing.Answer)
	defer cancel()
	voters := s.Voters()
	lists, errs := make([][]waits.Commit, len(voters)), make([]error, len(voters))
	var calls task.Group
	for i, voter := range voters {
		calls.Go(func() {
			reply, err := s.local.Call(asking, voter, link.Urgent, &wire.Call{Request: &wire.Call_Slow{Slow: true}})
			if errs[i] = err; err == nil && json.Unmarshal(reply.GetBody(), &lists[i]) != nil {
				errs[i] = failure.New(failure.Invalid, "the storage members run a release that keeps no record of slow commits")
			}
		})
	}
	calls.Wait()
	if !slices.Contains(errs, nil) {
		refusals := slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, context.DeadlineExceeded) })
		return nil, cmp.Or(ctx.Err(), cmp.Or(refusals...), error(failure.New(failure.NoQuorum, "none of the storage members has answered")))
	}
	commits = slices.Concat(lists...)
	slices.SortFunc(commits, func(a, b waits.Commit) int { return cmp.Compare(b.Position, a.Position) })
	return commits[:min(len(commits), waits.Kept)], nil
}

// serveSlow shows who has committed, and when, only to admins and storage devices. Other members see their own.
func (r *Router) serveSlow(from ids.Device) (*wire.Reply, error) {
	members := r.Replica.State().Roster
	if members == nil {
		return nil, replica.ErrCopying
	}
	member, can, err := members.Authority(from)
	if err != nil {
		return nil, err
	}
	commits := r.waits.Of(r.ID)
	if !can.Has(caps.Admin) && !can.Has(caps.Storage) {
		commits = slices.DeleteFunc(commits, func(c waits.Commit) bool { return c.Member != member })
	}
	body, err := json.Marshal(commits)
	return &wire.Reply{Body: body}, err
}
