package api

import (
	"context"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func (s *Server) nodeStatus(ctx context.Context, _ call) (any, error) { return s.node.Status(ctx) }

func (s *Server) doctor(ctx context.Context, _ call) (any, error) {
	return jsonapi.Findings{Findings: list(s.node.Doctor(ctx))}, nil
}

func (s *Server) health(ctx context.Context, _ call) (any, error) { return s.node.Health(ctx) }

func strandDoctor(ctx context.Context, c call) (any, error) {
	return jsonapi.Findings{Findings: list(c.strand.Doctor(ctx))}, nil
}

func slowCommits(ctx context.Context, c call) (any, error) {
	commits, err := c.strand.Slow(ctx)
	return jsonapi.SlowCommits{Commits: list(commits)}, err
}

func (s *Server) listStrands(ctx context.Context, _ call) (any, error) {
	status, err := s.node.Status(ctx)
	return jsonapi.Strands{Strands: list(status.Strands)}, err
}

func (s *Server) create(ctx context.Context, _ call, q jsonapi.Create) (any, error) {
	if err := checkPath(q.From); q.From != "" && err != nil {
		return nil, err
	}
	strand, err := s.node.Create(ctx, q.Name, q.CreateOptions)
	if err != nil {
		return nil, err
	}
	return statusOfNew(ctx, strand)
}

// statusOfNew is the reply to a request that has created or joined a strand.
func statusOfNew(ctx context.Context, s *strandline.Strand) (strandline.Status, error) {
	status, err := s.Status(ctx)
	if err != nil {
		err = failure.Unfinished(err, "this device is now in %q, but can't report on it: %v", s.Name(), err)
	}
	return status, err
}

func (s *Server) join(ctx context.Context, c call, q jsonapi.Join) (any, error) {
	join := func(ctx context.Context) (strandline.Status, error) {
		strand, err := s.node.Join(ctx, q.Link, q.JoinOptions)
		if err != nil {
			return strandline.Status{}, err
		}
		return statusOfNew(ctx, strand)
	}
	if !wantsEvents(c.Request) {
		ctx, cancel := s.untilStopping(ctx)
		defer cancel()
		return join(ctx)
	}
	return eventSource(func(ctx context.Context, e *events) error {
		q.Progress = func(p strandline.Progress) { e.send(jsonapi.EventProgress, p) }
		status, err := join(ctx)
		if err == nil {
			e.send(jsonapi.EventJoined, status)
			e.complete = true
		}
		return err
	}), nil
}

func (s *Server) forget(_ context.Context, c call) (any, error) {
	return done, s.node.Forget(c.PathValue("strand"))
}

func strandStatus(ctx context.Context, c call) (any, error) { return c.strand.Status(ctx) }

func export(ctx context.Context, c call, q jsonapi.Export) (any, error) {
	if err := checkPath(q.Path); err != nil {
		return nil, err
	}
	if q.At != nil {
		return strandline.Stamp{Position: *q.At}, c.strand.ExportAt(ctx, q.Path, *q.At)
	}
	opts, err := readOptions(q.Read)
	if err != nil {
		return nil, err
	}
	return c.strand.Export(ctx, q.Path, opts...)
}

func restore(ctx context.Context, c call, q jsonapi.Restore) (any, error) {
	if q.At != nil && q.Path != "" {
		return nil, failure.New(failure.Invalid, `give "path" or "at", and not both`)
	} else if q.At != nil {
		return committed(c.strand.RestoreAt(ctx, *q.At))
	}
	if err := checkPath(q.Path); err != nil {
		return nil, err
	}
	position, err := c.strand.Restore(ctx, q.Path)
	return jsonapi.Committed{Position: position}, err
}
