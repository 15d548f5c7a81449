package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// The moments at which a connection can break.
const (
	never int32 = iota
	beforeTheNodeHears
	afterTheNodeAnswers
)

// openBehindProxy returns a shell whose next POST breaks at the moment that is then in breaks.
func openBehindProxy(t *testing.T, breaks *atomic.Int32) (*shell, *strandline.Strand, *bytes.Buffer) {
	t.Helper()
	ok := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	node, err := strandline.Open(strandline.Config{Dir: dir, Listen: "127.0.0.1:0"})
	ok(err)
	t.Cleanup(func() { node.Close() })
	strand, err := node.Create(t.Context(), "s", strandline.CreateOptions{})
	ok(err)
	_, err = strand.Exec(t.Context(), "CREATE TABLE t(n CHECK (n > 0))")
	ok(err)
	server, err := api.Serve(node, api.Config{Dir: dir})
	ok(err)
	t.Cleanup(func() { ok(server.Shutdown(context.Background())) })
	target, err := url.Parse(server.URL())
	ok(err)
	forward := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || breaks.Load() == never {
			forward.ServeHTTP(w, r)
			return
		}
		if breaks.Swap(never) == afterTheNodeAnswers {
			forward.ServeHTTP(httptest.NewRecorder(), r)
		}
		panic(http.ErrAbortHandler)
	}))
	t.Cleanup(proxy.Close)
	ok(os.WriteFile(filepath.Join(dir, jsonapi.AddressFile), []byte(proxy.URL), 0o600))
	out := new(bytes.Buffer)
	s := &shell{app: &app{stdout: out, stderr: new(bytes.Buffer), data: dir}, name: "s"}
	s.node, err = s.connect(t.Context())
	ok(err)
	return s, strand, out
}

func TestAWriteWhoseConnectionBreaksIsSettled(t *testing.T) {
	const insert, rejected = "INSERT INTO t VALUES (7) RETURNING n * 11;", "INSERT INTO t VALUES (0);"
	for name, c := range map[string]struct {
		breaks       int32
		queue        bool
		before, last string
		want         error
		shows        string
		rows         int
	}{
		"a statement that was lost":     {breaks: beforeTheNodeHears, last: insert, shows: "77", rows: 1},
		"a statement that committed":    {breaks: afterTheNodeAnswers, last: insert, shows: "77", rows: 1},
		"a statement that was rejected": {breaks: afterTheNodeAnswers, last: rejected, want: failure.Rejected},
		"a write that was queued":       {breaks: afterTheNodeAnswers, queue: true, last: insert, rows: 1},
		"a COMMIT that was lost":        {breaks: beforeTheNodeHears, before: "BEGIN;" + insert, last: "COMMIT;", want: failure.Rejected},
		"a COMMIT that committed":       {breaks: afterTheNodeAnswers, before: "BEGIN;" + insert, last: "COMMIT;", shows: "committed at", rows: 1},
	} {
		t.Run(name, func(t *testing.T) {
			var breaks atomic.Int32
			s, strand, out := openBehindProxy(t, &breaks)
			s.options.queue = c.queue
			if err := s.execute(t.Context(), c.before); err != nil {
				t.Fatal(err)
			}
			breaks.Store(c.breaks)
			if err := s.execute(t.Context(), c.last); !errors.Is(err, c.want) || !strings.Contains(out.String(), c.shows) {
				t.Errorf("it gave %v, and showed %q", err, out)
			}
			queued, _ := strand.Outbox()
			for _, w := range queued {
				_, _ = strand.Await(t.Context(), w.ID)
			}
			if r, err := strand.Query(t.Context(), strandline.SQL("SELECT count(*) FROM t")); err != nil || fmt.Sprint(r.Rows[0][0]) != fmt.Sprint(c.rows) {
				t.Errorf("the table has %v rows, %v", r, err)
			}
		})
	}
}
