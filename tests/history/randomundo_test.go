package history_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline"
)

// grid models two tables of two columns, of which only the second has row ids. A row is there if its cells are.
type (
	cell struct{ table, row, column int }
	grid map[cell]int
)

const (
	gridRows   = 8
	gridSchema = "CREATE TABLE t0(c0, id PRIMARY KEY, c1) WITHOUT ROWID; CREATE TABLE t1(id INTEGER PRIMARY KEY, c0, c1)"
)

func (g grid) String() string {
	var rows [][]int
	for i := range 2 * gridRows {
		if first, ok := g[cell{i / gridRows, i % gridRows, 0}]; ok {
			rows = append(rows, []int{i / gridRows, i % gridRows, first, g[cell{i / gridRows, i % gridRows, 1}]})
		}
	}
	return fmt.Sprint(rows)
}

// modelled is a commit. written has the cells that it overwrote or deleted, and replaced those of the rows that it deleted.
type modelled struct {
	position          strandline.Position
	before, after     grid
	written, replaced map[cell]bool
	migrates          bool
	// undone is the commit that it reverses, and undo the one that has reversed it.
	undone, undo *modelled
}

func (m *modelled) deleteRow(table, row int) {
	for column := range 2 {
		if _, ok := m.after[cell{table, row, column}]; ok {
			delete(m.after, cell{table, row, column})
			m.written[cell{table, row, column}], m.replaced[cell{table, row, column}] = true, true
		}
	}
}

// addStatement models one more, and returns its SQL. Values are few, so that many writes change nothing.
func (m *modelled) addStatement(random *rand.Rand) string {
	c, value := cell{random.IntN(2), random.IntN(gridRows), random.IntN(2)}, random.IntN(3)
	switch kind := random.IntN(40); {
	case kind == 0:
		for i := range 2 * gridRows {
			m.written[cell{c.table, i / 2, i % 2}], m.migrates = true, true
		}
		return fmt.Sprintf("ALTER TABLE t%d ADD x%d", c.table, random.Uint64())
	case kind < 6:
		m.deleteRow(c.table, c.row)
		return fmt.Sprintf("DELETE FROM t%d WHERE id = %d", c.table, c.row)
	case kind < 18:
		m.deleteRow(c.table, c.row)
		m.after[cell{c.table, c.row, 0}], m.after[cell{c.table, c.row, 1}] = value, value
		return fmt.Sprintf("REPLACE INTO t%d(id, c0, c1) VALUES (%d, %d, %[3]d)", c.table, c.row, value)
	}
	if _, ok := m.after[c]; ok {
		m.after[c], m.written[c] = value, true
	}
	return fmt.Sprintf("UPDATE t%d SET c%d = %d WHERE id = %d", c.table, c.column, value, c.row)
}

func (m *modelled) changed() (cells []cell) {
	for i := range 4 * gridRows {
		c := cell{i / 2 / gridRows, i / 2 % gridRows, i % 2}
		was, had := m.before[c]
		if is, has := m.after[c]; was != is || had != has {
			cells = append(cells, c)
		}
	}
	return cells
}

// canBeUndone reports whether no later commit that still counts has written a value which this one changed.
func (m *modelled) canBeUndone(later []*modelled, now grid) bool {
	return !m.migrates && m.undo == nil && m.changed() != nil && !slices.ContainsFunc(m.changed(), func(c cell) bool {
		_, left := m.after[c]
		_, there := now[c]
		return left != there || slices.ContainsFunc(later, func(l *modelled) bool {
			cancelled := l.undo != nil || l.undone != nil && l.undone.position > m.position
			return !cancelled && (l.written[c] || m.replaced[c] && l.written[cell{c.table, c.row, 1 - c.column}])
		})
	})
}

func (m *modelled) reverse(mistake *modelled) {
	m.undone, mistake.undo = mistake, m
	for _, c := range mistake.changed() {
		_, m.written[c] = m.after[c]
		if value, ok := mistake.before[c]; ok {
			m.after[c] = value
		} else {
			delete(m.after, c)
		}
	}
}

func TestAnUndoSucceedsExactlyIfItHarmsNoLaterCommit(t *testing.T) {
	for seed := range uint64(3) {
		tell(t, gridSchema, func(s story) {
			random, now, undone := rand.New(rand.NewPCG(seed, 0)), grid{}, 0
			var commits []*modelled
			for range 300 {
				next := &modelled{before: now, after: maps.Clone(now), written: map[cell]bool{}, replaced: map[cell]bool{}}
				if i := len(commits) - 1 - random.IntN(10); i < 0 || commits[i].undone != nil || random.IntN(2) == 0 {
					next.position = s.write(strings.Join([]string{next.addStatement(random), next.addStatement(random)}, ";"))
				} else {
					var err error
					next.position, err = s.Admin.Undo(s.Context(), commits[i].position)
					refused := errors.Is(err, strandline.ErrConflict) || errors.Is(err, strandline.ErrInvalid)
					if can := commits[i].canBeUndone(commits[i+1:], now); can && err != nil || !can && !refused {
						s.Fatalf("with seed %d, undoing %d gave %v", seed, commits[i].position, err)
					} else if refused {
						continue
					}
					next.reverse(commits[i])
					undone++
				}
				commits, now = append(commits, next), next.after
				s.shows("SELECT 0, id, c0, c1 FROM t0 UNION ALL SELECT 1, id, c0, c1 FROM t1 ORDER BY 1, 2", now.String())
			}
			if undone < 20 {
				s.Errorf("seed %d undid only %d commits", seed, undone)
			}
		})
	}
}
