package sim

import (
	"errors"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/witness"
)

// canLoseDisk reports whether the other voters are a majority without m.
func (w *world) canLoseDisk(m *machine) bool { return !isStorage(m) || len(w.all(isStorage)) >= 3 }

// restoreDisk copies a backup's files back, which the folder's nameplate shows.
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
	return w.harmDisk(m, "fault: restored disk", m.restoreBackup)
}

func (m *machine) restoreBackup() error {
	m.fs = m.backup.Load().CrashClone(vfs.CrashCloneCfg{})
	return m.fs.Remove(path.Join(m.name, "seal"))
}

// rollDiskBack returns to a snapshot of the whole volume, which nothing on it shows.
func (w *world) rollDiskBack() bool {
	m := w.claimRole(w.canLoseDisk)
	if m == nil {
		return true
	}
	defer m.role.release()
	var snapshot *vfs.MemFS
	w.holding(m, func() {
		snapshot = m.fs.CrashClone(vfs.CrashCloneCfg{})
		later := m.life.Load().node.Disk().NewBatch() // or the snapshot might lack nothing
		later.Delete([]byte("~"))
		_ = later.Commit(true) // a disk that refuses has been written to since
	})
	w.last()
	return w.harmDisk(m, "fault: rolled-back disk", func() error { m.fs = snapshot; return nil })
}

func (w *world) shuffledVoters() []*machine {
	voters := w.all(isStorage)
	w.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	return voters
}

// anyDeath picks a way to end a process, with or without its machine's memory.
func (w *world) anyDeath() func(*machine) { return oneOf(w.dice, (*machine).crash, (*machine).kill) }

// rollBackUnwitnessed returns a voter to a snapshot.
func (w *world) rollBackUnwitnessed() bool {
	return w.forgetUnwitnessed("fault: unwitnessed rollback", func(m *machine) func() {
		snapshot := m.fs.CrashClone(vfs.CrashCloneCfg{})
		return func() { m.fs = snapshot }
	})
}

// cloneUnwitnessed has a clone on another machine stand in for a voter. The original's own memory later finds nothing amiss.
func (w *world) cloneUnwitnessed() bool {
	return w.forgetUnwitnessed("fault: unwitnessed clone", func(m *machine) func() {
		bringClone := w.putAway((*machine).kill, m)
		disk, memory := m.fs, m.slate
		m.fs, m.slate = disk.CrashClone(vfs.CrashCloneCfg{}), new(witness.HeapSlate)
		bringClone()
		return func() { m.fs, m.slate = disk, memory }
	})
}

// forgetUnwitnessed takes a voter back past commits that only it and some witnesses hold. It then meets a majority that
// knows nothing of them, while the witnesses are down, and perhaps before any mark could tell of them.
func (w *world) forgetUnwitnessed(name string, prepare func(*machine) (goBack func())) bool {
	voters := w.shuffledVoters()
	if len(voters) < 3 {
		return true
	}
	m, laggards, witnesses := voters[0], voters[1:(len(voters)+1)/2], voters[(len(voters)+1)/2:]
	mended := false
	return w.calmly(func() {
		w.note(m.name, name)
		rollRelayBack := oneOf(w.dice, func() {}, w.network.SnapshotRecords())
		goBack := prepare(m)
		if !w.awaitWhole() {
			return
		}
		bringLaggards := w.putAway(oneOf(w.dice, (*machine).kill, w.anyDeath()), laggards...)
		w.eventually(m.name+" commits", func() bool { return m.client().payNothing().Code == "" })
		time.Sleep(w.between(0, longestFault))
		seat := m.seat()
		claims := w.claimsOn(seat)
		defer w.suffer(m, check.DiskLost)()
		bringVoter, bringWitnesses := w.putAway(w.anyDeath(), m), w.putAway(w.anyDeath(), witnesses...)
		goBack()
		rollRelayBack()
		bringVoter()
		bringLaggards()
		w.tempt(laggards[0])
		bringWitnesses()
		mended = w.awaitMended(m, func(now uint64) bool { return now != seat || w.claimsOn(seat) > claims })
	}) && mended
}

// tempt gives a machine that has missed some commits the chance to go on without them.
func (w *world) tempt(laggard *machine) {
	for range 3 {
		laggard.client().read(check.Fresh)
		laggard.client().pay()
		time.Sleep(w.between(0, longestFault))
	}
}

