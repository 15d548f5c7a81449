package engine

import (
	"slices"

	"github.com/strandline/strandline/internal/sql/caps"
)

// AUTOINCREMENT promises that no id is given twice, and readers keep cursors by it. So a restore must not take a counter back,
// though the mistake that it undoes may itself have dropped, renamed or reset the counter. Each of those therefore leaves a row
// in lostCounters:
//
//   - highest is what the counter had reached under the name, when it was lost at position.
//   - renamed_to is the name under which it went on, or "".
//
// A restore undoes the ids of those that were lost after its file was made. It marks them as owed in owedCounters,
// and the next table of that name must start above them.
//
// Without a restore the rows have no effect, and dropping a table resets its counter as in SQLite.

const (
	lostCounters, owedCounters = "strand_private_lost_counters", "strand_private_counters"
	// Earlier releases kept lost counters among the owed ones, with no position.
	createCounters = `CREATE TABLE IF NOT EXISTS strand_private_counters(name TEXT COLLATE NOCASE, renamed_to TEXT COLLATE NOCASE,
  highest INT NOT NULL, owed INT NOT NULL, PRIMARY KEY(name, renamed_to)) WITHOUT ROWID;
CREATE TABLE strand_private_lost_counters(name TEXT COLLATE NOCASE, renamed_to TEXT COLLATE NOCASE,
  highest INT NOT NULL, position INT, PRIMARY KEY(name, renamed_to, position)) WITHOUT ROWID`
	dateCounters = `INSERT INTO strand_private_lost_counters SELECT name, renamed_to, highest, ? FROM strand_private_counters`
	oweCounters  = `WITH RECURSIVE lost AS (SELECT * FROM strand_private_lost_counters WHERE position > ?),
			heirs(name, heir) AS (SELECT name, name FROM lost UNION SELECT h.name, c.renamed_to FROM heirs h JOIN lost c ON c.name = h.heir)
		INSERT INTO strand_private_counters SELECT h.name, '', max(c.highest), 1 FROM heirs h JOIN lost c ON c.name = h.heir GROUP BY h.name
		ON CONFLICT DO UPDATE SET highest = max(iif(owed, highest, 0), excluded.highest), owed = 1`
)

// counter is a row of sqlite_sequence.
type counter struct {
	row, value int64
	name       string
}

// hasTable asks SQLite's own copy of the schema, since reading it for each statement would make a long migration quadratic.
func (c *conn) hasTable(name string) bool {
	_, _, _, _, _, err := c.db.TableColumnMetadata("main", name, "") //nolint:dogsled // only its failure matters
	return err == nil
}

func (c *conn) counters() (counters []counter, _ error) {
	if !c.hasTable("sqlite_sequence") {
		return nil, nil
	}
	rows, err := c.query(`SELECT rowid, CAST(seq AS INTEGER), name FROM main.sqlite_sequence`)
	for _, row := range rows {
		counters = append(counters, counter{integer(row[0]), integer(row[1]), text(row[2])})
	}
	return counters, err
}

// countersAtRisk returns the counters before a statement, if that can drop, rename or lower one.
func (c *conn) countersAtRisk(p *prepared) ([]counter, error) {
	if p.DropsTable() == "" && !p.Reparses && !slices.Contains(p.writes, "sqlite_sequence") {
		return nil, nil
	}
	return c.counters()
}

// followCounters follows a statement that has succeeded.
func (c *conn) followCounters(p *prepared, before []counter) error {
	if len(before) > 0 {
		if err := c.keepLostCounters(before); err != nil {
			return err
		}
	}
	if (p.ListsColumns || p.Reparses) && !p.Temporary {
		return c.raiseCounters()
	}
	return nil
}

// keepLostCounters records those of the earlier counters that a statement has changed.
func (c *conn) keepLostCounters(before []counter) error {
	after, err := c.counters()
	if err != nil {
		return err
	}
	byRow := map[int64]counter{}
	for _, now := range after {
		byRow[now.row] = now
	}
	for _, was := range before {
		now := byRow[was.row]
		if now.name == was.name && now.value >= was.value {
			continue
		}
		if err := c.keepCounter(was, now.name); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) keepCounter(was counter, renamedTo string) error {
	return inTurn(c.createCounters,
		func() error {
			return c.exec(`DELETE FROM strand_private_lost_counters WHERE name = ? AND renamed_to = ? AND highest <= ?`, was.name, renamedTo, was.value)
		},
		func() error {
			return c.exec(`INSERT OR IGNORE INTO strand_private_lost_counters VALUES(?, ?, ?, ?)`, was.name, renamedTo, was.value, int64(c.world.own))
		})
}

func (c *conn) createCounters() error {
	if c.hasTable(lostCounters) {
		return nil
	}
	if err := c.exec(createCounters); err != nil {
		return err
	}
	return c.exec(dateCounters, int64(c.world.own))
}

// restoreCounters ends a restore, whose own statements have left a row for each counter that the strand had.
func (c *conn) restoreCounters() error {
	if !c.hasTable(owedCounters) {
		return nil
	}
	return inTurn(c.createCounters, func() error { return c.exec(oweCounters, int64(min(c.restored.Shared(), c.world.own-1))) }, c.raiseCounters)
}

// raiseCounters pays what is owed to the tables that now exist.
func (c *conn) raiseCounters() error {
	if !c.hasTable(owedCounters) {
		return nil
	}
	owed, err := c.query(`SELECT name, max(highest) FROM strand_private_counters WHERE owed GROUP BY name`)
	if err != nil {
		return err
	}
	defer c.db.SetLastInsertRowID(c.db.LastInsertRowID())
	clear(c.tables)
	for _, row := range slices.DeleteFunc(owed, func(row []any) bool { return !c.hasTable(text(row[0])) }) {
		t, err := c.describeTable(caps.Fold(text(row[0])))
		if err == nil && t.autoIncrement {
			err = c.raiseCounter(t.name, integer(row[1]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) raiseCounter(table string, least int64) error {
	return inTurn(
		func() error {
			return c.exec(`INSERT INTO main.sqlite_sequence SELECT name, 0 FROM main.sqlite_schema t
				WHERE type = 'table' AND name = ? COLLATE NOCASE AND NOT EXISTS (SELECT 1 FROM main.sqlite_sequence WHERE name = t.name)`, table)
		},
		func() error {
			return c.exec(`UPDATE main.sqlite_sequence SET seq = ?2 WHERE name = ?1 COLLATE NOCASE AND CAST(seq AS INTEGER) < ?2`, table, least)
		},
		func() error { return c.exec(`UPDATE strand_private_counters SET owed = 0 WHERE name = ?`, table) })
}
