package cli

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func TestNoRecoveryKeyIsMadeUnlessItCanBePrinted(t *testing.T) {
	var asked atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "recovery") {
			asked.Add(1)
		}
		_, _ = w.Write([]byte(`{"key": "OIBQ-7XK2"}`))
	}))
	defer node.Close()
	dir := t.TempDir()
	path := filepath.Join(dir, "key")
	for name, contents := range map[string]string{jsonapi.AddressFile: node.URL, jsonapi.TokenFile: "token", "key": ""} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	printTo := func(mode int) error {
		out, err := os.OpenFile(path, mode, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer out.Close()
		root := (&app{stdin: strings.NewReader(""), stdout: out, stderr: new(bytes.Buffer)}).rootCommand()
		root.SetArgs([]string{"recovery-key", "s", "--yes", "--data", dir})
		return root.ExecuteContext(t.Context())
	}
	if err := printTo(os.O_RDONLY); err == nil || asked.Load() != 0 { // which fails a write as a full disk does
		t.Errorf("it gave %v, after %d requests for a key", err, asked.Load())
	}
	err := printTo(os.O_WRONLY)
	if printed, _ := os.ReadFile(path); err != nil || string(printed) != "OIBQ-7XK2\n" {
		t.Errorf("it printed %.40q (%v)", printed, err)
	}
}
