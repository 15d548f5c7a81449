package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/failure"
)

func TestSplit(t *testing.T) {
	const trigger = "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; DELETE FROM t; END"
	for text, want := range map[string][]string{
		"":                      nil,
		" ;; -- nothing; \n/*;": nil,
		byteOrderMark + "SELECT 1;\r\nSELECT 2 -- two\r\n":    {"SELECT 1", "SELECT 2"},
		"SELECT ';''', \";\", [;], `;` /* ; */;;SELECT $a(;)": {"SELECT ';''', \";\", [;], `;`", "SELECT $a(;)"},
		"BEGIN; " + trigger + "; END":                         {"BEGIN", trigger, "END"},
	} {
		got, err := Split(text)
		must(t, err)
		equal(t, got, want)
	}
	_, err := Split("SELECT 1;\n\nSELECT 'a;")
	wantFailure(t, err, failure.SQL, "line 3")

	for text, want := range map[string]bool{
		"": false, "SELECT 1": false, "SELECT 1; -- done": true, "SELECT 1; SELECT ';": false,
		trigger: false, trigger[:len(trigger)-3]: false, trigger + ";": true,
	} {
		if Complete(text) != want {
			t.Errorf("Complete(%q) = %v", text, !want)
		}
	}
}

func TestClassify(t *testing.T) {
	for sql, want := range map[string]Kind{
		"-- nothing": Empty, "begin": BeginDeferred, "BEGIN DEFERRED TRANSACTION;": BeginDeferred,
		"BEGIN IMMEDIATE": BeginImmediate, "begin exclusive": BeginImmediate,
		"BEGIN TRANSACTION READONLY": BeginReadOnly, "BEGIN READ ONLY": BeginReadOnly,
		"/**/COMMIT": Commit, "END TRANSACTION": Commit, "ROLLBACK;": Rollback,
		"ROLLBACK TRANSACTION TO SAVEPOINT a": Savepoint, "SAVEPOINT a": Savepoint, "RELEASE 'a'": Savepoint,
		"PRAGMA foreign_keys=OFF;": ForeignKeysOff, "pragma main.foreign_keys('no')": ForeignKeysOff, "PRAGMA foreign_keys = 1": ForeignKeysOn,
		"PRAGMA foreign_keys": Other, "BEGIN; DELETE FROM t": Other, "COMMIT nonsense": Other, "SELECT 1": Other,
	} {
		if got := Classify(sql); got != want {
			t.Errorf("Classify(%q) = %v, want %v", sql, got, want)
		}
	}
	for sql, want := range map[string]bool{
		"SELECT replace(a, b, c)": false, "WITH replace AS (SELECT 1) SELECT 1": false, "EXPLAIN DELETE FROM t": false,
		"PRAGMA user_version": false, "PRAGMA table_info(t)": false,
		"WITH a(x) AS (SELECT (1)), b AS (SELECT 2) DELETE FROM t": true, "PRAGMA user_version = 2": true, "DROP TABLE t": true,
	} {
		if Writes(sql) != want {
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
		if _, err := Split(script); (err != nil) != swallows {
			t.Errorf("%q: %v", script, err)
		}
	}
}
