package sequencer

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
)

// scripter makes up SQL. Each text that it stores repeats a tag of its own, by which a deleted one can be found in the pages.
type scripter struct {
	*rand.Rand
	names int
}

const randomTables = 5

var overhaulSeeds = flag.Int("overhauls", 3, "how many random strands to overhaul")

var tags = regexp.MustCompile(`<<\d+\.\d+>`)

func (s *scripter) pick(options ...string) string { return options[s.IntN(len(options))] }

func (s *scripter) table() string { return fmt.Sprint("t", s.IntN(randomTables)) }

func (s *scripter) name() string {
	s.names++
	return fmt.Sprint("n", s.names)
}

func (s *scripter) text() string {
	s.names++
	return fmt.Sprintf("replace(printf('%%.*c', 1 + id * 7919 %% %s, 'x'), 'x', '<<%d.' || id || '>')", s.pick("5", "100", "600", "1500"), s.names)
}

func (s *scripter) create(name string) string {
	parent := s.pick("", "", "REFERENCES t0", "REFERENCES t0 ON DELETE CASCADE", "REFERENCES t1 ON DELETE SET NULL", "REFERENCES account")
	key := s.pick("INTEGER PRIMARY KEY|", "INTEGER PRIMARY KEY AUTOINCREMENT|", "INTEGER PRIMARY KEY AUTOINCREMENT|", "INT PRIMARY KEY|", "INT PRIMARY KEY| WITHOUT ROWID")
	id, suffix, _ := strings.Cut(key, "|")
	return fmt.Sprintf("CREATE TABLE %s(id %s, parent %s, body, n DEFAULT '%s')%s", name, id, parent, strings.Repeat("d", s.IntN(3)*s.IntN(2000)), suffix)
}

func (s *scripter) insert(table string, from, count int) string {
	return fmt.Sprintf("WITH RECURSIVE c(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM c WHERE id < %d) INSERT OR IGNORE INTO %s(id, parent, body, n) SELECT id, %s, %s, id FROM c",
		from, from+count, table, s.pick("NULL", "1 + id % 3"), s.text())
}

func (s *scripter) write(most int) string {
	t, from := s.table(), 4+s.IntN(150)
	where := fmt.Sprintf(" WHERE id BETWEEN %d AND %d", from, from+s.IntN(most))
	return s.pick(s.insert(t, from, s.IntN(most)), s.insert(t, 200+s.names, s.IntN(most)), "DELETE FROM "+t+where, "UPDATE "+t+" SET body = "+s.text()+where,
		"UPDATE "+t+" SET n = n + 1"+where, fmt.Sprintf("UPDATE OR IGNORE %s SET parent = (SELECT max(id) FROM t0)%s", t, where),
		"UPDATE "+t+" SET body = upper(body)"+where, "INSERT INTO search(words) SELECT 'w' || id || ' all' FROM "+t+where,
		"REPLACE INTO boxes SELECT id, id, id + 1 FROM "+t+where, "INSERT INTO pay(payer, note) VALUES (1, zeroblob(9000))", "DELETE FROM pay WHERE id % 2")
}

func (s *scripter) definition() string {
	t, name := s.table(), s.name()
	return s.pick(
		s.create(name)+fmt.Sprintf("; INSERT INTO %s SELECT id, parent, body, n FROM %s; DROP TABLE %[2]s; PRAGMA legacy_alter_table = ON; ALTER TABLE %[1]s RENAME TO %[2]s", name, t),
		"DROP TABLE "+t+"; "+s.create(t)+"; "+s.insert(t, 1, 60),
		fmt.Sprintf("CREATE TABLE %s AS SELECT * FROM %s", name, t),
		fmt.Sprintf("CREATE INDEX %s ON %s(%s)", name, t, s.pick("body", "parent", "n, body")),
		fmt.Sprintf("ALTER TABLE %s ADD %s DEFAULT 1; UPDATE %[1]s SET %[2]s = %s; ALTER TABLE %[1]s DROP %[2]s", t, name, s.text()),
		fmt.Sprintf("CREATE TRIGGER %s AFTER INSERT ON %s BEGIN UPDATE account SET balance = balance + 1; END", name, t),
		fmt.Sprintf("CREATE VIRTUAL TABLE %s USING fts5(words); INSERT INTO %[1]s SELECT 'w' || id FROM %s", name, t),
		"SAVEPOINT s; "+s.write(150)+"; "+s.create(name)+"; "+s.insert(name, 1, 400)+"; ROLLBACK TO s; RELEASE s",
		"REINDEX "+t, "ANALYZE "+t, "INSERT INTO search(search) VALUES ('optimize')", "DELETE FROM search", s.write(150), s.write(150))
}

func (s *scripter) schema() string {
	all := []string{"CREATE VIRTUAL TABLE search USING fts5(words); CREATE VIRTUAL TABLE boxes USING rtree(id, low, high)"}
	for i := range randomTables {
		all = append(all, s.create(fmt.Sprint("t", i)))
	}
	for i := range randomTables {
		all = append(all, fmt.Sprintf("INSERT INTO t%d(id) VALUES (1), (2), (3)", i))
	}
	for i := range randomTables {
		all = append(all, s.insert(fmt.Sprint("t", i), 1, 3+s.IntN(150)))
	}
	return strings.Join(all, "; ")
}

func (s *scripter) migration() string {
	all := []string{"CREATE TABLE " + s.name() + " AS SELECT zeroblob(1100000)"} // which is too large for its first run
	for range 1 + s.IntN(4) {
		all = append(all, s.definition())
	}
	s.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return s.pick("", keysOff, keysOff) + strings.Join(all, "; ")
}

