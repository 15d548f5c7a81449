package sequencer

import (
	"errors"
	"testing"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// changer returns a pool, and a way to change pages with it.
func changer(t *testing.T) (*engine.Pool, func(pages.Source, func(programs.System) error) pages.Source) {
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(pool.Close)
	return pool, func(base pages.Source, fn func(programs.System) error) pages.Source {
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
}

func TestTenuresShowWhetherAStateDescendsFromAnother(t *testing.T) {
	pool, change := changer(t)
	// Each tenure commits as many times, and is named after the one before.
	after := func(s State, name, tenures, commits uint64) State {
		return State{Pages: change(s.Pages, func(sys programs.System) (err error) {
			for i := range tenures {
				err = errors.Join(err, addTenure(sys, name+i, s.Position+i*commits))
			}
			return err
		}), Position: s.Position + tenures*commits}
	}
	upgraded := State{Pages: change(pages.Empty{}, CreateTables), Position: 10} // an earlier release left no rows
	backup := after(upgraded, 1, 1, 5)
	held := after(backup, 1, 1, 5)
	old := after(held, 2, 2*maxTenures, 1)
	for name, c := range map[string]struct {
		earlier, later State
		descends       bool
	}{
		"the same tenure":                  {backup, held, true},
		"later tenures":                    {held, after(held, 2, 3, 5), true},
		"as many as are kept":              {held, after(held, 2, maxTenures-1, 1), true},
		"more than are kept":               {held, after(held, 2, maxTenures, 1), false},
		"after rows have been dropped":     {old, after(old, 1e6, 3, 1), true},
		"rolled back within its tenure":    {held, after(backup, 2, 3, 50), false},
		"rolled back, with no commit yet":  {held, backup, false},
		"rolled back to before its tenure": {held, after(upgraded, 2, 3, 50), false},
		"across the upgrade":               {upgraded, held, true},
		"rolled back across the upgrade":   {State{Pages: upgraded.Pages, Position: 11}, held, false},
		"long after the upgrade":           {upgraded, old, false},
	} {
		if descends, err := Descends(t.Context(), pool, c.earlier, c.later); err != nil || descends != c.descends {
			t.Errorf("%s: got %v, %v", name, descends, err)
		}
	}
	change(old.Pages, func(sys programs.System) error {
		if kept, _ := lastTenures(sys, 1e6); len(kept) != maxTenures {
			t.Errorf("%d rows are kept", len(kept))
		}
		for position, want := range map[uint64]uint64{held.Position: 0, old.Position - 1: 2 * maxTenures, old.Position: 2*maxTenures + 1} {
			if name, err := TenureAt(sys, position); name != want || err != nil {
				t.Errorf("position %d is of tenure %d (%v)", position, name, err)
			}
		}
		return nil
	})
	if grown := old.Pages.Count() - upgraded.Pages.Count(); grown*pages.Size > 80<<10 {
		t.Errorf("the rows take %d pages", grown)
	}
}

func TestSessionsShowALostVerdictWhereverItsRowIs(t *testing.T) {
	const sessions = 2*sessionsPerQuery + 1
	pool, change := changer(t)
	store := func(sys programs.System, row int64, name int, highest uint64) error {
		s := &session{row: row, name: shortName(nil, []byte{byte(name), byte(name >> 8)})}
		s.Highest = highest
		return s.store(sys)
	}
	base := change(pages.Empty{}, func(sys programs.System) error {
		err := CreateTables(sys)
		for name := range sessions {
			err = errors.Join(err, store(sys, 0, name, 5))
		}
		return err
	})
	raise := func(row int64) pages.Source {
		return change(base, func(sys programs.System) error { return store(sys, row, 0, 6) })
	}
	add := func(name int) pages.Source {
		return change(base, func(sys programs.System) error { return store(sys, 0, name, 1) })
	}
	// A chunk's name is its id, which can be as long as a session's name.
	staged := change(base, func(sys programs.System) error { return sys.Exec(insertChunk, int64(-1e14), []byte{2, 16, 9}) })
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
		if descends, err := Descends(t.Context(), pool, State{Pages: c.earlier}, State{Pages: c.later}); err != nil || descends == c.lacks {
			t.Errorf("%s: got %v, %v", name, descends, err)
		}
	}
}
