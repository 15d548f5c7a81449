package store

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/lab/bubble"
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

// A disk that has dropped out can fail reads at once, keep writes waiting, and leave some sectors in the kernel's cache.
func TestADiskThatComesBackDuringTheTrialWriteHasNoBadSector(t *testing.T) {
	for name, size := range map[string]int64{"pages": 8 * pages.Size, "records": 8 * pages.Size, "one sector": sectorSize} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				disk, uncached, back := vfs.NewMem(), min(3*pages.Size, size-sectorSize), time.Now().Add(30*time.Second)
				ok(t, disk.MkdirAll("data", 0o700))
				ok(t, folder{disk, "data"}.write("file", make([]byte, size)))
				ok(t, folder{disk, "data"}.write(keyFile, []byte("cached")))
				away := folder{dir: "data", fs: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSync {
						time.Sleep(time.Until(back))
					} else if op.Kind == errorfs.OpFileReadAt && op.Offset == uncached && time.Now().Before(back) {
						return syscall.EIO
					}
					return nil
				}))}
				slots := slotFile{folder: away, name: "file", unreadable: new(unreadable)}
				sectors, err := (&sectorFS{FS: away.fs, probes: away}).Open("data/file")
				ok(t, err)
				for page := new(pages.Page); time.Now().Before(back); time.Sleep(time.Second) {
					if name == "pages" {
						err = slots.readSlot(3, page)
					} else {
						_, err = sectors.ReadAt(page[:], uncached)
					}
					if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrDamaged) {
						t.Fatal("the read gave", err)
					}
				}
			})
		})
	}
}
