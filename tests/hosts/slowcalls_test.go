package hosts_test

import (
	"iter"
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

func TestFoldingEndsNoTransactionOrWatcher(t *testing.T) {
	must(pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1)) // the shared codec's channels must be made outside the bubble
	bubble.Test(t, func(t *testing.T) {
		ctx, net := t.Context(), simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return 0, false })
		inner := must(node.Open(node.Config{Dir: "/data", CopiesDir: t.TempDir(), FS: vfs.NewMem(), Connect: net.Connect, FoldsAll: true}))
		defer inner.Close()
		s := must(testkit.Wrap(inner).Create(ctx, "market", strandline.CreateOptions{}))
		tx := must(s.Begin(ctx, strandline.Remote()))
		must(tx.Exec("CREATE TABLE t(n)"))
		time.Sleep(time.Hour)
		must(tx.Commit(ctx))

		next, stop := iter.Pull2(s.WatchOutbox(ctx))
		defer stop()
		_, _, _ = next()
		open := must(inner.Strand("market"))
		time.Sleep(time.Hour)
		must(s.Queue(ctx, testkit.Statements("INSERT INTO t VALUES (1)")))
		if open == must(inner.Strand("market")) {
			t.Error("the strand was never folded")
		}
		if writes, err, _ := next(); len(writes) != 1 {
			t.Errorf("the watcher got %v, %v", writes, err)
		}
	})
}
