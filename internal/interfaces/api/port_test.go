package api_test

import (
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"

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
