package store

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/pages"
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

// isBadSector is asked when a slot has just given EIO. It reports true once some slot of the file has failed for a while,
// and still does although the file can otherwise be read, and the disk written.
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
	if time.Since(first.at) < badSectorAfter || f.readAt(slot, &scratch) == nil {
		return false
	}
	readable := f.readAt(0, &scratch) == nil || f.readAt(1, &scratch) == nil
	// What can be read may come from the kernel's cache, but a synced write can't.
	probe := f.name + ".probe"
	return readable && f.folder.write(probe, scratch[:1]) == nil && f.folder.remove(probe) == nil
}
