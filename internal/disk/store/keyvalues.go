package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/strandline/strandline/internal/basics/ids"
)

// keyValues is the life of the Pebble database: opened, read-only for as long as the disk is full, and closed.
type keyValues struct {
	*health
	fs        *patientFS
	sectors   *sectorFS
	nameplate nameplate
	syncs     syncGroup
	after     atomic.Pointer[func(Progress) error]
	nodeLog   *nodeLog
	flagged   atomic.Bool // damageFlag has been written
	reported  atomic.Bool // damaged is closed, or about to be
	damaged   chan struct{}
	rebuilt   bool
	// attending counts the work that Attend has started, and that has not ended.
	attending atomic.Int32

	mu       sync.Mutex
	unused   sync.Cond  // users fell to 0
	db       *pebble.DB // nil if it could not be reopened
	users    int
	readOnly bool
	closed   bool
	// unflushed is how many bytes of its logs a read-only Pebble has replayed.
	unflushed int64
	// foundBatches is the count that the start found saved.
	foundBatches uint64
}

func openKeyValues(f folder, device ids.Device, told LogMark, o Options) (*keyValues, error) {
	kv := &keyValues{health: newHealth(f, o.Logger), nameplate: nameplate{folder: f, device: device}, damaged: make(chan struct{})}
	kv.sectors = &sectorFS{FS: f.fs, probes: f}
	kv.fs = &patientFS{FS: kv.sectors, health: kv.health, vouch: kv.nameplate.pulse.manifestSynced}
	kv.nodeLog = newNodeLog(kv)
	kv.nodeLog.told = told
	kv.lostFolder = func(cause error) { kv.reportDamage("the data folder", cause) }
	kv.unused.L, kv.syncs.finished.L = &kv.mu, &kv.syncs.mu
	if err := checkFormat(f); err != nil {
		return nil, err
	}
	var err error
	if kv.nameplate.lastStop, err = readLastStop(f); err != nil {
		return nil, err
	}
	flagged, err := f.has(damageFlag)
	if err != nil {
		return nil, err
	}
	if err = ErrDamaged; !flagged {
		err = kv.sectors.open(kv.open)
	}
	if errors.Is(err, ErrDamaged) {
		kv.log.Error("the key-value space is damaged; setting it aside", "error", err, "kept", f.path(damagedFolder))
		if err = kv.rebuild(o); err == nil {
			err = kv.open()
		}
	}
	if err != nil {
		return nil, err
	}
	kv.nodeLog.syncer.Go(kv.nodeLog.run)
	kv.nodeLog.retireSoon()
	return kv, nil
}

// open checks Pebble while it is read-only, because opening it for writing deletes whatever a damaged manifest
// has forgotten. It stays read-only for as long as the disk takes no writes.
func (kv *keyValues) open() error {
	last, err := readPulse(kv.folder)
	if err != nil {
		return err
	}
	kv.fs.found.begin(last)
	there, err := kv.folder.has(pebbleFolder)
	if there {
		err = kv.openAs(true)
	}
	if !there && err == nil || errors.Is(err, pebble.ErrDBDoesNotExist) {
		if last.commits > 0 || kv.sectors.presuming.Load() {
			return fmt.Errorf("%w: the key-value space is missing", ErrDamaged)
		}
		if err := kv.folder.remove(logFolder); err != nil { // it would continue an archive that has gone
			return err
		}
		return kv.openAs(false)
	} else if err != nil {
		return err
	}
	if err = kv.note(kv.writable()); errors.Is(err, ErrFull) && kv.db != nil {
		kv.log.Warn("writes will wait until the disk takes them", "cause", err)
		if err := errors.Join(kv.syncLogs(), kv.confirmLog()); err != nil { // reads must go on even so
			kv.log.Warn("the last writes before the restart may not survive a power cut", "error", err)
		}
		return nil
	} else if err != nil {
		return errors.Join(err, kv.close())
	}
	return nil
}

// checkRoom fails unless Pebble could flush its logs, which it does when opened for writing.
// It writes that much to be sure, since a quota doesn't show in the free space.
func (kv *keyValues) checkRoom() error {
	size := 64<<10 + kv.unflushed
	if kv.lacks(lastReserve) || kv.beyond(0) < size {
		return ErrFull
	}
	return kv.folder.probe(size, true)
}

