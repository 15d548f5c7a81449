package api_test

import (
	"errors"
	"iter"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/api/client"
	"github.com/strandline/strandline/internal/api/jsonapi"
	"github.com/strandline/strandline/internal/failure"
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

func TestRestart(t *testing.T) {
	t.Parallel()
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
