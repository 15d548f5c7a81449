package txn_test

import (
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/failure"
)

func TestAnOutageAmidASlowCallIsReportedInTime(t *testing.T) {
	const before = 3 * time.Second
	for sql, arg := range map[string]any{"SELECT length(?)": strings.Repeat("x", photoBytes), "SELECT zeroblob(?)": photoBytes} {
		simulate(t, func(w *world) {
			w.slowForPhotos(40 * time.Second)
			time.AfterFunc(before, w.cutOffPhone)
			w.within(before+refusalLimit, func() { w.wantCode(errOf(w.run(w.begin(readOnAVoter), sql, arg)), failure.NoQuorum) })
		})
	}
}
