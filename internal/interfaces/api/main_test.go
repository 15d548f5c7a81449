package api_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api"
	"github.com/strandline/strandline/internal/interfaces/api/client"
)

// device is a real node with its API.
type device struct {
	*client.Client
	dir    string
	node   *strandline.Node
	server *api.Server
}

func startDevice(t testing.TB, relays ...string) *device {
	t.Helper()
	return startDeviceIn(t, t.TempDir(), relays...)
}

func startDeviceIn(t testing.TB, dir string, relays ...string) *device {
	t.Helper()
	return startDeviceWith(t, strandline.Config{Dir: dir, Relays: relays})
}

func startDeviceWith(t testing.TB, c strandline.Config) *device {
	t.Helper()
	d := &device{dir: c.Dir}
	c.Listen = "127.0.0.1:0"
	d.node = must(strandline.Open(c))
	d.serve()
	t.Cleanup(func() {
		d.Close()
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if err := errors.Join(d.server.Shutdown(ctx), d.node.Close()); err != nil {
			t.Error(err)
		}
	})
	return d
}

func (d *device) serve() {
	d.server = must(api.Serve(d.node, api.Config{Dir: d.dir}))
	d.Client = must(client.Open(d.dir))
}

const bankSchema = `
	CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INT NOT NULL CHECK (balance >= 0));
	CREATE TABLE ledger(id TEXT PRIMARY KEY, amount INT);
	INSERT INTO accounts VALUES (1, 100), (2, 100);`

// startBank starts a device with the strand "bank", of which it is the only member.
func startBank(t testing.TB, relays ...string) *device {
	t.Helper()
	noCopy := strings.HasPrefix(t.Name(), "TestWithoutACopy/")
	if noCopy && len(relays) == 0 {
		relays = []string{startRelay(t)}
	}
	d := startDevice(t, relays...)
	must(d.Create(t.Context(), "bank", strandline.CreateOptions{As: "ada"}))
	must(d.Strand("bank").Run(t.Context(), client.Transaction{SQL: bankSchema}))
	if noCopy {
		link := must(must(d.node.Strand("bank")).Invite(t.Context(), strandline.InviteOptions{Device: true})).Link
		d = startDevice(t, relays...)
		must(d.Join(t.Context(), link, strandline.JoinOptions{NoCopy: true}))
	}
	return d
}

func startRelay(t testing.TB) string {
	relay := must(strandline.StartRelay(strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0"}))
	t.Cleanup(func() { _ = relay.Close() })
	return relay.Address()
}

// reply is an HTTP response with its body read.
type reply struct {
	status int
	header http.Header
	body   string
}

// raw sends a request with the token, unless headers, which are names and values, replace it.
func (d *device) raw(t testing.TB, method, path, body string, headers ...string) reply {
	t.Helper()
	r := must(http.NewRequestWithContext(t.Context(), method, d.URL()+path, strings.NewReader(body)))
	r.Close = true
	r.Header.Set("Authorization", "Bearer "+d.Token())
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	r.Host = r.Header.Get("Host")
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return reply{response.StatusCode, response.Header, string(must(io.ReadAll(response.Body)))}
}

func (r reply) want(t testing.TB, status int, parts ...string) {
	t.Helper()
	for _, part := range append(parts, "") {
		if r.status != status || !strings.Contains(r.body, part) {
			t.Fatalf("got %d %.500s\nwant %d with %s", r.status, r.body, status, part)
		}
	}
}

// wantBalances checks the committed state.
func (d *device) wantBalances(t *testing.T, first, second int64) {
	t.Helper()
	got := must(d.DB("bank", client.Fresh).Exec(t.Context(), "SELECT balance FROM accounts ORDER BY id"))
	equal(t, got.Rows(), [][]any{{first}, {second}})
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func equal[T any](t testing.TB, got, want T) {
	t.Helper()
	if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" {
		t.Fatalf("-want +got:\n%s", diff)
	}
}

func errOf[T any](_ T, err error) error { return err }

func wantCode(t testing.TB, err error, code failure.Code) {
	t.Helper()
	if !errors.Is(err, code) {
		t.Fatalf("got %v (%+v), want %s", err, failure.From(err), code)
	}
}
