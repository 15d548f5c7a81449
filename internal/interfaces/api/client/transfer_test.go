package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func TestAnExportOfAnotherPositionThanWasAskedForIsRefused(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(jsonapi.StampHeader, `{"position": 3}`)
	}))
	defer node.Close()
	if _, err := (&Client{url: node.URL}).Strand("s").ExportAt(t.Context(), t.TempDir()+"/s.db", 2); !errors.Is(err, failure.UpgradeRequired) {
		t.Error(err)
	}
}
