package strandline

import (
	"context"

	"github.com/strandline/strandline/internal/commit/waits"
)

// SlowCommit says where a commit spent its time at the leader. The way between the member and the leader is not in it.
type SlowCommit = waits.Commit

// Slow lists the latest 32 commits that spent 100 ms or more at the leader, newest first. The storage devices keep them in
// memory until they restart. An admin or a storage device sees everyone's, and any other member its own.
func (s *Strand) Slow(ctx context.Context) ([]SlowCommit, error) { return s.strand().Slow(ctx) }
