package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

func TestARepeatedKeyedCommitIsNotSaidToBeRolledBack(t *testing.T) {
	t.Parallel()
	db := startBank(t).DB("bank", client.Fresh)
	send := func(baton, sql string) (string, error) {
		reply, _, err := db.Pipeline(t.Context(), hrana.Pipeline{Baton: baton, Requests: []hrana.Request{{Op: hrana.Execute, Stmt: client.SQL(sql)}}}, "order-1")
		if err != nil {
			return "", err
		}
		return reply.Baton, errorOf(reply.Responses[0].Err)
	}
	begun := must(send("", "BEGIN"))
	written := must(send(begun, debit))
	wantCode(t, errOf(send(begun, debit)), failure.SnapshotExpired) // it can't have committed
	must(send(written, "COMMIT"))
	wantCode(t, errOf(send(written, "COMMIT")), failure.UnknownOutcome)

	set := must(send("", "PRAGMA foreign_keys = OFF"))
	wantCode(t, errOf(send(set, credit)), failure.Invalid) // the key is used, and now the baton is too
	wantCode(t, errOf(send(set, credit)), failure.UnknownOutcome)
	wantCode(t, errOf(send("expired", "COMMIT")), failure.SnapshotExpired)
}

func TestTheNativeClientIsRidOfAnExpiredBaton(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	reply, _, err := d.DB("bank", client.Fresh).Pipeline(t.Context(), asNative("forgotten", debit), "")
	check(err)
	equal(t, reply.Baton, "")
	equal(t, reply.Responses[0].Steps[0].Err.Code, hrana.StreamExpired)
	d.wantBalances(t, 100, 100)
}

func TestTheNativeClientCanPrepareItsWayOutOfAnExpiredBaton(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	describe := func(sql, version string) reply {
		body := fmt.Sprintf(`{"baton":"open-forgotten","requests":[{"type":"describe","sql":%q}]}`, sql)
		return d.raw(t, http.MethodPost, "/strands/bank/v3/pipeline", body, "X-Libsql-Client-Version", version)
	}
	for _, sql := range []string{"rollback", "begin", "BEGIN IMMEDIATE"} {
		describe(sql, "libsql-remote-0.9").want(t, http.StatusOK, `"baton":"open-forgotten"`, `"type":"describe"`) // so the rest of the lost transaction still fails
		describe(sql, "another").want(t, http.StatusOK, `"baton":"open-forgotten"`, `"type":"describe"`)
	}
	for _, sql := range []string{"commit", "rollback to s", debit} {
		describe(sql, "libsql-remote-0.9").want(t, http.StatusBadRequest, hrana.StreamExpired)
	}
}
