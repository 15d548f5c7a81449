package engine

import (
	"testing"

	"github.com/strandline/strandline/internal/sqltext"
)

func TestOnlyAScriptThatRecallsAcrossItsTransactionsMustStayWhole(t *testing.T) {
	const parent, child = "INSERT INTO a VALUES (NULL);", "INSERT INTO b VALUES (last_insert_rowid());"
	for script, want := range map[string]bool{
		parent + child:                                true,
		parent + `SELECT "CHANGES" ( )`:               true,
		"BEGIN;" + parent + "COMMIT;" + child:         true,
		parent + "BEGIN;" + child + "COMMIT":          true,
		parent + "BEGIN; DELETE FROM c;" + child:      true,
		parent + "CREATE TABLE n AS SELECT changes()": true,
		"BEGIN;" + parent + "SELECT total_changes()":  true,

		"BEGIN;" + parent + child + "COMMIT;" + parent:                     false,
		"BEGIN; DELETE FROM c; SELECT changes(); COMMIT":                   false,
		"CREATE TABLE changes(what); INSERT INTO changes(what) VALUES (1)": false,
		"CREATE TRIGGER t AFTER INSERT ON a BEGIN " + child + " END":       false,
	} {
		statements, err := sqltext.Split(script)
		if got := RecallsAcross(statements, nil); got != want || err != nil {
			t.Errorf("%s: got %v, %v", script, got, err)
		}
	}
}

func TestAScriptMayRecallThroughTheSchemaOrPastAnInsertOfNoRow(t *testing.T) {
	const child = "; INSERT INTO b VALUES (last_insert_rowid()); COMMIT"
	for _, c := range []struct{ definition, script string }{
		{"CREATE TRIGGER g AFTER UPDATE ON a BEGIN INSERT INTO b VALUES (changes()); END", "UPDATE a SET x = 1"},
		{"CREATE VIEW v AS SELECT last_insert_rowid()", "INSERT INTO b SELECT * FROM v"},
		{"CREATE TABLE b(x DEFAULT (total_changes()))", "INSERT INTO b DEFAULT VALUES"},
		{"CREATE TABLE a(k PRIMARY KEY) WITHOUT ROWID", "BEGIN; INSERT INTO a VALUES (1)" + child},
		{"CREATE TABLE a(k UNIQUE ON CONFLICT IGNORE)", "BEGIN; INSERT INTO a VALUES (1)" + child},
		{"CREATE TRIGGER g INSTEAD OF INSERT ON a BEGIN SELECT 1; END", "BEGIN; INSERT INTO a VALUES (1)" + child},
		{"", "BEGIN; INSERT OR IGNORE INTO a VALUES (1)" + child},
		{"", "BEGIN; INSERT INTO a VALUES (1) ON CONFLICT DO NOTHING" + child},
		{"", "BEGIN; INSERT INTO a SELECT * FROM c" + child},
		{"", "BEGIN; INSERT INTO a VALUES (1) EXCEPT VALUES (1)" + child},
	} {
		script, _ := sqltext.Cut(c.script)
		whole, _ := sqltext.Cut(c.definition + ";" + c.script)
		if !RecallsAcross(script, []string{c.definition}) || !RecallsAcross(whole, nil) {
			t.Errorf("%+v would run in parts", c)
		}
	}
}
