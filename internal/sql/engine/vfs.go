package engine

import (
	"strconv"
	"sync/atomic"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// fileSystem gives one connection its file and scratch files. Nothing else can be opened.
type fileSystem struct {
	main    *file
	journal *scratchFile
}

var fileSystems atomic.Uint64

// register makes f available under a new name, until [vfs.Unregister].
func register(f *file) (name string) {
	name = "strandline-" + strconv.FormatUint(fileSystems.Add(1), 36)
	vfs.Register(name, fileSystem{f, &scratchFile{owner: f}})
	return name
}

func (s fileSystem) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	switch {
	case flags&vfs.OPEN_MAIN_DB != 0 && name == databaseName:
		return s.main, flags, nil
	case flags&vfs.OPEN_MAIN_JOURNAL != 0:
		return s.journal, flags, nil
	case name == "":
		return &scratchFile{owner: s.main}, flags, nil
	}
	return nil, flags, sqlite3.CANTOPEN
}

func (fileSystem) Delete(string, bool) error                   { return nil }
func (fileSystem) Access(string, vfs.AccessFlag) (bool, error) { return false, nil }
func (fileSystem) FullPathname(name string) (string, error)    { return name, nil }

// private is what every file here has in common: no other connection sees it, and nothing outlives a crash.
type private struct{}

func (private) Sync(vfs.SyncFlag) error          { return nil }
func (private) Lock(vfs.LockLevel) error         { return nil }
func (private) Unlock(vfs.LockLevel) error       { return nil }
func (private) CheckReservedLock() (bool, error) { return false, nil }
func (private) SectorSize() int                  { return 512 }

func (private) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_POWERSAFE_OVERWRITE | vfs.IOCAP_SUBPAGE_READ | vfs.IOCAP_SAFE_APPEND
}
