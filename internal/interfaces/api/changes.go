package api

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func (s *Server) historyRoutes() map[string]handler {
	const strand = strandRoute
	return map[string]handler{
		"GET /v1/changes":            with(s.allChanges),
		"POST /v1/changes":           with(s.allChanges),
		"GET" + strand + "/changes":  changes,
		"GET" + strand + "/history":  historyKept,
		"PUT" + strand + "/history":  with(keepHistory),
		"GET" + strand + "/position": positionAt,
		"POST" + strand + "/undo":    with(undo),
		"PUT" + strand + "/push":     with(setPushAddress),
	}
}

func historyKept(ctx context.Context, c call) (any, error) {
	opts, err := readOptions(jsonapi.Level(c.URL.Query().Get("read")))
	if err != nil {
		return nil, err
	}
	keep, err := c.strand.HistoryKept(ctx, opts...)
	return jsonapi.History{Seconds: new(int64(keep / time.Second))}, err
}

func keepHistory(ctx context.Context, c call, q jsonapi.History) (any, error) {
	if q.Seconds == nil || *q.Seconds < 0 || *q.Seconds > math.MaxInt64/int64(time.Second) {
		return nil, failure.New(failure.Invalid, `give the "seconds" for which to keep each commit, or 0 to keep none`)
	}
	return committed(c.strand.KeepHistory(ctx, time.Duration(*q.Seconds)*time.Second))
}

func parsePosition(name, text string) (strandline.Position, error) {
	position, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, failure.New(failure.Invalid, "%q is a position, not %.40q", name, text)
	}
	return position, nil
}

func positionAt(ctx context.Context, c call) (any, error) {
	t, err := time.Parse(time.RFC3339, c.URL.Query().Get("time"))
	if err != nil {
		return nil, failure.New(failure.Invalid, `"time" is like 2027-01-31T18:00:00Z, not %.40q`, c.URL.Query().Get("time"))
	}
	return committed(c.strand.PositionAt(ctx, t))
}

func undo(ctx context.Context, c call, q jsonapi.Undo) (any, error) {
	return committed(c.strand.Undo(ctx, q.Position))
}

func setPushAddress(ctx context.Context, c call, q jsonapi.PushAddress) (any, error) {
	return committed(c.strand.SetPushAddress(ctx, q.URL, q.Key))
}

// changes gives each event its position as an id, which an EventSource sends back when it reconnects.
func changes(_ context.Context, c call) (any, error) {
	parameters, err := parseQuery(c.URL)
	if err != nil {
		return nil, err
	}
	after, err := parsePosition("after", cmp.Or(c.Header.Get("Last-Event-ID"), parameters.Get("after"), "0"))
	if err != nil {
		return nil, err
	}
	follow, err := strconv.ParseBool(cmp.Or(parameters.Get("follow"), "true"))
	if err != nil {
		return nil, failure.New(failure.Invalid, `"follow" is true or false`)
	}
	return eventSource(func(ctx context.Context, e *events) error {
		commits := c.strand.Log(ctx, after)
		if follow {
			// A feed that can't begin fails the request. One that has begun waits out an outage, even in its backlog.
			for _, err := range commits {
				if err != nil {
					return err
				}
				break
			}
			e.open()
			commits = c.strand.Changes(ctx, after)
		}
		for commit, err := range commits {
			if err != nil {
				return err
			}
			e.sendWithID(jsonapi.EventCommit, strconv.FormatUint(commit.Position, 10), presentCommit("", commit))
		}
		if follow {
			return nil
		}
		e.open()
		e.send(jsonapi.EventCurrent, done)
		e.complete = true
		return nil
	}), nil
}

func (s *Server) allChanges(_ context.Context, _ call, q jsonapi.Cursors) (any, error) {
	return eventSource(func(ctx context.Context, e *events) error {
		e.open()
		for commit := range s.node.Changes(ctx, q.After) {
			if commit.Err != nil {
				e.send(jsonapi.EventEnded, jsonapi.Ended{Strand: commit.Strand, Failure: jsonapi.FailureFrom(commit.Err)})
			} else {
				e.send(jsonapi.EventCommit, presentCommit(commit.Strand, commit.Commit))
			}
		}
		return nil
	}), nil
}

func presentCommit(strand string, commit strandline.Commit) jsonapi.Commit {
	presented := jsonapi.Commit{Strand: strand, Commit: commit, Changes: make([]jsonapi.Change, len(commit.Changes))}
	named := func(values jsonapi.Named) *jsonapi.Named {
		if values == nil {
			return nil
		}
		return &values
	}
	for i, change := range commit.Changes {
		presented.Changes[i] = jsonapi.Change{Change: change, Old: named(change.Old), New: named(change.New)}
	}
	return presented
}
