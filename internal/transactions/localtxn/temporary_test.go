package localtxn_test

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/sql/sqltext"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// withScratch begins an admin's transaction, which makes a temporary table and runs a script.
func (w *world) withScratch(o txn.Options, script string) *txn.Tx {
	tx := must(w.voters[0].Transactions().Begin(w.Context(), o))
	w.Cleanup(tx.Close)
	must(tx.RunAll(w.Context(), statements(must(sqltext.Split("CREATE TEMP TABLE scratch(n); "+script))...)))
	return tx
}

func TestWritingOnlyTemporaryTablesNeverConflicts(t *testing.T) {
	simulate(t, func(w *world) {
		for _, o := range []txn.Options{declared, onAVoter} {
			for _, last := range [][]string{nil, {balance}} {
				tx := w.withScratch(o, "CREATE INDEX by_n ON scratch(n); CREATE TEMP VIEW v AS SELECT 1; DROP VIEW v; DELETE FROM scratch; "+balance)
				filled := must(w.run(tx, "INSERT INTO scratch SELECT balance FROM account"))
				w.exec(debit)
				if _, _, err := tx.FinishWith(w.Context(), statements(last...)); err != nil {
					w.Errorf("%+v, ending with %q: %v", o, last, err)
				}
				if count, err := tx.RowsAffected(w.Context(), filled); count != 2 {
					w.Errorf("it inserted %d rows: %v", count, err)
				}
			}
		}
	})
}

func TestCopyingAMapToATemporaryTableNeverConflicts(t *testing.T) {
	simulate(t, func(w *world) {
		w.exec("CREATE VIRTUAL TABLE places USING rtree(id, a, b)", "INSERT INTO places VALUES (1, 0, 1)")
		tx := w.withScratch(declared, "INSERT INTO scratch SELECT id FROM places; "+balance)
		w.exec(debit)
		must(tx.Finish(w.Context(), true))
	})
}

func TestALastingWriteBesideTemporaryOnesIsCommitted(t *testing.T) {
	const noise, later = "SELECT count(*) FROM noise", "SELECT count(*) FROM sqlite_schema WHERE name = 'later'"
	for script, once := range map[string]string{
		"INSERT INTO noise VALUES (1); INSERT INTO scratch VALUES (1)":                                      noise,
		"INSERT INTO scratch VALUES (1); INSERT INTO noise SELECT * FROM scratch":                           noise,
		"CREATE TEMP TABLE later(n); INSERT INTO later VALUES (1); DROP TABLE later; CREATE TABLE later(n)": later,
		"SAVEPOINT a; INSERT INTO scratch VALUES (1); ROLLBACK TO a; INSERT INTO main.noise VALUES (1)":     noise,
		"DROP TABLE items":                            "SELECT count(*) = 0 FROM sqlite_schema WHERE name = 'items'",
		"INSERT INTO funnel VALUES (1)":               noise,
		"INSERT INTO search VALUES ('word')":          "SELECT count(*) FROM search('word')",
		"CREATE TABLE later AS SELECT * FROM scratch": later,
		"CREATE INDEX later ON noise(n)":              later,
		"ALTER TABLE items RENAME TO later":           later,
		"PRAGMA user_version = 1":                     "PRAGMA user_version",
	} {
		for _, o := range []txn.Options{declared, onAVoter} {
			t.Run(fmt.Sprint(o.Freshness, script), func(t *testing.T) {
				simulate(t, func(w *world) {
					w.exec("CREATE VIRTUAL TABLE search USING fts5(body)", "CREATE VIEW funnel AS SELECT n FROM noise",
						"CREATE TRIGGER pour INSTEAD OF INSERT ON funnel BEGIN INSERT INTO noise VALUES (new.n); END")
					must(w.withScratch(o, script).Finish(w.Context(), true))
					w.want(once, "[[1]]")
				})
			})
		}
	}
}

func TestATemporaryWriteThatIsSentWithTheCommitNeverConflicts(t *testing.T) {
	simulate(t, func(w *world) {
		keyed := declared
		keyed.Key = "k"
		for _, o := range []txn.Options{onAVoter, keyed} {
			for _, last := range [][]string{{"INSERT INTO Scratch VALUES (1)"}, {"CREATE TEMP TABLE more(n)", "DELETE FROM more", "DROP TABLE scratch"}, {balance}} {
				tx := w.withScratch(o, balance)
				w.exec(debit)
				if _, _, err := tx.FinishWith(w.Context(), statements(last...)); err != nil {
					w.Errorf("%+v, ending with %q: %v", o, last, err)
				}
			}
		}
		for _, o := range []txn.Options{onAVoter, keyed} { // a name that only looks temporary
			_, _, err := w.withScratch(o, "DROP TABLE scratch").FinishWith(w.Context(), statements("CREATE TABLE scratch(n)", "INSERT INTO scratch VALUES (1)"))
			if w.want("SELECT count(*) FROM scratch", "[[1]]"); err != nil {
				w.Error(err)
			}
			w.exec("DROP TABLE scratch")
		}
	})
}
