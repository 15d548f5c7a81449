package localtxn_test

import (
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/transactions/txn"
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

func TestALongUploadOrDownloadKeepsItsSnapshot(t *testing.T) {
	for sql, arg := range map[string]any{"SELECT length(?)": strings.Repeat("x", photoBytes), "SELECT zeroblob(?)": photoBytes} {
		simulate(t, func(w *world) {
			copies := w.slowForPhotos(40 * time.Second)
			w.keepsItsSnapshot(func(tx *txn.Tx) {
				time.Sleep(9 * time.Second)
				w.wantNone(errOf(w.run(tx, sql, arg)))
			})
			if copies.Load() != 1 {
				w.Errorf("it crossed %d times", copies.Load())
			}
		})
	}
}