// confirmLog does for the node's log what arm would, on a disk that has no room for more.
func (kv *keyValues) confirmLog() error {
	if err := kv.nodeLog.repeatLastWrite(); err != nil {
		if last := kv.nodeLog.doubted.Load(); last.overstated { // for the next start, which may not be told
			_ = kv.nameplate.noteLog(last.at) // the kernel's cache is enough, since only that can have more
		}
		return err
	}
	if err := kv.nameplate.noteLog(kv.Synced().Log); err != nil {
		return err
	}
	kv.nodeLog.endDoubt()
	return nil
}

// syncLogs makes durable what a read-only Pebble has replayed, whose sync may have failed or never come.
// Opened for writing, it does that by flushing.
func (kv *keyValues) syncLogs() (err error) {
	f, paths := kv.folder.sub(pebbleFolder), kv.logs()
	for i, path := range paths {
		name := f.fs.PathBase(path)
		if i == len(paths)-1 && !kv.endsWithSync() { // no log follows one whose sync has failed
			data, unwritten := kv.fs.found.read(kv.sectors, path)
			if unwritten == nil {
				unwritten = f.overwrite(name, data, 0)
			}
			err = errors.Join(err, unwritten)
		}
		err = errors.Join(err, f.settle(name))
	}
	if err != nil {
		kv.syncs.committed.Add(1) // so a sync has work to do, and waits until Pebble has written them again
	}
	return err
}

// endsWithSync reports that the last batch which Pebble has replayed is that of a sync, and that the pulse saw it succeed.
func (kv *keyValues) endsWithSync() bool {
	last, err := readPulse(kv.folder)
	if err != nil || last.commits != kv.Synced().Batches {
		return false
	}
	_, batch := readWALs(kv.fs, kv.fs.replayed)
	key := pulseKey // if there is no batch, all is in tables
	for changes := batchrepr.Read(batch); len(changes) > 0 && err == nil; {
		_, key, _, _, err = changes.Next()
	}
	return err == nil && bytes.Equal(key, pulseKey)
}

// logs returns the paths of Pebble's write-ahead logs.
func (kv *keyValues) logs() (paths []string) {
	f := kv.folder.sub(pebbleFolder)
	names, _ := f.list() // Pebble reports what is wrong with its folder
	for _, name := range names {
		if isWAL(name) {
			paths = append(paths, f.path(name))
		}
	}
	return paths
}

// openAs sets kv.db, which nobody is using.
func (kv *keyValues) openAs(readOnly bool) error {
	db, err := kv.openPebble(pebbleFolder, readOnly)
	if err != nil {
		return err
	}
	if kv.nameplate.id == 0 {
		err = kv.check(db)
	} else {
		err = kv.checkAgain(db)
	}
	if err == nil && !readOnly {
		err = kv.arm(db)
	}
	if err != nil {
		return errors.Join(err, db.Close())
	}
	if kv.db, kv.readOnly = db, readOnly; readOnly {
		kv.unflushed, _ = readWALs(kv.fs, kv.fs.replayed)
	}
	return nil
}

// arm precedes every other write.
func (kv *keyValues) arm(db *pebble.DB) error {
	if err := kv.nodeLog.prepare(); err != nil {
		return fmt.Errorf("prepare the log: %w", err)
	}
	if kv.nameplate.lostLog && !kv.nameplate.intact {
		// The disk id goes first, since salvaging erases the evidence against it.
		if err := errors.Join(forgetIDs(db), kv.fs.err()); err != nil {
			return err
		}
		if err := kv.nodeLog.salvage(db); err != nil {
			return fmt.Errorf("salvage the log: %w", err)
		}
	}
	intact, files := kv.nameplate.intact, kv.nameplate.past.files
	if err := cmp.Or(kv.nameplate.arm(db, kv.Synced()), kv.fs.err()); err != nil {
		if kv.fs.err() != nil { // Pebble was told that its writes succeeded
			kv.nameplate.intact, kv.nameplate.past.files = intact, files
		}
		return err
	}
	kv.fs.found.end()
	kv.nodeLog.endDoubt()
	return nil
}

