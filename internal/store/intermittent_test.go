package store

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/pages"
)

func TestReadsThatFailAtRandomAreNoBadSector(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		random, disk := rand.New(rand.NewPCG(1, 1)), vfs.NewMem()
		ok(t, disk.MkdirAll("data", 0o700))
		ok(t, folder{disk, "data"}.write("file", make([]byte, 8*pages.Size)))
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && random.IntN(2) == 0 {
				return syscall.EIO
			}
			return nil
		}))
		slots := slotFile{folder: folder{failing, "data"}, name: "file", unreadable: new(unreadable)}
		sectors, err := (&sectorFS{FS: failing, probes: folder{disk, "data"}}).Open("data/file")
		ok(t, err)
		for range 500 {
			time.Sleep(badSectorAfter)
			var page pages.Page
			if err := slots.readSlot(3, &page); errors.Is(err, ErrDamaged) {
				t.Fatal("a page gave", err)
			}
			if _, err := sectors.ReadAt(page[:], 3*pages.Size); errors.Is(err, ErrDamaged) {
				t.Fatal("a record gave", err)
			}
		}
	})
}
