package mobile_test

import (
	"math"
	"strings"
	"testing"

	"github.com/strandline/strandline/mobile"
)

func TestAQueuedWriteListsItsValuesUnchanged(t *testing.T) {
	s := must(open(t, t.TempDir(), "").Create("jar", nil))
	must(s.Queue(mobile.NewBatch().Add(sql("INSERT INTO t VALUES (?, ?, ?)").BindBlob([]byte("hi")).BindReal(1).BindReal(math.Inf(1)))))
	equal(t, must(must(must(s.Outbox()).Write(0)).StatementsJSON()), `[{"sql":"INSERT INTO t VALUES (?, ?, ?)","args":[{"base64":"aGk="},1.0,9e999]}]`)
}

func TestAValueThatWouldBeAlteredIsRefused(t *testing.T) {
	s := must(open(t, t.TempDir(), "").Create("jar", nil))
	r := must(must(s.Commit(mobile.NewBatch().Add(sql("CREATE TABLE t(a, b, c)")).
		Add(sql("INSERT INTO t VALUES (CAST(x'5A6FEB' AS TEXT), 9007199254740993, 1 << 62) RETURNING *")))).Result(1))
	if _, err := r.Text(0, 0); err == nil || !strings.Contains(err.Error(), "AS BLOB") {
		t.Error("Latin-1 text gave", err)
	}
	equal(t, string(must(r.Blob(0, 0))), "Zo\xeb")
	if f, err := r.Real(0, 1); err == nil {
		t.Error("an integer was rounded to", f)
	}
	equal(t, must(r.Real(0, 2)), 1<<62)
}
