package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// HistoryKept returns for how long the strand keeps its commits.
func (s *Strand) HistoryKept(ctx context.Context, level Level) (time.Duration, error) {
	reply, err := call[struct{ Seconds int64 }](ctx, s.client, http.MethodGet, s.path+"/history?read="+string(level), nil)
	return time.Duration(reply.Seconds) * time.Second, err
}

// KeepHistory changes that.
func (s *Strand) KeepHistory(ctx context.Context, keep time.Duration) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPut, "/history", jsonapi.History{Seconds: new(int64((keep + time.Second - 1) / time.Second))})
}

// Changes yields the commits after a position and, if asked to go on, each new one.
func (s *Strand) Changes(ctx context.Context, after strandline.Position, goOn bool) iter.Seq2[jsonapi.Commit, error] {
	return func(yield func(jsonapi.Commit, error) bool) {
		for commit, err := range follow[jsonapi.Commit](ctx, s.client, http.MethodGet, fmt.Sprint(s.path, "/changes?after=", after, "&follow=", goOn), nil) {
			if err == nil && commit.Position == 0 || !yield(commit, err) { // only the event that ends the feed has no position
				return
			}
		}
	}
}

// PositionAt returns the position of the last commit that is no later than a time.
func (s *Strand) PositionAt(ctx context.Context, t time.Time) (strandline.Position, error) {
	return s.commit(ctx, http.MethodGet, "/position?time="+t.UTC().Format(time.RFC3339Nano), nil)
}

// ExportAt is Export at an earlier position.
func (s *Strand) ExportAt(ctx context.Context, path string, position strandline.Position) (strandline.Stamp, error) {
	return s.export(ctx, path, fmt.Sprint("at=", position), &position)
}

// RestoreAt puts the tables back as they were at a position.
func (s *Strand) RestoreAt(ctx context.Context, position strandline.Position) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPost, "/restore", jsonapi.Restore{At: &position})
}

// Undo reverses one commit.
func (s *Strand) Undo(ctx context.Context, position strandline.Position) (strandline.Position, error) {
	return s.commit(ctx, http.MethodPost, "/undo", jsonapi.Undo{Position: position})
}
