package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestSlowReadsAreReportedButNotOneStall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk, s := vfs.NewMem(), new(Store)
		ok(t, disk.MkdirAll("data", 0o700))
		ok(t, folder{disk, "data"}.write("file", make([]byte, 8*pages.Size)))
		slow := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Offset == offset(3) {
				time.Sleep(time.Second)
			}
			return nil
		}))
		slots := slotFile{folder: folder{slow, "data"}, name: "file", reads: &s.reads}
		for _, want := range []time.Duration{0, 0, time.Second} {
			for slot := range uint32(4) {
				ok(t, slots.readSlot(slot, new(pages.Page)))
			}
			if took := s.PageReadTook(); took != want {
				t.Errorf("got %v, want %v", took, want)
			}
		}
	})
}
