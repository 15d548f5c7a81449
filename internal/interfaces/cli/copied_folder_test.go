package cli

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func TestACommandInACopyOfAFolderDoesNotReachTheOriginal(t *testing.T) {
	original, copied, api := t.TempDir(), t.TempDir(), httptest.NewServer(http.NotFoundHandler())
	defer api.Close()
	node, err := strandline.Open(strandline.Config{Dir: original, Listen: "127.0.0.1:0"})
	if err := errors.Join(err, node.Close(),
		os.WriteFile(filepath.Join(original, jsonapi.AddressFile), []byte(api.URL), 0o600),
		os.WriteFile(filepath.Join(original, jsonapi.TokenFile), []byte("token"), 0o600),
		os.CopyFS(copied, os.DirFS(original))); err != nil {
		t.Fatal(err)
	}
	if node, err = strandline.Open(strandline.Config{Dir: original, Listen: "127.0.0.1:0"}); err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	for dir, want := range map[string]error{original: nil, copied: codeNoNode} {
		if _, err := (&app{data: dir}).connect(t.Context()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}

	// The start gets no further than its relay's address.
	history := filepath.Join(copied, historyFile)
	if err := errors.Join(os.WriteFile(history, nil, 0o600), os.Chmod(history, 0o644)); err != nil {
		t.Fatal(err)
	}
	_ = (&app{stderr: io.Discard}).serveNode(t.Context(), nodeOptions{config: strandline.Config{Dir: copied, Relays: []string{"none"}}})
	if _, err := os.Stat(filepath.Join(copied, jsonapi.AddressFile)); err == nil {
		t.Error("a node starts in the copy with the original's address still there")
	}
	if info, err := os.Stat(history); err != nil || runtime.GOOS != "windows" && info.Mode() != 0o600 {
		t.Error("the shell's history is open to others", err)
	}
}