// rollOnlyVoterBack takes an only voter back past all that it did while its relay was silent. No mark can accuse it,
// so none of that may have been acknowledged.
func (w *world) rollOnlyVoterBack() bool {
	voters := w.all(isStorage)
	if len(voters) != 1 || len(w.all(isMember)) == 1 { // a strand of one device commits alone
		return true
	}
	m := voters[0]
	return w.calmly(func() {
		w.note(m.name, "fault: only voter's rollback")
		for _, member := range w.all(isMember) {
			defer w.suffer(member, check.Down)() // it may read, and yet be refused a write
		}
		defer w.suffer(m, check.DiskLost)()
		bringRelay := w.network.SilenceRelay()
		snapshot := m.fs.CrashClone(vfs.CrashCloneCfg{})
		for range 3 {
			w.memberBut(nil).client().pay()
			time.Sleep(w.between(0, longestFault))
		}
		bringVoter := w.putAway((*machine).crash, m)
		m.fs = snapshot
		bringRelay()
		bringVoter()
		w.awaitWhole()
	})
}

// putAway ends machines' processes, and keeps them down until bringBack is called.
func (w *world) putAway(end func(*machine), machines ...*machine) (bringBack func()) {
	var ends []func()
	for _, m := range machines {
		ends = append(ends, w.suffer(m, check.Down))
		end(m)
	}
	return func() {
		for i, m := range machines {
			m.start()
			ends[i]()
		}
	}
}

// emptyDisk leaves a voter only its key. Nobody would come looking for another device.
func (w *world) emptyDisk() bool {
	m := w.claimRole(func(m *machine) bool { return isStorage(m) && w.canLoseDisk(m) })
	if m == nil {
		return true
	}
	defer m.role.release()
	return w.harmDisk(m, "fault: emptied disk", m.keepOnlyKey)
}

func (m *machine) keepOnlyKey() error {
	old, key := m.fs, path.Join(m.name, "device.key")
	m.fs = vfs.NewCrashableMem()
	return errors.Join(m.fs.MkdirAll(m.name, 0o700), vfs.CopyAcrossFS(old, key, m.fs, key))
}

func (w *world) holding(m *machine, fn func()) {
	if w.eventually(m.name+" has no other fault", m.process.try) {
		defer m.process.release()
		fn()
	}
}

// harmDisk changes a machine's disk while it is down, and waits until it has mended.
func (w *world) harmDisk(m *machine, name string, harm func() error) bool {
	var seat uint64
	if !w.eventually(m.name+" knows its seat", func() bool { whole := m.whole(); seat = m.seat(); return whole && (seat != 0) == isStorage(m) }) {
		return false
	}
	var mended func()
	var claims int
	w.holding(m, func() {
		claims = w.claimsOn(seat)
		w.note(m.name, name)
		mended = w.suffer(m, check.DiskLost)
		m.takeDown(w.anyDeath(), func() {
			if err := errors.Join(harm(), m.syncFolder()); err != nil {
				panic(err) // a disk in memory
			}
		})
	})
	if mended == nil {
		return false
	}
	defer mended()
	// A voter must have proof before it votes again: a new seat, or a roll call with a new claim.
	return w.awaitMended(m, func(now uint64) bool { return now != seat || w.claimsOn(seat) > claims })
}

// claimsOn counts the different claims on a seat that roll calls have made.
func (w *world) claimsOn(seat uint64) int {
	claims := map[[2]uint64]bool{}
	for _, e := range w.messagesSince(0) {
		if claim := wire.Claims(e.GetCall().GetClaims()).On(seat); claim != nil {
			claims[[2]uint64{claim.GetIncarnation(), claim.GetNumber()}] = true
		}
	}
	return len(claims)
}

// awaitMended waits until a machine is whole again, and as a voter has a seat that is proved.
func (w *world) awaitMended(m *machine, proved func(seat uint64) bool) bool {
	// Nothing happens in an idle strand, so someone has to use it.
	return w.eventually(m.name+" mends", func() bool {
		w.memberBut(nil).whole()
		now := m.seat()
		return (!isStorage(m) || (now != 0 && proved(now))) && m.whole()
	}) && w.awaitWhole()
}

func (m *machine) syncFolder() error { return errors.Join(syncDir(m.fs, m.name), syncDir(m.fs, "/")) }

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
			return r.Devices.Get(m.id).Seat
		}
	}
	return 0
}
