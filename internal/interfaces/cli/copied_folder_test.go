package cli

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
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
}
