package strandline_test

import (
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/link"
)

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
func TestALiveQueryOutlastsADiskWithNoRoomForItsSort(t *testing.T) {
	temporary := filepath.Join(t.TempDir(), "missing")
	t.Setenv("TMPDIR", temporary)
	bubble.Test(t, func(t *testing.T) {
		e := &errands{T: t, net: simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return hop, false })}
		s := must(e.open(nil).Create(t.Context(), "s", strandline.CreateOptions{}))
		must(s.Exec(t.Context(), "CREATE TABLE sizes AS SELECT 1 AS bytes FROM generate_series(1, 48)"))
		query := strandline.SQL("SELECT max(length(b)) FROM (SELECT zeroblob(bytes) AS b FROM sizes ORDER BY -rowid LIMIT 99)")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		next, stop := iter.Pull2(s.Watch(ctx, query))
		defer stop()
		_, err, _ := next()
		must(0, err)
		must(s.Exec(t.Context(), "UPDATE sizes SET bytes = 500000"))
		if _, err := s.Query(ctx, query, strandline.Stale()); !errors.Is(err, strandline.ErrDiskFull) {
			t.Fatal("a read gave", err)
		}
		time.AfterFunc(time.Second, func() { must(0, os.Mkdir(temporary, 0o700)) })
		if r, err, _ := next(); !errors.Is(err, strandline.ErrDiskFull) {
			t.Errorf("the live query gave %+v, %v: %s", r, err, faultIsGone)
		}
	})
}
