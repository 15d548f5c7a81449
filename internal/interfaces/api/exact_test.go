package api_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

const (
	latinName  = "CAST(x'5A6FEB' AS TEXT)"
	latinQuery = "SELECT " + latinName
	castAdvice = "AS BLOB"
)

func (d *device) post(t *testing.T, body string) reply {
	t.Helper()
	return d.raw(t, "POST", "/v1/strands/bank/sql", body)
}

func TestJSONNeverAltersText(t *testing.T) {
	t.Parallel()
	const exact = `{"base64":"Wm/r","text":true}`
	d := startBank(t)
	must(must(d.node.Strand("bank")).KeepHistory(t.Context(), time.Hour))
	d.post(t, `{"sql": "`+latinQuery+`"}`).want(t, 400, `"invalid"`, castAdvice)
	d.post(t, `{"statements": [{"sql": "`+latinQuery+`"}, {"sql": "SELECT 1"}], "read": "stale"}`).want(t, 400, castAdvice, `"statement":1`)
	d.raw(t, "GET", "/v1/strands/bank/watch?sql="+url.QueryEscape(latinQuery), "").want(t, 400, castAdvice)

	got := d.post(t, `{"sql": "INSERT INTO ledger VALUES (`+latinName+`, 1) RETURNING id"}`)
	got.want(t, 200, exact)
	var committed struct{ Position int }
	check(json.Unmarshal([]byte(got.body), &committed))
	d.raw(t, "GET", fmt.Sprint("/v1/strands/bank/changes?follow=false&after=", committed.Position-1), "").want(t, 200, exact)
	d.post(t, `{"sql": "SELECT amount, CAST(id AS BLOB) FROM ledger WHERE id = ?", "args": [`+exact+`]}`).want(t, 200, `[[1,{"base64":"Wm/r"}]]`)
	d.post(t, `{"sql": "SELECT ?1, hex(?1)", "args": ["a\u0000\ufffd"]}`).want(t, 200, "[[\"a\\u0000\uFFFD\",\"6100EFBFBD\"]]")
}

func TestJSONRoundsNoInteger(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for number, want := range map[string]string{
		"9223372036854775807": "9223372036854775807", "9223372036854775808": "9223372036854775808.0", "18446744073709552000": "18446744073709551616.0",
		"9223372036854775809.0": "9223372036854775808.0", "9223372036854775809": "", "-18446744073709551615": "",
	} {
		if got := d.post(t, `{"sql": "SELECT ?", "args": [`+number+`]}`); want == "" {
			got.want(t, 400, "would be rounded")
		} else {
			got.want(t, 200, "[["+want+"]]")
		}
	}
}

func TestHranaNeverAltersText(t *testing.T) {
	t.Parallel()
	devices := startEachKindOfDevice(t)
	direct := devices[0].DB("bank", client.Fresh)
	for _, d := range devices {
		for _, level := range []client.Level{client.Fresh, client.Remote} {
			ctx, db := t.Context(), d.DB("bank", level)
			wantCode(t, errOf(db.Exec(ctx, latinQuery)), failure.Invalid)
			got, _ := runBatch(t, db, "", chain("BEGIN", latinQuery, "COMMIT"))
			equal(t, got[:len("ok invalid")], "ok invalid")

			// What has committed is not called a failure.
			bytes := [][]any{{[]byte("Zo\xeb")}}
			equal(t, must(db.Exec(ctx, credit+" RETURNING "+latinName)).Rows(), bytes)
			for _, key := range []string{"", fmt.Sprint(d.dir, level)} {
				equal(t, must(db.Batch(ctx, key, client.SQL(credit), client.SQL(latinQuery))).Rows(), bytes)
			}

			// Nor does a write that was said to be skipped commit.
			tx := db.BeginImmediate()
			equal(t, must(tx.Exec(ctx, "UPDATE accounts SET balance = balance RETURNING "+latinName)).Rows()[:1], bytes)
			wantCode(t, errOf(tx.Run(ctx, client.SQL(latinQuery), client.SQL(debit))), failure.Invalid)
			_, _ = tx.Commit(ctx) // which fails if the debit has been undone
			devices[0].wantBalances(t, 100, 130)
			must(direct.Exec(ctx, "UPDATE accounts SET balance = 100"))
		}
	}
}
