package engine

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestEachAnswerOfAMigrationGetsItsTime(t *testing.T) {
	budget := Budget{Time: 100 * time.Millisecond, SchemaTime: 400 * time.Millisecond}
	for limit, steps := range map[string][]string{
		"100ms":  {`SELECT 1`, slowStatements["loop"]},
		"400ms":  {`CREATE TABLE t(v)`, `INSERT INTO t ` + slowStatements["loop"]},
		"400ms:": {`CREATE TABLE t AS ` + slowStatements["loop"]},
	} {
		tx, proxy := newStrand(t, "").begin(admin), programs.NewProxy(admin)
		var err error
		for _, sql := range steps {
			_, err = proxy.Add(stmt(sql))
			must(t, err)
			var answer []byte
			if answer, err = tx.Answer(background, proxy.Request(false), budget); err == nil {
				must(t, proxy.Absorb(answer, 0))
			}
		}
		wantFailure(t, err, failure.TooLarge, limit)
	}
}

func TestADescriptionIsStopped(t *testing.T) {
	var cases strings.Builder
	for i := range 40000 {
		fmt.Fprintf(&cases, " WHEN x=%d THEN 1", i)
	}
	slow := "WITH c AS NOT MATERIALIZED (SELECT x FROM t WHERE CASE" + cases.String() + " END) SELECT x FROM c" + strings.Repeat(" UNION ALL SELECT x FROM c", 3)
	s := newStrand(t, `CREATE TABLE t(x)`)
	_, err := s.begin(admin).Describe(background, slow, Budget{Time: 100 * time.Millisecond})
	wantFailure(t, err, failure.TooLarge, "100ms")
	ctx, cancel := context.WithTimeout(background, 100*time.Millisecond)
	defer cancel()
	if _, err := s.begin(admin).Describe(ctx, slow, Budget{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("got %v, want the context's error", err)
	}
}
