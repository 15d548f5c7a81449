package sequencer

import (
	"cmp"
	"context"
	"slices"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// State is a strand's pages at a position.
type State struct {
	Pages    pages.Source
	Position uint64
	// Recovered says that a recovery lies between it and the earlier state. It needn't hold that one's verdicts, such as
	// that on the closing itself, since devices ask for those again.
	Recovered bool
}

// Tenure is [TenureAt] for the state's own position.
func (s State) Tenure(pool *engine.Pool) (name uint64, err error) {
	w, err := pool.NewWriter(s.Pages) // a shared connection would remember pages that may be no replica's
	if err != nil {
		return 0, err
	}
	defer w.Close()
	err = w.System(func(sys programs.System) (err error) {
		name, err = TenureAt(sys, s.Position)
		return err
	})
	return name, err
}

// Spans returns the positions that the state's latest tenures committed, without those that were leapt over.
func (s State) Spans(pool *engine.Pool) (spans []*changelogpb.Span, _ error) {
	const latest, recoveryLeap = 128, 1 << 32
	w, err := pool.NewWriter(s.Pages)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	tenures, err := tenuresIn(w, latest)
	next := tenure{from: s.Position}
	for _, t := range slices.Backward(tenures) {
		if last := next.from; t.from < last && last-t.from < recoveryLeap && !t.isLeapOf(next) {
			spans = append(spans, &changelogpb.Span{Tenure: t.name, First: t.from + 1, Last: last})
		}
		next = t
	}
	slices.Reverse(spans)
	return spans, err
}

// Descends reports whether a state that is further on in the log holds every commit and verdict of an earlier one.
// It says no if they are too many tenures apart to tell.
func Descends(ctx context.Context, pool *engine.Pool, earlier, later State) (bool, error) {
	if later.Position < earlier.Position {
		return false, nil
	}
	before, err := pool.NewWriter(earlier.Pages) // a shared connection would remember pages that may be no replica's
	if err != nil {
		return false, err
	}
	defer before.Close()
	now, err := pool.NewWriter(later.Pages)
	if err != nil {
		return false, err
	}
	defer now.Close()
	own, err := tenuresIn(before, 1)
	if err != nil {
		return false, err
	}
	theirs, err := tenuresIn(now, maxTenures)
	if err != nil || !continues(theirs, cmp.Or(own...), earlier.Position) {
		return false, err
	}
	if later.Recovered {
		return true, nil
	}
	lacks, err := lacksVerdicts(ctx, before, now)
	return err == nil && !lacks, err
}

func tenuresIn(w *engine.Writer, n int64) (tenures []tenure, err error) {
	err = w.System(func(s programs.System) (err error) {
		tenures, err = lastTenures(s, n)
		return err
	})
	return tenures, err
}

const (
	sessionsPerQuery = 1024
	// The other rows of the table have an id below 1, or a name of another length than a [shortName].
	selectSessions = `SELECT id, name, state FROM strand_private_sessions WHERE id > ? AND length(name) = 16 ORDER BY id LIMIT ?`
)

// lacksVerdicts covers what tenures don't: rejections, and the commits of earlier releases. Along one history a session keeps
// its row for ever, and its highest number never falls. That can only disprove descent, since a device that runs on through
// a rollback takes its session past the numbers that were lost.
func lacksVerdicts(ctx context.Context, before, now *engine.Writer) (bool, error) {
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
	err = w.System(func(s programs.System) (err error) {
		highest, last, err = highestNumbersIn(s, after)
		return err
	})
	return highest, last, err
}

func highestNumbersIn(sys programs.System, after int64) (highest map[string]uint64, last int64, _ error) {
	rows, err := sys.Query(selectSessions, after, int64(sessionsPerQuery))
	if err != nil {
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
