package replica

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/sql/engine"
)

// tightDisk has room for commits, but not for archiving a megabyte of entries.
type tightDisk struct{ vfs.FS }

func (tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 16 << 20, AvailBytes: 2100 << 10}, nil
}

// Segments go oldest first, so all that the others have trimmed would stay behind its entries, until the disk was full.
func TestAnIdleStrandThatCannotBeArchivedDoesNotPinTheLog(t *testing.T) {
	h := newHistory(t)
	h.overwrite(10, 25)
	h.pool.Close()
	bubble.Test(t, func(t *testing.T) {
		h.pool = engine.NewPool("") // whose timers belong to the bubble
		t.Cleanup(h.pool.Close)
		fs := tightDisk{vfs.NewMem()}
		disk := openDisk(t, fs)
		idle := h.openVoter(t, disk, ids.Strand{1}, 3)
		disk.AddTransient(-1 << 40) // it came to rest before the disk was pressed
		follow(idle, h.entries)
		time.Sleep(10 * time.Minute)
		disk.AddTransient(1 << 40)

		busy := check(disk.Log(ids.Strand{2}))
		for index := uint64(1); index < 100; index++ {
			entries := entriesFrom(index, 1, 1)
			entries[0].Data = make([]byte, 100_000)
			must(t, busy.Append(entries, nil))
			must(t, busy.Trim(index, 0))
			must(t, busy.Sync())
			time.Sleep(time.Second)
		}
		var size int64
		for _, name := range check(fs.List("/data/log")) {
			size += check(fs.Stat("/data/log/" + name)).Size()
		}
		if size > 2<<20 || !idle.State().Usable() {
			t.Error("the log takes", size, "bytes")
		}
	})
}
