package sequencer

import (
	"context"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/wire"
)

// Along one history a session keeps its row for ever, and its highest number never falls. So the sessions of two states
// can prove that one doesn't descend from the other, however far apart they are. They can't prove that it does:
// a device that runs on through a rollback takes its session past the numbers that were lost.

const (
	sessionsPerQuery = 1024
	// The other rows of the table have an id below 1, or a name of another length than a [shortName].
	selectSessions = `SELECT id, name, state FROM strand_private_sessions WHERE id > ? AND length(name) = 16 ORDER BY id LIMIT ?`
)

// LacksVerdicts reports whether a later state is sure to lack a verdict that an earlier one holds.
func LacksVerdicts(ctx context.Context, pool *engine.Pool, earlier, later pages.Source) (bool, error) {
	before, err := pool.NewWriter(earlier) // a shared connection would remember pages that may be no replica's
	if err != nil {
		return false, err
	}
	defer before.Close()
	now, err := pool.NewWriter(later)
	if err != nil {
		return false, err
	}
	defer now.Close()
	for after := int64(0); ctx.Err() == nil; {
		held, last, err := highestNumbers(before, after)
		if err != nil || len(held) == 0 {
			return false, err
		}
		kept, _, err := highestNumbers(now, after)
		if err != nil {
			return false, err
		}
		for name, highest := range held {
			if kept[name] < highest {
				return true, nil
			}
		}
		after = last
	}
	return false, context.Cause(ctx)
}

// highestNumbers returns, by name, those of the next sessions after a row, and the last one's row.
func highestNumbers(w *engine.Writer, after int64) (highest map[string]uint64, last int64, err error) {
	var rows [][]any
	if err := w.System(func(s engine.System) (err error) {
		rows, err = s.Query(selectSessions, after, int64(sessionsPerQuery))
		return err
	}); err != nil {
		return nil, 0, err
	}
	highest = make(map[string]uint64, len(rows))
	for _, row := range rows {
		var s wire.Session
		if err := decodeSession(column[[]byte](row, 2), &s); err != nil {
			return nil, 0, err
		}
		last, highest[string(column[[]byte](row, 1))] = column[int64](row, 0), s.GetHighest()
	}
	return highest, last, nil
}
