package clients_test

import (
	"bytes"
	"database/sql"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/tursodatabase/libsql-client-go/libsql"
)

// behindProxy connects to a device through a proxy, which spoils any request whose SQL names a mishap.
func behindProxy(t *testing.T) *sql.DB {
	var network struct {
		Nodes []struct{ URL, Token string }
	}
	must(0, json.Unmarshal(must(os.ReadFile(os.Getenv("STRANDLINE_NETWORK"))), &network))
	device := network.Nodes[len(network.Nodes)-1]
	target := must(url.Parse(device.URL))
	forward := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: target.Scheme, Host: target.Host}) }}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := string(must(io.ReadAll(r.Body)))
		send := func(w http.ResponseWriter, body string) {
			r.Body, r.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
			forward.ServeHTTP(w, r)
		}
		switch {
		case strings.Contains(body, "mishap-timeout"):
			r.Header.Set("Strandline-Timeout", "100")
		case strings.Contains(body, "mishap-late"):
			r.Header.Set("Strandline-Timeout", "1")
			body += string(bytes.Repeat([]byte{' '}, 8e6))
		case strings.Contains(body, "mishap-expired"):
			send(httptest.NewRecorder(), body) // which uses the baton up
		case strings.Contains(body, "mishap-lost"):
			send(httptest.NewRecorder(), body)
			panic(http.ErrAbortHandler)
		}
		send(w, body)
	}))
	t.Cleanup(proxy.Close)
	db := sql.OpenDB(must(libsql.NewConnector(proxy.URL+target.Path, libsql.WithAuthToken(device.Token))))
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func TestNoStatementOfAnEndedTransactionCommitsAlone(t *testing.T) {
	for name, mishap := range map[string]string{
		"its time runs out":                  "SELECT count(*), 'mishap-timeout' FROM generate_series(1, 1e10)",
		"its time has run out as it arrives": "SELECT 'mishap-late'",
		"the stream has expired":             "SELECT 'mishap-expired'",
		"the answer is lost":                 "SELECT 'mishap-lost'",
		"a statement rolls it back":          "UPDATE OR ROLLBACK jars SET coins = -1",
		"a result is too large":              "SELECT zeroblob(1e7) FROM generate_series(1, 10)",
	} {
		t.Run(name, func(t *testing.T) {
			phone, _ := devices(t)
			tx := must(behindProxy(t).Begin())
			must(tx.Exec(take, 5))
			for _, text := range []string{mishap, "INSERT INTO jars(coins) VALUES (5)", "SELECT 1", "REPLACE INTO jars(id, coins) VALUES (2, 5)"} {
				_, _ = tx.Exec(text) // a careless caller goes on
			}
			_ = tx.Commit()
			wantCoins(t, phone.QueryRow("SELECT sum(coins) FROM jars"), 10)
		})
	}
}

func TestARollbackOnThePoolDoesNotClaimToUndoAnything(t *testing.T) {
	phone, _ := devices(t)
	must(phone.Exec("BEGIN"))
	must(phone.Exec(take, 5))
	if _, err := phone.Exec("ROLLBACK"); err == nil || !strings.Contains(err.Error(), "nothing was undone") {
		t.Errorf("the ROLLBACK gave %v", err)
	}
}
