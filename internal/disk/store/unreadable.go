package store

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/pages"
)

// badSectorAfter is how long a slot must stay unreadable to count as lost.
const badSectorAfter = 5 * time.Second

// unreadable tells a bad sector, which must be repaired from a peer, from a disk that has dropped out for a while,
// which has lost nothing. Both give EIO. The zero value is ready.
type unreadable struct {
	mu    sync.Mutex
	first map[string]failedRead // by file
}

type failedRead struct {
	slot uint32
	at   time.Time
}

// elsewhere stands for a sector of some other file.
const elsewhere = -1

// soundSector returns one of a file's sectors that can be read, or else elsewhere. Neighbours tend to fail together,
// and each failure may take seconds, so it tries a few that are far apart.
func soundSector(fails func(sector int64) bool, suspect, sectors int64) int64 {
	last := max(sectors-1, 0)
	for _, sector := range slices.Compact([]int64{0, last / 4, last / 2, last - last/4, last}) {
		if sector != suspect && !fails(sector) {
			return sector
		}
	}
	return elsewhere
}

// failsAlone reports whether one sector fails time after time, while another is read in between.
// A disk that fails some of its reads at random would do that a few times by chance.
func failsAlone(fails func(sector int64) bool, suspect, other int64) bool {
	const trials = 16
	for range trials {
		if !fails(suspect) || fails(other) {
			return false
		}
	}
	return true
}

// isBadSector is asked when a slot has just given EIO. It reports true once some slot of the file has failed for a while,
// and still does although the rest of the file or a new one can be read, and the disk written.
func (u *unreadable) isBadSector(f *slotFile, slot uint32) bool {
	var scratch pages.Page
	u.mu.Lock()
	first, known := u.first[f.name]
	u.mu.Unlock()
	if !known || f.readAt(first.slot, &scratch) == nil {
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.first == nil {
			u.first = map[string]failedRead{}
		}
		u.first[f.name] = failedRead{slot, time.Now()}
		return false
	}
	info, err := f.stat()
	if time.Since(first.at) < badSectorAfter || err != nil {
		return false
	}
	fails := func(slot int64) bool {
		if slot == elsewhere {
			return !readsBack(f.folder, f.name+".probe")
		}
		return f.readAt(uint32(slot), &scratch) != nil
	}
	return failsAlone(fails, int64(slot), soundSector(fails, int64(slot), info.Size()/pages.Size)) &&
		failsOnASoundDisk(f.folder, f.name+".probe", func() bool { return fails(int64(slot)) })
}

// failsOnASoundDisk reports whether the disk takes a write, and a read then still fails. What can be read may come from
// the kernel's cache, but a synced write can't. The disk may have come back just in time for it, or have kept it waiting.
func failsOnASoundDisk(f folder, probe string, fails func() bool) bool {
	return f.write(probe, []byte{0}) == nil && f.remove(probe) == nil && fails()
}

// readsBack reports whether a new file can be read from the disk itself, and not just from the kernel's cache.
func readsBack(f folder, probe string) bool {
	defer f.remove(probe) //nolint:errcheck // the next probe replaces it
	if f.write(probe, make([]byte, sectorSize)) != nil {
		return false
	}
	file, err := f.fs.Open(f.path(probe))
	if err != nil {
		return false
	}
	defer file.Close()
	if file.Fd() != vfs.InvalidFd && !dropFromCache(file.Fd()) {
		return false
	}
	_, err = file.ReadAt(make([]byte, sectorSize), 0)
	return err == nil
}
