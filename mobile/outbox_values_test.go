package mobile_test

import (
	"math"
	"testing"

	"github.com/strandline/strandline/mobile"
)

func TestAQueuedWriteListsItsValuesUnchanged(t *testing.T) {
	s := must(open(t, t.TempDir(), "").Create("jar", nil))
	must(s.Queue(mobile.NewBatch().Add(sql("INSERT INTO t VALUES (?, ?, ?)").BindBlob([]byte("hi")).BindReal(1).BindReal(math.Inf(1)))))
	equal(t, must(must(must(s.Outbox()).Write(0)).StatementsJSON()), `[{"sql":"INSERT INTO t VALUES (?, ?, ?)","args":[{"base64":"aGk="},1.0,9e999]}]`)
}
