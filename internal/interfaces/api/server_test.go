package api_test

import (
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestGuard(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for _, path := range []string{"/v1/status", "/strands/bank/v2", "/metrics", "/debug/pprof/heap"} {
		d.raw(t, "GET", path, "").want(t, 200)
		d.raw(t, "GET", path, "", "Host", "localhost:1", "Origin", "http://localhost:1").want(t, 200)
		d.raw(t, "GET", path, "", "Authorization", "").want(t, 401, "api.token")
		d.raw(t, "GET", path, "", "Authorization", "Bearer "+d.Token()[1:]).want(t, 401)
		d.raw(t, "GET", path, "", "Host", "localhost.example").want(t, 403)
		d.raw(t, "GET", path, "", "Origin", "http://127.0.0.1:1").want(t, 403)
		d.raw(t, "OPTIONS", path, "", "Origin", "null").want(t, 403)
	}
}

// It runs alone, since a process that another test is starting holds the server's sockets open for a moment.
func TestRestart(t *testing.T) {
	d, ctx := startBank(t), t.Context()
	token := d.Token()
	if mode := must(os.Stat(filepath.Join(d.dir, jsonapi.TokenFile))).Mode(); runtime.GOOS != "windows" && mode != 0o600 {
		t.Errorf("the token's mode is %v", mode)
	}
	next, stop := iter.Pull2(d.Strand("bank").Watch(ctx, balance))
	defer stop()
	_, err, _ := next()
	check(err)

	d.wantBalances(t, 100, 100)   // which leaves an idle connection
	check(d.server.Shutdown(ctx)) // a live query doesn't hold it up
	_, err, _ = next()
	wantCode(t, err, failure.Overloaded)
	time.Sleep(2 * time.Millisecond) // a connection used more recently isn't checked
	for _, err := range []error{errOf(client.Open(d.dir)), errOf(d.DB("bank", client.Fresh).Exec(ctx, debit))} {
		if !errors.Is(err, client.ErrNoNode) {
			t.Errorf("got %v, want ErrNoNode", err)
		}
	}

	d.serve()
	equal(t, d.Token(), token)
	d.wantBalances(t, 100, 100)
}

func TestBodiesOfVeryManySmallPartsAreRefused(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for _, body := range []string{
		`{"statements":[` + strings.Repeat(`{},`, jsonapi.MaxStatements) + `{}]}`,
		`{"sql":"SELECT ?","args":[` + strings.Repeat(`1,`, jsonapi.MaxValues) + `1]}`,
		`{"statements":[` + strings.Repeat(`{"args":[`+strings.Repeat(`1,`, 999)+`1]},`, jsonapi.MaxValues/1000+1) + `{}]}`,
		`{"sql":"` + strings.Repeat("SELECT 1;", programs.MaxProgram/9+1) + `"}`,
	} {
		d.raw(t, "POST", "/v1/strands/bank/sql", body).want(t, 413, "split it")
	}
	d.raw(t, "POST", "/v1/strands/bank/sql", `{"SQL":"SELECT ?","args":[{"base64":""}],"read":"stale","key":null}`).want(t, 200, `"stale":true`)
	d.raw(t, "POST", "/v1/strands/bank/sql", `{"statements":[{"sql":"SELECT 1","arg":[]}]}`).want(t, 400, "arg")
}

func TestARequestNamesItsOwnTimeout(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	const endless = `{"sql":"SELECT count(*) FROM generate_series(1, 1000000000000)"}`
	d.raw(t, "POST", "/v1/strands/bank/sql", endless, jsonapi.TimeoutHeader, "50").want(t, 503, "overloaded")
	d.raw(t, "POST", "/v1/strands/bank/sql", endless, jsonapi.TimeoutHeader, "5s").want(t, 400, "milliseconds")
}

func TestAConnectionThatIsNotMadeInTimeIsNoAbsentNode(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	d.Close() // so that it must dial
	wantCode(t, errOf(d.DB("bank", client.Fresh).Exec(lapsed{t.Context()}, debit)), failure.Overloaded)
}

// lapsed is a context whose deadline has passed, though its timer has yet to fire.
type lapsed struct{ context.Context } //nolint:containedctx // it is one

func (lapsed) Deadline() (time.Time, bool) { return time.Now().Add(-time.Second), true }
