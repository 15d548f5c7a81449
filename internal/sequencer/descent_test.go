package sequencer

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/pages"
)

func TestSessionsShowALostVerdictWhereverItsRowIs(t *testing.T) {
	const sessions = 2*sessionsPerQuery + 1
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(pool.Close)
	change := func(base pages.Source, fn func(engine.System) error) pages.Source {
		w, err := pool.NewWriter(base)
		if err == nil {
			defer w.Close()
			err = w.System(fn)
		}
		if err != nil {
			t.Fatal(err)
		}
		changes, _ := w.Cut()
		return pages.Overlay{Base: base, Changes: changes}
	}
	store := func(sys engine.System, row int64, name int, highest uint64) error {
		s := &session{row: row, name: shortName(nil, []byte{byte(name), byte(name >> 8)})}
		s.Highest = highest
		return s.store(sys)
	}
	base := change(pages.Empty{}, func(sys engine.System) error {
		err := CreateTables(sys)
		for name := range sessions {
			err = errors.Join(err, store(sys, 0, name, 5))
		}
		return err
	})
	raise := func(row int64) pages.Source {
		return change(base, func(sys engine.System) error { return store(sys, row, 0, 6) })
	}
	add := func(name int) pages.Source {
		return change(base, func(sys engine.System) error { return store(sys, 0, name, 1) })
	}
	// A chunk's name is its id, which can be as long as a session's name.
	staged := change(base, func(sys engine.System) error { return sys.Exec(insertChunk, int64(-1e14), []byte{2, 16, 9}) })
	for name, c := range map[string]struct {
		earlier, later pages.Source
		lacks          bool
	}{
		"the same":                   {base, base, false},
		"a later verdict":            {base, raise(2), false},
		"a later session":            {base, add(sessions), false},
		"a chunk that has gone":      {staged, base, false},
		"lost in the first row":      {raise(2), base, true},
		"lost after the first query": {raise(sessionsPerQuery + 2), base, true},
		"lost in the last row":       {raise(sessions + 1), base, true},
		"a lost session":             {add(sessions), base, true},
		"another in its row":         {add(sessions), add(sessions + 1), true},
	} {
		if lacks, err := LacksVerdicts(t.Context(), pool, c.earlier, c.later); err != nil || lacks != c.lacks {
			t.Errorf("%s: got %v, %v", name, lacks, err)
		}
	}
}
