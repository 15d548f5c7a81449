package api_test

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

// withPrivateFolder returns a client of a node that sees an empty folder of its own in place of dir, as a service sees /tmp.
func withPrivateFolder(t *testing.T, node *client.Client, dir string) *client.Client {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(node.URL())))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
		check(os.Rename(dir, dir+"-outside"))
		check(os.Mkdir(dir, 0o700))
		reply := httptest.NewRecorder()
		proxy.ServeHTTP(reply, r)
		check(os.RemoveAll(dir))
		check(os.Rename(dir+"-outside", dir))
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(w)
	}))
	t.Cleanup(server.Close)
	c := client.New(server.URL, node.Token())
	t.Cleanup(c.Close)
	return c
}

func TestFilesAreThoseThatTheClientSees(t *testing.T) {
	t.Parallel()
	d, ctx, dir := startBank(t), t.Context(), t.TempDir()
	c, path := withPrivateFolder(t, d.Client, dir), filepath.Join(dir, "bank.db")
	equal(t, must(c.Strand("bank").Export(ctx, path, client.Stale)).Stale, true)
	must(os.Stat(path))

	must(d.DB("bank", client.Fresh).Exec(ctx, debit))
	must(c.Strand("bank").Restore(ctx, path))
	must(c.Create(ctx, "copy", strandline.CreateOptions{From: path}))
	for _, name := range []string{"bank", "copy"} {
		equal(t, must(d.DB(name, client.Fresh).Exec(ctx, balance)).Rows(), [][]any{{int64(100)}})
	}

	script := filepath.Join(dir, "bad.sql")
	check(os.WriteFile(script, []byte("CREATE TABEL t(x);"), 0o600))
	_, err := c.Create(ctx, "bad", strandline.CreateOptions{From: script})
	equal(t, err != nil && strings.Contains(err.Error(), script+": line 1"), true)
}

func TestAnExportToALinkReplacesItsTarget(t *testing.T) {
	t.Parallel()
	d, dir := startBank(t), t.TempDir()
	link, target := filepath.Join(dir, "latest.db"), filepath.Join(dir, "monday.db")
	check(os.WriteFile(target, nil, 0o600))
	check(os.Symlink(target, link))
	must(d.Strand("bank").Export(t.Context(), link, client.Fresh))
	equal(t, must(os.Readlink(link)), target)
	equal(t, must(os.Stat(target)).Size() > 0, true)
}

func TestAnExportToALinkThatLeadsNowhereIsRefused(t *testing.T) {
	t.Parallel()
	d, dir := startBank(t), t.TempDir()
	link, target := filepath.Join(dir, "latest.db"), filepath.Join(dir, "unmounted", "bank.db")
	check(os.Symlink(target, link))
	_, err := d.Strand("bank").Export(t.Context(), link, client.Fresh)
	equal(t, err != nil && strings.Contains(err.Error(), target), true)
	equal(t, must(os.Readlink(link)), target)
}

func TestPagesHoldNothingOfThePrivateTables(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	get := func(method, path, body string) []byte {
		r := must(http.NewRequestWithContext(t.Context(), method, d.URL()+"/v1/strands/bank"+path, strings.NewReader(body)))
		r.Header.Set("Authorization", "Bearer "+d.Token())
		response, err := http.DefaultClient.Do(r)
		check(err)
		defer response.Body.Close()
		equal(t, response.StatusCode, http.StatusOK)
		return must(io.ReadAll(response.Body))
	}
	get(http.MethodPost, "/sql", `{"sql": "CREATE TABLE kept(x)"}`)
	get(http.MethodPost, "/sql", `{"sql": "INSERT INTO kept VALUES('in a row') RETURNING 'only in a result'", "key": "k"}`)
	sent := get(http.MethodGet, "/pages", "")
	equal(t, bytes.Contains(sent, []byte("in a row")), true)
	equal(t, bytes.Contains(sent, []byte("only in a result")), false)
}

func TestAnUploadLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	d, path := startBank(t), filepath.Join(t.TempDir(), "bank.db")
	must(d.Strand("bank").Export(t.Context(), path, client.Fresh))
	file := must(os.ReadFile(path))
	file[18], file[19] = 2, 2 // SQLite opens a file in WAL mode with two more beside it
	check(os.WriteFile(path, file, 0o600))
	must(d.Create(t.Context(), "copy", strandline.CreateOptions{From: path}))
	equal(t, len(must(os.ReadDir(filepath.Join(d.dir, "imports.tmp")))), 0)
}
