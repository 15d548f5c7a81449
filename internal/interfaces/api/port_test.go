package api_test

import (
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func TestATokenThatAnotherProgramMayHaveSeenIsReplaced(t *testing.T) {
	t.Parallel()
	d := startDevice(t)
	token := func() string { return string(must(os.ReadFile(filepath.Join(d.dir, jsonapi.TokenFile)))) }
	old := token()
	d.Close()
	must(0, d.server.Shutdown(t.Context()))
	squatter := must(net.Listen("tcp", "127.0.0.1:0"))
	defer squatter.Close()
	must(0, os.WriteFile(filepath.Join(d.dir, "api.port"), []byte(strconv.Itoa(squatter.Addr().(*net.TCPAddr).Port)), 0o600))
	d.serve()
	if must(d.Status(t.Context())); token() == old {
		t.Error("the token is the same")
	}
}

func TestANodeStartsThoughItCannotReplaceItsTokenAndDoesSoLater(t *testing.T) {
	t.Parallel()
	d := startDevice(t)
	path := filepath.Join(d.dir, jsonapi.TokenFile)
	old := strings.TrimSpace(string(must(os.ReadFile(path))))
	must(0, d.server.Shutdown(t.Context()))
	squatter := must(net.Listen("tcp", "127.0.0.1:0"))
	defer squatter.Close()
	must(0, os.WriteFile(filepath.Join(d.dir, "api.port"), []byte(strconv.Itoa(squatter.Addr().(*net.TCPAddr).Port)), 0o600))
	must(0, errors.Join(os.Remove(path), os.MkdirAll(filepath.Join(path, "in the way"), 0o700))) // as a read-only disk would be
	d.server = must(api.Serve(d.node, api.Config{Dir: d.dir}))
	status := func(token string) int {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, d.server.URL()+"/v1/status", nil))
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		must(0, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	if got := status(old); got != http.StatusUnauthorized {
		t.Error("the old token got", got)
	}
	must(0, os.RemoveAll(path))
	token, err := os.ReadFile(path)
	for ; err != nil; token, err = os.ReadFile(path) {
		time.Sleep(10 * time.Millisecond)
	}
	if got := status(strings.TrimSpace(string(token))); got != http.StatusOK {
		t.Error("the new token got", got)
	}
}
