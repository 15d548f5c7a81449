package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func saveBackup(ctx context.Context, c call, q jsonapi.Backup) (any, error) {
	if err := checkPath(q.Path); err != nil {
		return nil, err
	}
	opts, err := readOptions(q.Read)
	if err != nil {
		return nil, err
	}
	return c.strand.Backup(ctx, q.Path, opts...)
}

// sendBackup takes no room on the node's disk, which may be full.
func (s *Server) sendBackup(ctx context.Context, c call) (any, error) {
	level, err := snapshotFreshness(c)
	if err != nil {
		return nil, err
	}
	held, err := node.Unwrap(s.node).Strand(c.strand.ID())
	if err != nil {
		return nil, err
	}
	reading, err := held.ReadForBackup(ctx, level)
	if err != nil {
		return nil, err
	}
	return download(func(w http.ResponseWriter) {
		defer reading.Release()
		stamp, _ := json.Marshal(strandline.Stamp(reading.Stamp())) // it has only numbers and flags
		w.Header().Set(jsonapi.StampHeader, string(stamp))
		w.Header().Set("Content-Type", "application/octet-stream")
		if err := held.WriteBackup(ctx, reading, w); err != nil {
			s.logger.Warn("a backup was cut short", "error", err)
			panic(http.ErrAbortHandler) // or the reply would end as a whole one does
		}
	}), nil
}

func (s *Server) recoverStrand(ctx context.Context, c call, q jsonapi.Recover) (any, error) {
	name := c.PathValue("strand")
	strand, err := s.strandCalled(ctx, name)
	switch {
	case err != nil && (q.From == "" || !errors.Is(err, failure.NotFound)):
		return nil, err
	case q.From == "" && (len(q.Remove) > 0 || q.Overrule):
		return nil, failure.New(failure.Invalid, `"remove" and "overrule" need a backup, in "from"`)
	case q.From == "":
		return strand.RecoverWith(ctx, q.RecoverOptions)
	}
	if err := checkPath(q.From); err != nil {
		return nil, err
	}
	return s.node.RecoverFrom(ctx, name, q.From, q.RecoverFromOptions)
}
