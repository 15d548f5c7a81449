package api_test

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

func TestTheRepeatOfARequestThatARestoreHasUndoneShowsNoResults(t *testing.T) {
	t.Parallel()
	d, ctx, path := startBank(t), t.Context(), filepath.Join(t.TempDir(), "bank.db")
	requests := map[string][]hrana.Request{
		"lone writes":     {executing(debit), executing(credit), executing(balance)},
		"steps":           {batchOf(always(debit), always(overdraft), always(credit), always(balance))},
		"a script":        {scriptOf(debit, credit)},
		"a failed script": {scriptOf(debit, credit, overdraft)},
	}
	kept := d.pipeline(t, "before", requests["steps"]...)
	must(d.Strand("bank").Export(ctx, path, client.Fresh))
	for key, request := range requests {
		d.pipeline(t, key, request...)
	}
	must(d.Strand("bank").Restore(ctx, path))
	for key, request := range requests {
		for _, response := range d.pipeline(t, key, request...) {
			wantCode(t, errorOf(response.Err), failure.Undone)
			equal(t, response.Result == nil && response.Steps == nil, true)
		}
		wantCode(t, errOf(d.Strand("bank").Withdraw(ctx, key)), failure.Undone)
	}
	equal(t, told(d.pipeline(t, "before", requests["steps"]...)), told(kept))
	d.wantBalances(t, 90, 110)
}

func TestAnExportOverHTTPBearsItsMark(t *testing.T) {
	t.Parallel()
	d, dir := startBank(t), t.TempDir()
	d.pipeline(t, "eggs", executing(debit))
	must(d.Strand("bank").Export(t.Context(), filepath.Join(dir, "sent.db"), client.Fresh))
	must(must(d.node.Strand("bank")).Export(t.Context(), filepath.Join(dir, "local.db")))
	markOf := func(name string) string {
		db := must(sqlite3.Open(filepath.Join(dir, name)))
		defer db.Close()
		row, _, err := db.Prepare("SELECT position || ' ' || tenure FROM strand_export WHERE tenure != 0")
		check(err)
		defer row.Close()
		equal(t, row.Step(), true)
		return row.ColumnText(0)
	}
	equal(t, markOf("sent.db"), markOf("local.db"))
}
