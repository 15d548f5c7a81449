package engine

import "testing"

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
		statements, err := Split(script)
		if got := RecallsAcross(statements); got != want || err != nil {
			t.Errorf("%s: got %v, %v", script, got, err)
		}
	}
}
