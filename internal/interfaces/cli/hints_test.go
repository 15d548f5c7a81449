package cli

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// refusedWith runs a command against a node that gives every request the same error, but for the draft of a recovery key.
func refusedWith(t *testing.T, refusal error, args ...string) (stdout, stderr string) {
	t.Helper()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/draft") {
			_ = json.NewEncoder(w).Encode(jsonapi.DraftKey{Key: failure.From(refusal).RecoveryKey})
			return
		}
		w.WriteHeader(http.StatusConflict)
		_ = json.NewEncoder(w).Encode(jsonapi.FailureFrom(refusal))
	}))
	defer node.Close()
	dir := t.TempDir()
	for name, contents := range map[string]string{jsonapi.AddressFile: node.URL, jsonapi.TokenFile: "token"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var out, log bytes.Buffer
	a := &app{stdin: strings.NewReader(""), stdout: &out, stderr: &log}
	root := a.rootCommand()
	root.SetArgs(append(args, "--data", dir))
	cmd, err := root.ExecuteContextC(t.Context())
	if err == nil {
		t.Fatal(args, "succeeded")
	}
	a.fail(cmd, err)
	return out.String(), log.String()
}

func TestARecoveryKeyInDoubtGoesOnlyToStandardOutput(t *testing.T) {
	doubt := &failure.Error{Code: failure.UnknownOutcome, Message: "no verdict", ID: "1", RecoveryKey: "OIBQ-7XK2"}
	for _, flag := range []string{"--yes", "--json"} {
		if out, log := refusedWith(t, doubt, "recovery-key", "s", flag); strings.Count(out, doubt.RecoveryKey) != 1 || strings.Contains(log, doubt.RecoveryKey) {
			t.Errorf("with %s it printed %q, and logged %q", flag, out, log)
		}
	}
}

func TestAHintPromisesNothingThatMayNotWork(t *testing.T) {
	for _, c := range []struct {
		code failure.Code
		args []string
		want string
	}{
		{failure.Forbidden, []string{"guests", "evict", ids.Device{1}.String()}, "by its name or id"},
		{failure.Forbidden, []string{"guests", "evict", "club"}, "add --force"},
		{failure.NoQuorum, []string{"export", "s", filepath.Join(t.TempDir(), "s.db")}, "If it says that stale reads work"},
		{failure.NoQuorum, []string{"sql", "s", "SELECT 1"}, "and whether"},
		{failure.CatchingUp, []string{"sql", "s", "--stale", "SELECT 1"}, "If a majority answers"},
	} {
		if _, log := refusedWith(t, failure.New(c.code, "refused"), c.args...); !strings.Contains(log, c.want) {
			t.Errorf("%v says %q", c.args, log)
		}
	}
}