const keysOff = "PRAGMA foreign_keys = OFF; "

// plainCopy is a strand's file in plain SQLite.
type plainCopy struct {
	*sqlite3.Conn
	w    *site
	path string
}

func (w *site) plainCopy() plainCopy {
	raw, _ := w.file()
	w.sequence++
	path := filepath.Join(w.options.Temp.Dir, fmt.Sprint(w.sequence, ".db"))
	w.check(os.WriteFile(path, raw, 0o600))
	db, err := sqlite3.Open(path)
	w.check(err)
	w.check(cmp.Or(fts5.Register(db), rtree.Register(db), db.Exec("PRAGMA synchronous = OFF")))
	return plainCopy{db, w, path}
}

func (p plainCopy) close() { p.w.check(cmp.Or(p.Close(), os.Remove(p.path))) }

func (p plainCopy) query(sql string) (rows []string) {
	s, _, err := p.Prepare(sql)
	for p.w.check(err); s.Step(); {
		var row []string
		for i := range s.ColumnCount() {
			row = append(row, s.ColumnText(i))
		}
		rows = append(rows, strings.Join(row, " "))
	}
	p.w.check(s.Close())
	return rows
}

func (p plainCopy) contents() []string {
	if found := slices.Concat(p.query("PRAGMA integrity_check"), p.query("PRAGMA foreign_key_check")); !slices.Equal(found, []string{"ok"}) {
		p.w.t.Fatal(found)
	}
	const own = ` FROM sqlite_schema WHERE tbl_name NOT GLOB 'strand_*' AND tbl_name NOT GLOB 'sqlite_stat*'`
	all := p.query("SELECT name, sql" + own + " ORDER BY name")
	for _, table := range p.query("SELECT name FROM pragma_table_list WHERE type IN ('table', 'virtual') AND name IN (SELECT name" + own + ") ORDER BY name") {
		all = append(append(all, table), slices.Sorted(slices.Values(p.query("SELECT * FROM "+table)))...)
	}
	return all
}

func (p plainCopy) run(script string) error {
	p.w.check(p.Exec("PRAGMA legacy_alter_table = OFF; PRAGMA foreign_keys = " + strconv.FormatBool(!strings.HasPrefix(script, keysOff))))
	return p.Exec("BEGIN; " + script + "; COMMIT")
}

// Whatever commits around overhauls and crashes leaves what plain SQLite does in the order of the positions, and nothing that was deleted.
func TestOverhaulsAmongOtherWritesMatchPlainSQLite(t *testing.T) {
	for seed := range *overhaulSeeds {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { overhaulAtRandom(t, &scripter{Rand: rand.New(rand.NewPCG(uint64(seed), 2))}) })
		})
	}
}

func overhaulAtRandom(t *testing.T, s *scripter) {
	w := newSite(t, nil)
	if f := w.await(w.submit(s.schema())).GetFailure(); f != nil {
		t.Fatal(f)
	}
	w.settle()
	want := w.plainCopy()
	defer want.close()
	scripts := map[uint64]string{}
	for range 4 {
		migrations := map[uint64]string{}
		for range 1 + s.IntN(4)/3 {
			script := s.migration()
			migrations[w.submit(script)] = script
		}
		isOver := func() bool {
			for sequence := range migrations {
				if w.answers[sequence] == nil {
					return false
				}
			}
			return w.progress() == engine.Progress{}
		}
		for crashes := s.IntN(3); !isOver(); {
			switch draw := s.IntN(20); {
			case draw == 0 && crashes > 0:
				crashes--
				w.crash()
				for sequence, script := range migrations {
					if w.answers[sequence] == nil {
						w.send(sequence, script, 0)
					}
				}
			case draw == 1:
				now := w.plainCopy()
				now.contents()
				now.close()
			case draw < 6:
				w.step()
			default:
				w.sequence++
				sequence, script := w.sequence, s.write(6)
				w.send(sequence, script, w.s.ClockMs()+4*sweepEvery.Milliseconds())
				if v := w.await(sequence); v.GetFailure() == nil {
					scripts[v.GetPosition()] = script
				} else {
					failedAsExpected(t, v, script)
				}
			}
		}
		for sequence, script := range migrations {
			if v := w.answers[sequence]; v.GetFailure() == nil {
				scripts[v.GetPosition()] = script
			} else {
				failedAsExpected(t, v, script)
			}
		}
		for position := uint64(0); len(scripts) > 0; position++ {
			if script, committed := scripts[position]; committed {
				if err := want.run(script); err != nil {
					t.Fatal(script, "has committed, and plain SQLite says", err)
				}
				delete(scripts, position)
			}
		}
		got := w.plainCopy()
		rows, wanted := got.contents(), want.contents()
		if got.close(); !slices.Equal(rows, wanted) {
			t.Fatal("the strand's rows are not plain SQLite's, after", migrations)
		}
		w.holdsOnly(rows)
	}
}

func (w *site) holdsOnly(rows []string) {
	kept := map[string]bool{}
	for _, tag := range tags.FindAllString(strings.Join(rows, " "), -1) {
		kept[tag] = true
	}
	raw, _ := w.file()
	for _, tag := range tags.FindAll(raw, -1) {
		if !kept[string(tag)] {
			w.t.Fatalf("%s was deleted, and is still in a page", tag)
		}
	}
}

func failedAsExpected(t *testing.T, v *wire.Verdict, script string) {
	if f := v.GetFailure(); !f.Is(failure.Overloaded) && !f.Is(failure.TooLarge) && !strings.Contains(strings.ToLower(f.GetMessage()), "foreign key") {
		t.Error(script, "got", f)
	}
}
