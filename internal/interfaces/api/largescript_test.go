package api_test

import (
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

func TestRowsThatNobodySeesDoNotMakeAScriptTooLarge(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	db := d.DB("bank", client.Fresh)
	must(db.Exec(t.Context(), "CREATE TRIGGER noted AFTER UPDATE ON accounts BEGIN INSERT INTO ledger VALUES ('line', last_insert_rowid()); END"))
	check(pipe(t, d, "bank", sequence("INSERT INTO accounts VALUES (NULL, 0);"+strings.Repeat("SELECT zeroblob(15e6);", 5)+credit)))
	equal(t, must(db.Exec(t.Context(), "SELECT * FROM ledger")).Rows(), [][]any{{"line", int64(3)}})
}

func TestAScriptThatPassesALimitKeepsNothing(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	wantCode(t, pipe(t, d, "bank", sequence(debit+"; INSERT INTO ledger VALUES ('a', zeroblob(2e7));"+credit)), failure.TooLarge)
	d.wantBalances(t, 100, 100)
}
