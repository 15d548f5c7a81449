package sim

import (
	"errors"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/lab/check"
)

// canLoseDisk reports whether the other voters are a majority without m.
func (w *world) canLoseDisk(m *machine) bool { return !isStorage(m) || len(w.all(isStorage)) >= 3 }

// restoreDisk copies a backup's files back, which the folder's seal shows.
func (w *world) restoreDisk() bool {
	m := w.claimRole(w.canLoseDisk)
	if m == nil {
		return true
	}
	defer m.role.release()
	if m.backup.Load() == nil {
		w.holding(m, m.backUp)
		w.last()
	}
	return w.harmDisk(m, "fault: restored disk", func() error {
		m.fs = m.backup.Load().CrashClone(vfs.CrashCloneCfg{})
		return m.fs.Remove(path.Join(dataDir, "seal"))
	})
}

// rollDiskBack returns to a snapshot of the whole volume, which only other voters can notice. The promise covers that
// only if they have seen the machine work since, so the snapshot is followed by a few calm seconds of commits.
func (w *world) rollDiskBack() bool {
	m := w.claimRole(w.canLoseDisk)
	if m == nil {
		return true
	}
	defer m.role.release()
	var snapshot *vfs.MemFS
	w.holding(m, func() { snapshot = m.fs.CrashClone(vfs.CrashCloneCfg{}) })
	work := func() {
		for range 10 {
			client{m.life.Load(), m.strand()}.pay()
			time.Sleep(500 * time.Millisecond)
		}
	}
	if isStorage(m) && !w.calmly(work) {
		return false
	}
	w.last()
	return w.harmDisk(m, "fault: rolled-back disk", func() error { m.fs = snapshot; return nil })
}

// emptyDisk leaves a voter only its key. Nobody would come looking for another device.
func (w *world) emptyDisk() bool {
	m := w.claimRole(func(m *machine) bool { return isStorage(m) && w.canLoseDisk(m) })
	if m == nil {
		return true
	}
	defer m.role.release()
	return w.harmDisk(m, "fault: emptied disk", func() error {
		old, key := m.fs, path.Join(dataDir, "device.key")
		m.fs = vfs.NewCrashableMem()
		return errors.Join(m.fs.MkdirAll(dataDir, 0o700), vfs.CopyAcrossFS(old, key, m.fs, key))
	})
}

func (w *world) holding(m *machine, fn func()) {
	if w.eventually(m.name+" has no other fault", m.process.try) {
		defer m.process.release()
		fn()
	}
}

// harmDisk changes a machine's disk while it is down, and waits until it has mended. A voter must take a new seat.
func (w *world) harmDisk(m *machine, name string, harm func() error) bool {
	var seat uint64
	if !w.eventually(m.name+" knows its seat", func() bool { whole := m.whole(); seat = m.seat(); return whole && (seat != 0) == isStorage(m) }) {
		return false
	}
	var mended func()
	w.holding(m, func() {
		w.note(m.name, name)
		mended = w.suffer(m, check.DiskLost)
		m.takeDown((*machine).crash, func() {
			if err := errors.Join(harm(), syncDir(m.fs, dataDir), syncDir(m.fs, "/")); err != nil {
				panic(err) // a disk in memory
			}
		})
	})
	if mended == nil {
		return false
	}
	defer mended()
	// Nothing happens in an idle strand, so someone has to use it.
	return w.eventually(m.name+" mends", func() bool {
		w.memberBut(nil).whole()
		now := m.seat()
		return (!isStorage(m) || now != seat && now != 0) && m.whole()
	}) && w.awaitWhole()
}

func syncDir(fs vfs.FS, name string) error {
	dir, err := fs.OpenDir(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// seat returns the Raft id that the machine's own replica gives it.
func (m *machine) seat() uint64 {
	if s := m.strand(); s != nil {
		if r, err := s.Roster(); err == nil {
			return r.Devices[m.id].Seat
		}
	}
	return 0
}
