package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/sql/programs"
)

const ownedSchema = `
CREATE TABLE t(id INTEGER PRIMARY KEY, a TEXT, b, n INT UNIQUE, nocase TEXT COLLATE NOCASE, parent INT REFERENCES t ON DELETE CASCADE, window INT);
CREATE TABLE k(a TEXT, n INT, b TEXT, PRIMARY KEY (n, a)) WITHOUT ROWID;
CREATE TABLE g(b TEXT, a TEXT AS (lower(b)));
CREATE TABLE spare(a TEXT, n INT, b TEXT, PRIMARY KEY (n, a)) WITHOUT ROWID;
CREATE TABLE one(a);
CREATE VIEW beneath AS SELECT * FROM t;
CREATE TRIGGER copy AFTER UPDATE OF n ON t BEGIN UPDATE k SET b = NEW.b WHERE n = OLD.n; END;
INSERT INTO t(a, n) SELECT 'nobody', 1000 + value FROM generate_series(1, 300)`

// ownViews says of each query, in which ME is the reader, whether it shows only its reader's own rows.
var ownViews = map[string]bool{
	`SELECT * FROM t WHERE a = ME`:                                                true,
	`SELECT * FROM "T" AS x WHERE ME == x.[A] OR (b = ME AND n > 2)`:              true,
	`SELECT sum(n), b FROM t x WHERE NOT n AND ME IN (a, x.b) GROUP BY b LIMIT 3`: true,
	`SELECT * FROM k WHERE (a = ME OR b = ME) AND n IN (1, 2, 3) ORDER BY n`:      true,

	`SELECT * FROM t`:                                                      false,
	`SELECT * FROM t WHERE a = ME OR n = 3`:                                false,
	`SELECT * FROM t WHERE (a = ME) = (n > 2)`:                             false,
	`SELECT * FROM t WHERE (n = 1 AND a = ME) OR (n = 2)`:                  false,
	`SELECT * FROM t WHERE NOT a = ME`:                                     false,
	`SELECT * FROM t WHERE NOT (n AND a = ME)`:                             false,
	`SELECT * FROM t WHERE a <= ME`:                                        false,
	`SELECT * FROM t WHERE a != ME`:                                        false,
	`SELECT * FROM t WHERE a = ME IS FALSE`:                                false,
	`SELECT * FROM t WHERE a = ME COLLATE NOCASE`:                          false,
	`SELECT * FROM t WHERE nocase = ME`:                                    false,
	`SELECT * FROM t WHERE n = ME`:                                         false,
	`SELECT * FROM t WHERE 'a' = ME`:                                       false,
	`SELECT * FROM t WHERE ME IN (a, ME)`:                                  false,
	`SELECT * FROM t WHERE ME NOT IN (a, b)`:                               false,
	`SELECT * FROM t WHERE n BETWEEN 0 AND a = ME`:                         false,
	`SELECT * FROM t WHERE CASE WHEN n AND a = ME AND n THEN 0 ELSE 1 END`: false,
	`SELECT * FROM t WHERE a = ME AND window OR n`:                         false,
	`SELECT lower(b) AS c FROM t WHERE c = ME`:                             false,
	`SELECT (SELECT sum(n) FROM t) FROM t WHERE a = ME`:                    false,
	`SELECT 'x' IN one FROM one WHERE a = ME`:                              false,
	`SELECT y.n FROM t, t y WHERE t.a = ME`:                                false,
	`SELECT k.n FROM t JOIN k WHERE t.a = ME`:                              false,
	`SELECT n FROM t WHERE a = ME UNION SELECT n FROM t`:                   false,
	`SELECT count(*) FILTER (WHERE a = ME), count(*) FROM t`:               false,
	`SELECT * FROM beneath WHERE a = ME`:                                   false,
	`SELECT * FROM g WHERE a = ME`:                                         false,
}

func TestAViewOfOwnRowsChangesOnlyWithARowThatItsReaderOwns(t *testing.T) {
	const ann, bob = "annannannannanna", "bobbobbobbobbobb"
	s, random := newStrand(t, ownedSchema), rand.New(rand.NewPCG(3, 3))
	read := func(view string) Outcome {
		o := s.pool.Trial(background, s.base(), member(ann, "select:"+view), script(t, "SELECT * FROM "+view), true, Budget{ListsInputs: true})
		must(t, o.Err)
		return o
	}
	shown := map[string]Outcome{}
	for query, own := range ownViews {
		view := fmt.Sprint("v", s.index)
		s.exec("CREATE VIEW " + view + " AS " + strings.ReplaceAll(query, "ME", "strand_member()"))
		if o := read(view); (o.Inputs.Own != nil) != own || own && (!o.Inputs.Personal || slices.Contains(o.Inputs.Tables, o.Inputs.Own[0])) {
			t.Errorf("%s has the inputs %+v", query, o.Inputs)
		} else if own {
			shown[view] = o
		}
	}

	followed, changed, spared := []string{"t", "k"}, 0, 0
	s.writer.TakeOwners(followed)
	changes := []string{
		`INSERT INTO t(a, b, n, parent) VALUES (W, W, N, (SELECT max(id) FROM t))`, `REPLACE INTO t(a, b, n) VALUES (W, W, 0)`, `UPDATE t SET a = W WHERE n = N`,
		`UPDATE OR REPLACE t SET n = N WHERE n = N`, `UPDATE t SET id = id + 1000 WHERE n = N`, `DELETE FROM t WHERE n = N`, `UPDATE t SET window = N`,
		`INSERT INTO k VALUES (W, N, W) ON CONFLICT DO UPDATE SET b = W`, `UPDATE OR REPLACE k SET n = N WHERE n = N`, `DELETE FROM k`,
		`REPLACE INTO spare VALUES (W, N, W); DELETE FROM k; INSERT INTO k SELECT * FROM spare`, `SAVEPOINT s; DELETE FROM k; ROLLBACK TO s; INSERT INTO one VALUES (W)`,
	}
	for range 600 {
		sql := changes[random.IntN(len(changes))]
		for strings.Contains(sql, " N") || strings.Contains(sql, "W,") || strings.Contains(sql, "W)") || strings.Contains(sql, "= W") {
			who := "'" + []string{ann, bob, "other"}[random.IntN(3)] + "'"
			for _, r := range [][2]string{{"W,", who + ","}, {"W)", who + ")"}, {"= W", "= " + who}, {" N", fmt.Sprint(" ", random.IntN(6))}} {
				sql = strings.Replace(sql, r[0], r[1], 1)
			}
		}
		if o := s.submit(admin, script(t, sql)); o.Err != nil && !strings.Contains(o.Err.Error(), "constraint") {
			t.Fatal(sql, o.Err)
		}
		rows := s.writer.TakeOwners(followed).Rows
		for view, before := range shown {
			shown[view] = read(view)
			table := before.Inputs.Own[0]
			named, differs := slices.Contains(rows, Owned{table, ann}) || slices.Contains(rows, Owned{table, Anyone}), !slices.Equal(before.Results, shown[view].Results)
			switch {
			case differs && !named:
				was, _ := programs.DecodeResults(before.Results)
				t.Fatalf("%s has changed %s from %v, and its owners are %v", sql, view, was, rows)
			case differs:
				changed++
			case !named:
				spared++
			}
		}
	}
	if changed < 100 || spared < 1000 {
		t.Errorf("%d views changed, and %d needed no run", changed, spared)
	}
}
