package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/strandline/strandline/internal/basics/ration"
)

const (
	pebbleFolder   = "kv"
	pebbleLockFile = "LOCK"
	// damagedFolder holds the last key-value space that was set aside.
	damagedFolder = "kv.damaged"
	rebuiltFolder = "kv.new"
	// damageFlag is a file that carries damage found while running to the next start.
	damageFlag = "kv.is-damaged"
	// verifyBelow is the size up to which the whole key-value space is read when it opens.
	verifyBelow = 64 << 20
)

func (kv *keyValues) pebbleOptions(readOnly bool) *pebble.Options {
	o := &pebble.Options{
		FS:                 checkedFS{kv.fs},
		ReadOnly:           readOnly,
		Logger:             pebbleLogger{kv.log},
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Memtables start at 256 KiB and count against the cache, so a quiet node pays for little of this.
		MemTableSize:                4 << 20,
		MemTableStopWritesThreshold: 4,
		CacheSize:                   12 << 20,
		MaxManifestFileSize:         4 << 20,
		L0StopWritesThreshold:       64,
		MaxOpenFiles:                ration.TableFiles(1000),
		// A trimmed log frees its disk only once the deletion is flushed, and a quiet node may never fill a memtable.
		FlushDelayDeleteRange: 10 * time.Second,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { kv.flagDamage(info.Details) },
			BackgroundError: func(err error) {
				if err = kv.note(err); !pebble.IsCorruptionError(err) {
					kv.complaints.Do(func() { kv.log.Warn("a flush or compaction failed and will be repeated", "error", err) })
				}
			},
		},
	}
	o.Experimental.FileCacheShards = 1
	// The usual scheduler wakes ten times a second in case the limit on compactions changed. Ours is constant.
	o.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	return o
}

// openPebble opens the key-value space. Its error is [ErrDamaged] if trying again could never help.
func (kv *keyValues) openPebble(name string, readOnly bool) (*pebble.DB, error) {
	// Pebble would let everyone read its folder.
	if err := kv.folder.sub(name).make(); err != nil {
		return nil, err
	}
	db, err := kv.fs.open(func() (db *pebble.DB, err error) {
		defer func() {
			if r := recover(); r != nil {
				if err, _ = r.(error); err == nil {
					err = fmt.Errorf("%v", r)
				}
			}
		}()
		return pebble.Open(kv.folder.path(name), kv.pebbleOptions(readOnly))
	})
	if err != nil && readOnly {
		return nil, classify(err)
	}
	// The files have just been read through, so only a checksum can now show that they are at fault.
	return db, explainDamage(err)
}

// classify tells damage from trouble with the machine, such as permissions or a lack of descriptors, in a failure to
// read the database. Pebble marks only some of its own complaints as corruption.
func classify(err error) error {
	if MayPass(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// MayPass reports whether an error is the machine's, and so says nothing about what the disk holds.
func MayPass(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	return system && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged)
}

// verify reads a small key-value space through, so that damage is found before anyone relies on it.
func verify(db *pebble.DB) error {
	if db.Metrics().Total().TablesSize > verifyBelow {
		return nil
	}
	return scan(db, nil, nil, func(_, _ []byte) bool { return true })
}

func (kv *keyValues) flagDamage(cause error) {
	if kv.flagged.CompareAndSwap(false, true) {
		kv.reportDamage("the key-value space", errors.Join(cause, kv.folder.write(damageFlag, nil)))
	}
}

func (kv *keyValues) reportDamage(what string, cause error) {
	if kv.reported.CompareAndSwap(false, true) {
		kv.log.Error(what+" is damaged; once reopened, the node will recover from its peers", "error", cause)
		close(kv.damaged)
	}
}

// Damaged is closed when the key-value space or the log is found damaged while open. Closing and opening the store mends it.
func (kv *keyValues) Damaged() <-chan struct{} { return kv.damaged }

// rebuild replaces a damaged key-value space. The flag makes the next start finish the job after a crash.
func (kv *keyValues) rebuild(o Options) error {
	if err := kv.setAside(); err != nil {
		return err
	}
	if err := kv.setLogAside(); err != nil {
		return err
	}
	var saved *pebble.Batch
	err := kv.sectors.patiently(func() (err error) {
		saved, err = salvageKeys(folder{checkedFS{kv.sectors}, kv.folder.path(damagedFolder)}, o.Salvage)
		return err
	})
	if err == nil && o.SalvageNote != nil {
		err = saved.Set(o.SalvageNote, []byte{1}, nil)
	}
	if err != nil {
		return err
	}
	if err := kv.folder.remove(rebuiltFolder); err != nil {
		return err
	}
	db, err := kv.openPebble(rebuiltFolder, false)
	if err != nil {
		return err
	}
	kv.log.Warn("starting a new key-value space", "salvaged_keys", saved.Count())
	if err := errors.Join(db.Apply(saved, pebble.Sync), db.Close(), kv.fs.err()); err != nil {
		return err
	}
	if err := kv.folder.rename(rebuiltFolder, pebbleFolder); err != nil {
		return err
	}
	kv.rebuilt, kv.damaged = true, make(chan struct{})
	kv.flagged.Store(false)
	kv.reported.Store(false)
	return kv.folder.remove(damageFlag)
}

// Rebuilt reports that Open found the key-value space damaged, so that only salvaged keys remain.
func (kv *keyValues) Rebuilt() bool { return kv.rebuilt }

func (kv *keyValues) setAside() error {
	if err := kv.folder.write(damageFlag, nil); err != nil {
		return err
	}
	// Whatever is salvaged, the old disk id must not come back.
	if err := kv.nameplate.destroy(); err != nil {
		return err
	}
	if there, err := kv.folder.has(pebbleFolder); !there { // it was deleted, or a crash came after the rename below
		return err
	}
	if err := kv.folder.remove(damagedFolder); err != nil {
		return err
	}
	return kv.folder.rename(pebbleFolder, damagedFolder)
}

// setLogAside keeps the node's log with the archive that it continues.
func (kv *keyValues) setLogAside() error {
	if there, err := kv.folder.has(logFolder); !there {
		return err
	}
	aside := kv.folder.sub(damagedFolder)
	if err := errors.Join(aside.make(), aside.remove(logFolder)); err != nil {
		return err
	}
	return kv.folder.rename(logFolder, kv.folder.fs.PathJoin(damagedFolder, logFolder))
}

// pebbleLogger routes Pebble's messages to slog.
type pebbleLogger struct{ log *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.log.Warn(fmt.Sprintf(format, args...)) }

// Fatalf reports a broken invariant. [patientFS] keeps from Pebble the failed writes that it would report here too.
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Errorf(format, args...)) }
