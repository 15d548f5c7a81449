package catchup

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/replication/catchup/catchuppb"
)

// smallDisk is a real folder whose page files count against a size, since only a real file gives room back.
type smallDisk struct {
	vfs.FS
	size int64
}

func (d *smallDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free := d.size
	err := filepath.Walk(filepath.Join(dir, "pages"), func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			free -= info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return err
	})
	return vfs.DiskUsage{TotalBytes: uint64(d.size), AvailBytes: uint64(max(free, 0))}, err
}

// addWithRoom adds a device that has room for so many pages beyond its reserve.
func (w *world) addWithRoom(count int64) *device {
	return w.addOn(&smallDisk{vfs.Default, count * pages.Size * 8 / 7}, w.t.TempDir())
}

func TestStrandsTakeTurnsAtAShortDisk(t *testing.T) {
	const strands, count = 3, 1500
	simulate(t, func(t *testing.T, w *world) {
		donor, phone := w.add().commit(count, 0), w.addWithRoom(strands*count+count*3/2)
		donor.uplink.rate = 1e6
		callers := [strands]*device{w.add(), w.add(), w.add()} // the donor has one strand, so each asks as another device
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
		defer cancel()
		for range 2 {
			var copies sync.WaitGroup
			for i := range byte(strands) {
				p, err := phone.store.Pages(ids.Strand{i})
				ok(t, err)
				copies.Go(func() {
					if _, err := Fetch(ctx, p, Options{Call: callers[i].call, Trusted: list(donor)}); err != nil {
						t.Error(err)
					}
					p.Shrink()
				})
			}
			copies.Wait()
			donor.commit(count, 4*count)
		}
	})
}

func TestACopyThatCannotFitGivesItsRoomBackAndWaitsForMore(t *testing.T) {
	const count = 1500
	simulate(t, func(t *testing.T, w *world) {
		donor, phone := w.add().commit(count, 0), w.addWithRoom(count*5/2)
		donor.tamper = func(encoded []byte) []byte { // its first page is random, and with it the count of free ones
			reply := new(catchuppb.Reply)
			if proto.Unmarshal(encoded, reply) == nil && reply.GetOffer() != nil {
				reply.GetOffer().Free = 0
				encoded, _ = proto.Marshal(reply)
			}
			return encoded
		}
		other, err := phone.store.Pages(ids.Strand{2})
		ok(t, err)
		_, err = Fetch(t.Context(), other, Options{Call: phone.call, Trusted: list(donor)})
		ok(t, err)
		phone.mustReach(donor, time.Minute, Options{Trusted: list(donor)})
		donor.commit(count, 4*count)
		go func() {
			time.Sleep(3 * time.Minute)
			sent := donor.bytes.Load()
			if time.Sleep(10 * time.Minute); phone.store.Full() || donor.bytes.Load() > sent+100_000 {
				t.Error("the disk is full:", phone.store.Full(), "and the donor has since sent", donor.bytes.Load()-sent)
			}
			if err := phone.store.DropPages(ids.Strand{2}); err != nil {
				t.Error(err)
			}
		}()
		phone.mustReach(donor, 15*time.Minute, Options{Trusted: list(donor)})
	})
}
