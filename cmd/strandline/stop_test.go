//go:build unix

package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptrace"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// Whoever stops a node kills it after 15 s, as the lab does, and a seal takes up to 3 s. So the stop must end a stuck
// request before that request's own deadline of 12 s does.
func TestAStuckRequestLeavesAStoppingNodeTimeToSeal(t *testing.T) {
	t.Parallel()
	ok := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	process := exec.CommandContext(t.Context(), "strandline", "node", "--data", dir, "--listen", "127.0.0.1:0", "--json")
	greeting, err := process.StdoutPipe()
	ok(err)
	ok(process.Start())
	ok(json.NewDecoder(greeting).Decode(new(any)))
	node, err := client.Open(dir)
	ok(err)
	defer node.Close()
	_, err = node.Create(t.Context(), "s", strandline.CreateOptions{})
	ok(err)

	stop := func() { _ = process.Process.Signal(syscall.SIGTERM) } // Wait tells of one that had ended
	stopOnceServed := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: stop})
	const endless = `{"sql":"SELECT count(*) FROM generate_series(1, 1e15)"}`
	request, err := http.NewRequestWithContext(stopOnceServed, http.MethodPost, node.URL()+"/v1/strands/s/sql", strings.NewReader(endless))
	ok(err)
	request.Header.Set("Authorization", "Bearer "+node.Token())
	request.Header.Set("Expect", "100-continue")
	request.Header.Set(jsonapi.TimeoutHeader, "12000")
	reply, err := http.DefaultClient.Do(request)
	ok(err)
	defer reply.Body.Close()
	if answer, _ := io.ReadAll(reply.Body); !strings.Contains(string(answer), "shutting down") {
		t.Errorf("the request got %s", answer)
	}
	ok(process.Wait())
}
