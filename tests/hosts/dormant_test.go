package hosts_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAnApplicationsHandleOutlastsTheFoldingOfItsStrand(t *testing.T) {
	must(pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1)) // the shared codec's channels must be made outside the bubble
	bubble.Test(t, func(t *testing.T) {
		ctx, net := t.Context(), simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, false })
		inner := must(node.Open(node.Config{Dir: "/data", CopiesDir: t.TempDir(), FS: vfs.NewMem(), Connect: net.Connect, FoldsAll: true}))
		defer inner.Close()
		s := must(testkit.Wrap(inner).Create(ctx, "market", strandline.CreateOptions{}))
		must(s.Exec(ctx, "CREATE TABLE t(n)"))
		folds := 0
		// Some of these writes come at the very moment at which the strand would be folded.
		for pause := 20 * time.Second; pause <= 20*time.Minute; pause += 10 * time.Second {
			open := must(inner.Strand("market"))
			time.Sleep(pause)
			must(s.Exec(ctx, "INSERT INTO t VALUES(1)"))
			if open != must(inner.Strand("market")) {
				folds++
			}
		}
		if rows := must(s.Query(ctx, strandline.SQL("SELECT count(*) FROM t"))).Rows; fmt.Sprint(rows) != "[[119]]" || folds < 60 {
			t.Errorf("it has %v rows, after %d folds", rows, folds)
		}
	})
}
