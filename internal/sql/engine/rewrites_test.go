package engine

import (
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/sql/programs"
)

func TestRowsThatWereReadAndChangedAreNamedWhateverTheSQL(t *testing.T) {
	for _, kind := range []string{"", "WITHOUT ROWID"} {
		s := newStrand(t, `CREATE TABLE account(name TEXT PRIMARY KEY, twice AS (2 * balance), balance INT, photo) `+kind+`;
			INSERT INTO account VALUES ('ada', 10, x'00'), ('ben', 20, NULL), ('cy', 30, 1.5)`)
		var subject uint64
		rewritten := func(statements ...string) []uint32 {
			tx, err := s.pool.Speculate(t.Context(), programs.NewProxy(admin).Record, s.base(), s.base(), admin)
			must(t, err)
			for _, sql := range statements {
				_, _, err := tx.Run(t.Context(), programs.Statement{SQL: sql})
				must(t, err)
			}
			tx.Close()
			subject = tx.Subject()
			return tx.Rewritten()
		}
		both := rewritten("SELECT balance FROM account WHERE name = 'ada'", "SELECT * FROM account WHERE name = 'ben'",
			"UPDATE account SET balance = 9 WHERE name = 'ada'", "UPDATE account SET balance = 21 WHERE name = 'ben'")
		if len(both) != 2 || both[0] == both[1] {
			t.Fatalf("%s: two rows are named %v", kind, both)
		}
		if got := rewritten("SELECT * FROM account WHERE name < 'c'", "UPDATE account SET balance = 15"); !slices.Equal(got, both) {
			t.Errorf("%s: other statements name them %v, not %v", kind, got, both)
		}
		if got := rewritten("SELECT name FROM account", "UPDATE account SET balance = balance + 1"); len(got) != 0 {
			t.Errorf("%s: balances that were not read are named %v", kind, got)
		}
		subjectOf := func(name string) uint64 {
			rewritten("SELECT * FROM account", "UPDATE account SET balance = 1 WHERE name IN ('ada', '"+name+"')")
			return subject
		}
		before := subjectOf("ben")
		s.exec("UPDATE account SET balance = balance + 1")
		if subjectOf("ben") != before || subjectOf("cy") == before {
			t.Errorf("%s: a subject should stand for the rows, whatever their balances", kind)
		}
	}
}
