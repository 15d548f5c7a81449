package api_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

func TestOnlyRowsThatWereSentAreValidated(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	wanted := client.SQL("UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance")
	unwanted := wanted
	unwanted.NoRows = true
	for _, level := range []client.Level{client.Fresh, client.Remote} {
		for _, c := range []struct {
			request hrana.Request
			want    failure.Code
		}{
			{request: hrana.Request{Op: hrana.Execute, Stmt: unwanted}},
			{request: sequence(wanted.SQL + ";" + wanted.SQL)},
			{request: batchOf(hrana.Step{Stmt: unwanted}, hrana.Step{If: hrana.After(0), Stmt: unwanted})},
			{batchOf(hrana.Step{Stmt: unwanted}, hrana.Step{If: hrana.After(0), Stmt: wanted}), failure.Conflict},
			{batchOf(hrana.Step{Stmt: wanted}, hrana.Step{If: hrana.After(0), Stmt: unwanted}), failure.Conflict},
		} {
			db := d.DB("bank", level)
			open, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Requests: []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL("BEGIN IMMEDIATE")}, c.request}}, "")
			check(err)
			must(db.Exec(t.Context(), wanted.SQL))
			end, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Baton: open.Baton, Requests: []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL("COMMIT")}}}, "")
			if check(err); c.want == "" {
				equal(t, end.Responses[0].Err, nil)
			} else {
				wantCode(t, errorOf(end.Responses[0].Err), c.want)
			}
		}
	}
	d.wantBalances(t, 100+2*(5+5), 100)
}
