package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/sql/programs"
)

func spellChanges(changes []RowChange) (spelt []string) {
	for _, r := range changes {
		spelt = append(spelt, fmt.Sprintf("%v, with %d and %d values: %x", r.Table.Name, len(r.Old), len(r.New), r.appendValues(nil)))
	}
	slices.Sort(spelt)
	return spelt
}

// checkRecordOf runs a script, and holds its record to the difference of the pages. It reports whether that had rows.
func (s *testStrand) checkRecordOf(text string) bool {
	s.t.Helper()
	before := s.head.clone()
	s.writer.BeginStep()
	_ = s.try(admin, text) // a failure must leave an empty record
	step := s.writer.TakeSteps()[0]
	d, err := DifferenceOf(background, before, s.head, programs.EveryValue())
	must(s.t, err)
	recorded, err := DecodeChanges(step.Rows)
	must(s.t, err)
	if got, want := spellChanges(recorded), spellChanges(d.Rows); !step.Unrecorded && !slices.Equal(got, want) {
		s.t.Fatalf("%s\nrecorded %.200q\n but did %.200q", text, got, want)
	}
	footprint := programs.DecodeFootprint(step.Footprint)
	narrowed, err := DifferenceOf(background, before, s.head, footprint)
	if got, want := spellChanges(narrowed.Rows), spellChanges(d.Rows); err != nil || !slices.Equal(got, want) {
		s.t.Fatalf("%s\nby its footprint did %.200q (%v)\n but in fact %.200q", text, got, err, want)
	}
	for _, r := range slices.DeleteFunc(d.Rows, func(r RowChange) bool { return r.Old == nil }) {
		value := r.Written(nil)
		columns := value.Columns
		if columns == nil {
			columns = []string{"any column"}
		}
		for _, column := range columns {
			if value.Columns = []string{column}; !slices.ContainsFunc(footprint, value.Meets) {
				s.t.Fatalf("%s\nthe footprint %v lacks %s of %v", text, footprint, column, r)
			}
		}
	}
	return len(recorded) > 0
}

func TestARecordHasTheValuesThatAQueryGaveARowOlderThanItsColumn(t *testing.T) {
	for _, column := range []string{
		"TEXT DEFAULT 9.99", "TEXT DEFAULT 1.5", "VARCHAR(9) DEFAULT -0.10", "TEXT DEFAULT (+1e3)", "REAL DEFAULT 2", "REAL DEFAULT '2'", "INT DEFAULT 2.0",
		"DEFAULT 2.0", "NUMERIC DEFAULT '1.0'", "DEFAULT plum", `DEFAULT "fig"`, "TEXT DEFAULT true", "DEFAULT x''", "DEFAULT NULL", "INT DEFAULT (CAST('7' AS REAL))",
	} {
		for _, table := range []string{"(id INTEGER PRIMARY KEY, v AS (1), n)", "(n, v AS (1), id PRIMARY KEY) WITHOUT ROWID"} {
			s := newStrand(t, "CREATE TABLE t"+table+"; INSERT INTO t(id) VALUES (1), (2); ALTER TABLE t ADD c "+column)
			if !s.checkRecordOf("DELETE FROM t WHERE id = 1") || !s.checkRecordOf("UPDATE t SET n = 1") {
				t.Errorf("no rows were recorded with %s", column)
			}
		}
	}
	newStrand(t, "CREATE TABLE t(a INT) STRICT; INSERT INTO t VALUES (1); ALTER TABLE t ADD c ANY DEFAULT '2.0'").checkRecordOf("DELETE FROM t")
}

