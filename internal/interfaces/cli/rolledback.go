package cli

import (
	"slices"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A script runs as one transaction, which commits even if the script rolls its own back. Its user must not take that for their commit.

// rollsBack reports whether a script rolls back a transaction of its own, and whether it has a write that it keeps.
func rollsBack(statements []string) (undoes, keeps bool) {
	for len(statements) > 0 {
		n, _ := engine.FirstTransaction(statements)
		if n > 1 && sqltext.Classify(statements[n-1]) == sqltext.Rollback {
			undoes = true
		} else if slices.ContainsFunc(statements[:n], func(sql string) bool { return sqltext.Writes(sql) && !new(sqltext.Session).Set(sql) }) {
			keeps = true
		}
		statements = statements[n:]
	}
	return undoes, keeps
}

func (a *app) showRolledBack(r client.Result, keeps bool) error {
	r.Columns = list(r.Columns)
	return a.answer(struct {
		client.Result
		RolledBack bool `json:"rolled_back"`
	}{r, true}, func() error {
		where := "rolled back"
		if keeps {
			where = "rolled back in part, and the rest committed at " + describeStamp(r.Stamp)
		}
		return showRows(a.stdout, r.Columns, r.Rows, r.RowsAffected, where)
	})
}
