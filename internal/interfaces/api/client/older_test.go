package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestANodeThatLacksARouteIsSaidToBeOlder(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(w, `{"error": {"code": "not_found", "message": "the API has no route GET /v1/strands/s/pages; see docs/http.md"}}`)
	}))
	defer node.Close()
	if _, err := (&Client{url: node.URL}).Strand("s").Export(t.Context(), t.TempDir()+"/s.db", Fresh); !errors.Is(err, failure.UpgradeRequired) {
		t.Error(err)
	}
}