func (kv *keyValues) check(db *pebble.DB) error {
	if err := verify(db); err != nil {
		return classify(err)
	}
	named, err := kv.folder.has(nameplateFile)
	if err != nil {
		return err
	}
	loss, err := kv.nodeLog.replay(db)
	if err != nil {
		return fmt.Errorf("read the log: %w", err)
	}
	commits, broken, err := kv.nameplate.check(db, LogMark(kv.nodeLog.durable.Load()), loss)
	if kv.sectors.presuming.Load() && (kv.nameplate.lostLog || broken != "") {
		return errBadSector
	}
	if broken != "" && named {
		kv.log.Warn("the data folder has a new identity, and will not vote until the other storage devices have confirmed it", "reason", broken)
	}
	kv.syncs.committed.Store(commits)
	kv.syncs.durable, kv.foundBatches = commits, commits
	return err
}

// checkAgain is for a later open of the same run. If that has less, nothing may be written or deleted until the node has started afresh.
func (kv *keyValues) checkAgain(db *pebble.DB) error {
	saved, err := get(db, pulseKey)
	if err == nil && decodeProgress(saved).Batches < kv.foundBatches {
		err = errReplayDiffers
		kv.reportDamage("the key-value space", err)
	}
	return err
}

// DiskID is stable through restarts, crashes and power cuts. It changes when the folder was copied, restored,
// emptied or found damaged.
func (kv *keyValues) DiskID() uint64 { return kv.nameplate.id }

// reading runs use with the database, which stays open until it returns. Calls may nest.
func (kv *keyValues) reading(use func(*pebble.DB) error) error {
	kv.mu.Lock()
	if err := kv.ensureOpen(); err != nil {
		kv.mu.Unlock()
		return err
	}
	kv.users++
	db := kv.db
	kv.mu.Unlock()
	defer func() {
		kv.mu.Lock()
		defer kv.mu.Unlock()
		if kv.users--; kv.users == 0 {
			kv.unused.Broadcast()
		}
	}()
	return use(db)
}

// ensureOpen opens the database for reading, if an attempt to make it writable has left it shut. The caller holds kv.mu.
func (kv *keyValues) ensureOpen() error {
	switch {
	case kv.closed:
		return ErrClosed
	case kv.db == nil:
		return kv.openAs(true)
	}
	return nil
}

// writing is like reading, but first waits until the database is writable.
func (kv *keyValues) writing(use func(*pebble.DB) error) error {
	defer kv.watch()()
	if err := kv.retry(kv.writable(), kv.writable); err != nil {
		return err
	}
	if err := kv.fs.err(); err != nil {
		return err
	}
	return cmp.Or(kv.reading(use), kv.fs.err())
}

// insist repeats a write until the disk takes it. Meanwhile the store counts as refusing writes.
func (kv *keyValues) insist(write func() error) error {
	err := write()
	if err == nil {
		return nil
	}
	kv.fs.refused.Add(1)
	defer kv.fs.refused.Add(-1)
	return kv.retry(err, write)
}

func (kv *keyValues) awaitWritable() error {
	return kv.writing(func(*pebble.DB) error { return nil })
}

// writable fails if writes should wait. It reopens a read-only database for writing once there is room.
func (kv *keyValues) writable() error {
	if kv.fs.refused.Load() > 0 && kv.Full() {
		return ErrFull
	}
	kv.mu.Lock()
	defer kv.mu.Unlock()
	if !kv.readOnly || kv.closed {
		return nil
	}
	return kv.noteUnwritable(kv.reopenForWriting())
}

// reopenForWriting leaves the database read-only if it fails. The caller holds kv.mu.
func (kv *keyValues) reopenForWriting() error {
	if err := kv.checkRoom(); err != nil {
		return err
	}
	for kv.users > 0 {
		kv.unused.Wait()
	}
	if !kv.readOnly || kv.closed {
		return nil
	}
	if kv.db != nil {
		_ = kv.db.Close() // it has written nothing
		kv.db = nil
	}
	err := kv.openAs(false)
	if err != nil {
		return errors.Join(err, kv.ensureOpen())
	}
	return nil
}

func (kv *keyValues) close() error {
	kv.mu.Lock()
	defer kv.mu.Unlock()
	kv.closed = true
	for kv.users > 0 {
		kv.unused.Wait()
	}
	if kv.db == nil {
		return nil
	}
	return errors.Join(kv.db.Close(), kv.nameplate.pulse.close())
}
