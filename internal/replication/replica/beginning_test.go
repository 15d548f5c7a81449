package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
)

func TestABeginningTakesNoDiskBesideAnUnfinishedCopy(t *testing.T) {
	pool := engine.NewPool("")
	t.Cleanup(pool.Close)
	disk := check(store.Open("/data", store.Options{FS: vfs.NewMem()}))
	t.Cleanup(func() { check(0, disk.Close()) })
	held := check(disk.Pages(ids.Strand{1}))
	begin := func(from pages.Source, epoch uint64, sql string) {
		change := func(s programs.System) error { return s.Exec(sql) }
		check(0, Beginning{From: from, Change: change, Councils: []*wire.Council{council.New(epoch, 0, ids.Device{1})}, Seat: 1}.Install(t.Context(), pool, held))
	}
	begin(pages.Empty{}, 0, `CREATE TABLE t AS SELECT printf('%.500000c', 'x') AS v`)
	copying := check(held.Stage())
	for n := range held.Count() {
		check(0, copying.Write(n, &pages.Page{1}))
	}
	check(0, copying.Flush())

	head, before := held.Head(), disk.PageFileBytes(ids.Strand{1})
	defer head.Release()
	begin(head, 1, `CREATE TABLE u(v)`)
	if grown := disk.PageFileBytes(ids.Strand{1}) - before; grown > 0 {
		t.Errorf("%d bytes of pages grew by %d", before, grown)
	}
}
