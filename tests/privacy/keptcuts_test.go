package privacy_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// Each row has its commit's position, so the final tables say what a read at any position should give.
const stamped = `CREATE TABLE a(at); CREATE TABLE b(at); CREATE TABLE unkept(at); CREATE TABLE large(bytes);
	INSERT INTO large VALUES (randomblob(25e5))`

func TestKeptViewsAreWholeAndNoOlderAfterAPowerCut(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		ctx, random, disk := w.Context(), rand.New(rand.NewPCG(1, 0)), vfs.NewCrashableMem()
		must(w.Strand.Batch(ctx, must(strandline.Script(stamped))))
		open := func() *strandline.Node {
			return testkit.Wrap(must(node.Open(node.Config{Dir: "/data", FS: disk, Connect: w.Net.Connect})))
		}
		phone := open()
		defer func() { phone.Close() }()
		eve := w.Admit(phone, "select:a,select:b,select:large")
		must(0, eve.KeepViews(ctx, "a", "b", "large"))

		var writer sync.WaitGroup
		defer writer.Wait()
		writing, stop := context.WithCancel(ctx)
		defer stop()
		writer.Go(func() {
			for i := 0; writing.Err() == nil; i++ {
				_, _ = w.Strand.Exec(writing, fmt.Sprintf("INSERT INTO %s VALUES (strand_position())", []string{"a", "unkept", "unkept", "b", "unkept"}[i%5]))
				time.Sleep(150 * time.Millisecond)
			}
		})
		const counts = "SELECT (SELECT count(*) FROM a WHERE at <= ?1), (SELECT count(*) FROM b WHERE at <= ?1), (SELECT count(*) FROM large)"
		all := strandline.SQL(counts, 1<<40)
		for round := range 12 {
			shown := must(eve.Query(ctx, all, []strandline.Option{stale, strandline.Fresh()}[round%2])).Position
			if round%3 == 0 { // which ends its round early
				<-watch(ctx, &testkit.Peer{Strand: eve}, "SELECT * FROM mistyped")
			} else {
				time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
			}
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			phone.Close()
			w.Lose(phone, func(link.Lane, *wire.Envelope) bool { return true })
			phone = open()
			eve = must(phone.Strand("club"))
			r := must(eve.Query(ctx, all, stale))
			if want := must(w.Strand.Query(ctx, strandline.SQL(counts, r.Position))); r.Position < shown || fmt.Sprint(r.Rows) != fmt.Sprint(want.Rows) {
				t.Fatalf("after a read at %d and a power cut, it shows %v at %d, where there were %v", shown, r.Rows, r.Position, want.Rows)
			}
			w.Lose(nil, nil)
			time.Sleep(3 * time.Second)
		}
	})
}
