package jsonapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"
)

func TestAStreamedResultIsTheSameText(t *testing.T) {
	first := Table{Columns: []string{`"rows":[]`, `<"rows`}, Rows: Rows{{int64(1), 2.0, nil, []byte{}}, {strings.Repeat("\x01<é\u2028\xff", 30_000), make([]byte, 100_001)}}}
	for _, r := range []Result{{}, {Table: first}, {Table: first, Results: []Table{{}, {Rows: Rows{{"x"}}}, first}}} {
		var got, want bytes.Buffer
		whole := json.NewEncoder(&want)
		whole.SetEscapeHTML(false)
		if err := errors.Join(r.Stream(&got), whole.Encode(r)); err != nil || got.String() != want.String() {
			t.Errorf("got %.300s and %v, want %.300s", &got, err, &want)
		}
	}
}