func TestARecordIsTheDifferenceBetweenItsStates(t *testing.T) {
	const schema = `CREATE TABLE plain(a, b TEXT UNIQUE ON CONFLICT REPLACE, c REAL);
		CREATE TABLE keyed(twice AS (n * 2), id INTEGER PRIMARY KEY, n INT CHECK (n < 9), note);
		CREATE TABLE child(parent REFERENCES keyed ON DELETE SET NULL ON UPDATE CASCADE);
		CREATE TABLE Bare(v, loud AS (upper(name)), weight REAL, name TEXT COLLATE NOCASE, PRIMARY KEY (name, weight)) WITHOUT ROWID;
		CREATE VIRTUAL TABLE words USING fts5(body); CREATE VIRTUAL TABLE spans USING rtree(id, low, high);
		CREATE TRIGGER adopt AFTER INSERT ON keyed BEGIN INSERT INTO child VALUES (NEW.id); UPDATE bare SET v = NEW.n; END`
	writes := []string{ // each # becomes a digit
		"INSERT INTO plain(a, b, c) VALUES (#, 'b#', #)", "UPDATE plain SET rowid = rowid + 1## WHERE b = 'b#'", "UPDATE plain SET (a, c) = (a + 0.0, #)", "DELETE FROM plain",
		"REPLACE INTO keyed(id, n) VALUES (#, #)", "UPDATE OR IGNORE keyed SET n = n + #", "DELETE FROM keyed WHERE n = #", "UPDATE OR REPLACE keyed SET id = # WHERE n = #",
		"REPLACE INTO bare(v, weight, name) VALUES (#, #, 'a')", "INSERT INTO bare(v, weight, name) VALUES (#, #, 'A') ON CONFLICT DO UPDATE SET v = #",
		"UPDATE OR REPLACE bare SET name = upper(name), weight = # WHERE v < #", "DELETE FROM bare WHERE v < #",
		"REPLACE INTO plain(rowid, a) SELECT (value - 20) << #*6, zeroblob(#00) FROM generate_series(1, 40)", "UPDATE keyed SET note = printf('%9000d', #)",
		"INSERT INTO words VALUES ('plum #')", "DELETE FROM words WHERE rowid = #", "REPLACE INTO spans VALUES (#, #, 1#)",
	}
	trials := []string{
		"", "DELETE FROM keyed;", "ALTER TABLE plain DROP a; UPDATE plain SET c = 1#; ALTER TABLE plain ADD a;",
		"ALTER TABLE plain RENAME TO old; CREATE TABLE plain(a, b, c); INSERT INTO plain(rowid, a) SELECT rowid, 1 FROM old;",
		"DROP TABLE bare; CREATE TABLE bare(name, weight, v, PRIMARY KEY (name, weight)) WITHOUT ROWID;", "DROP TABLE words; CREATE VIRTUAL TABLE words USING fts5(body);",
	}
	migrations := []string{"ALTER TABLE plain ADD x### TEXT DEFAULT #.#0", "ALTER TABLE bare ADD x### REAL DEFAULT #", "DROP TABLE words; CREATE VIRTUAL TABLE words USING fts5(body)"}
	for seed := range uint64(4) {
		s, random, recorded := newStrand(t, schema), rand.New(rand.NewPCG(seed, 0)), 0
		pick := func(from []string) string { return from[random.IntN(len(from))] }
		for range 100 {
			text := pick(writes) + ";" + pick(writes) + ";"
			switch random.IntN(12) {
			case 0:
				text += pick(migrations) + ";"
			case 1, 2, 3:
				text += "SAVEPOINT s;" + pick(trials) + pick(writes) + "; ROLLBACK TO s; RELEASE s;"
			}
			for text += pick(writes); strings.Contains(text, "#"); {
				text = strings.Replace(text, "#", fmt.Sprint(random.IntN(10)), 1)
			}
			if s.checkRecordOf(text) {
				recorded++
			}
		}
		if recorded < 40 {
			t.Errorf("seed %d recorded the rows of only %d commits", seed, recorded)
		}
	}
}

func TestTheNamesOfColumnsDoNotCountTowardsADifferencesSize(t *testing.T) {
	s := newStrand(t, "CREATE TABLE t("+strings.Repeat("n", 4000)+")")
	before := s.head.clone()
	s.exec("INSERT INTO t SELECT value FROM generate_series(1, 10000)")
	if d, err := DifferenceOf(background, before, s.head, programs.EveryValue()); err != nil || len(d.Rows) != 10000 {
		t.Errorf("it has %d rows: %v", len(d.Rows), err)
	}
}
