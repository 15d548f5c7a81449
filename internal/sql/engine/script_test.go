package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

func TestSplit(t *testing.T) {
	const trigger = "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; DELETE FROM t; END"
	for text, want := range map[string][]string{
		"":                      nil,
		" ;; -- nothing; \n/*;": nil,
		sqltext.ByteOrderMark + "SELECT 1;\r\nSELECT 2 -- two\r\n": {"SELECT 1", "SELECT 2"},
		"SELECT ';''', \";\", [;], `;` /* ; */;;SELECT $a(;)":      {"SELECT ';''', \";\", [;], `;`", "SELECT $a(;)"},
		"BEGIN; " + trigger + "; END":                              {"BEGIN", trigger, "END"},
	} {
		got, err := sqltext.Split(text)
		must(t, err)
		equal(t, got, want)
	}
	_, err := sqltext.Split("SELECT 1;\n\nSELECT 'a;")
	wantFailure(t, err, failure.SQL, "line 3")

	for text, want := range map[string]bool{
		"": false, "SELECT 1": false, "SELECT 1; -- done": true, "SELECT 1; SELECT ';": false,
		trigger: false, trigger[:len(trigger)-3]: false, trigger + ";": true,
	} {
		if sqltext.Complete(text) != want {
			t.Errorf("Complete(%q) = %v", text, !want)
		}
	}
}

func TestClassify(t *testing.T) {
	for sql, want := range map[string]sqltext.Kind{
		"-- nothing": sqltext.Empty, "begin": sqltext.BeginDeferred, "BEGIN DEFERRED TRANSACTION;": sqltext.BeginDeferred,
		"BEGIN IMMEDIATE": sqltext.BeginImmediate, "begin exclusive": sqltext.BeginImmediate,
		"BEGIN TRANSACTION READONLY": sqltext.BeginReadOnly, "BEGIN READ ONLY": sqltext.BeginReadOnly,
		"/**/COMMIT": sqltext.Commit, "END TRANSACTION": sqltext.Commit, "ROLLBACK;": sqltext.Rollback,
		"ROLLBACK TRANSACTION TO SAVEPOINT a": sqltext.Savepoint, "SAVEPOINT a": sqltext.Savepoint, "RELEASE 'a'": sqltext.Savepoint,
		"PRAGMA foreign_keys=OFF;": sqltext.ForeignKeysOff, "pragma main.foreign_keys('no')": sqltext.ForeignKeysOff, "PRAGMA foreign_keys = 1": sqltext.ForeignKeysOn,
		"PRAGMA foreign_keys": sqltext.Other, "BEGIN; DELETE FROM t": sqltext.Other, "COMMIT nonsense": sqltext.Other, "SELECT 1": sqltext.Other,
	} {
		if got := sqltext.Classify(sql); got != want {
			t.Errorf("Classify(%q) = %v, want %v", sql, got, want)
		}
	}
	for sql, want := range map[string]bool{
		"SELECT replace(a, b, c)": false, "WITH replace AS (SELECT 1) SELECT 1": false, "EXPLAIN DELETE FROM t": false,
		"PRAGMA user_version": false, "PRAGMA table_info(t)": false,
		"WITH a(x) AS (SELECT (1)), b AS (SELECT 2) DELETE FROM t": true, "PRAGMA user_version = 2": true, "DROP TABLE t": true,
	} {
		if sqltext.Writes(sql) != want {
			t.Errorf("Writes(%q) = %v", sql, !want)
		}
	}
}

func TestSplitRefusesACommentThatSwallowsLines(t *testing.T) {
	for script, swallows := range map[string]bool{
		"SELECT 1;\r-- next\r\r  SELECT 2;":   true,
		"DELETE FROM t -- some\rWHERE a":      true,
		"SELECT 1; -- next\r\nSELECT 2;":      false,
		"SELECT 1;\rSELECT '--\rx'; -- end\r": false,
	} {
		if _, err := sqltext.Split(script); (err != nil) != swallows {
			t.Errorf("%q: %v", script, err)
		}
	}
}
