package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/wire"
)

// A key that is too long stands in for an overload: the decline can't be recorded, though any other write would commit.
func TestNothingIsConfirmedWhileADeclineIsUnrecorded(t *testing.T) {
	t.Parallel()
	node, err := strandline.Open(strandline.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	strand, err := node.Create(t.Context(), "bank", strandline.CreateOptions{})
	if err == nil {
		_, err = strand.Batch(t.Context(), []strandline.Statement{bare("CREATE TABLE t(n)")})
	}
	if err != nil {
		t.Fatal(err)
	}
	const write = "INSERT INTO t VALUES(1)"
	for _, texts := range [][]string{{write}, {"BEGIN", write, "COMMIT"}, {"BEGIN", write, "ROLLBACK"}} {
		requests := each(texts, func(sql string) hrana.Request { return hrana.Request{Op: hrana.Execute, Stmt: hrana.Stmt{SQL: sql}} })
		s, responses := &stream{strand: strand}, make([]hrana.Response, len(texts))
		s.keyring = s.newKeyring(strings.Join(texts, ";"), requests)
		s.unclosed, s.committed = []string{strings.Repeat("k", wire.MaxKey+1)}, 1
		s.handleAll(t.Context(), requests, responses)
		if failed := slices.IndexFunc(responses, func(r hrana.Response) bool { return r.Err != nil }); failed != len(texts)-1 {
			t.Errorf("%q first failed at %d", texts, failed)
		}
	}
	if reply, err := strand.Run(t.Context(), []strandline.Statement{bare("SELECT n FROM t")}); err != nil || len(reply.Results[0].Rows) > 0 {
		t.Error("a write committed, or the read failed:", err)
	}
}
