package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestTheRollbackAfterAFailedCommitIsNotRefusedForLoad(t *testing.T) {
	c := newCounter(t, stalledAdmission(t))
	c.start()
	one, refuse := c.dial(), c.swamp()
	for _, body := range []string{
		`{"baton":null,"requests":[{"type":"batch","batch":{"steps":[{"stmt":{"sql":"ROLLBACK;"}}]}},{"type":"get_autocommit"},{"type":"close"}]}`,
		`{"baton":"blank-1","requests":[{"type":"sequence","sql":"rollback"},{"type":"get_autocommit"}]}`,
	} {
		one.send(post("/strands/s/v3/pipeline", body))
		one.expect(http.StatusOK, `"is_autocommit":true`)
	}
	one.send(post("/strands/s/v3/pipeline", `{"requests":[{"type":"sequence","sql":"ROLLBACK; UPDATE t SET n = 1"}]}`))
	refuse(1)
	one.expect(http.StatusServiceUnavailable, "nothing was run")
	c.want(0)
}

func TestAForsakenStreamExpiresThoughItIsUsed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		table, s := newStreams(1, streamTimeout), new(stream)
		s.forsake()
		for _, lasts := range []bool{true, false} {
			baton := table.put(s)
			time.Sleep(streamTimeout * 2 / 3)
			if found := table.remove(baton) != nil; found != lasts {
				t.Fatalf("found: %t, want %t", found, lasts)
			}
		}
	})
}
