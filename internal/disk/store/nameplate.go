package store

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/basics/ids"
)

// A restored backup passes every checksum, so two small files watch for one.
//
// The nameplate is written once for each format. No copy can have its inode and change time, which the key-value space remembers.
// A restore that skips unchanged files leaves the nameplate alone, so the pulse changes after every sync. If the restore
// skips it too, it is ahead of the key-value space. If not, it is a new file, or its times no longer agree:
// only a tool that sets the modification time makes that differ from the change time.
const (
	nameplateFile = "seal" // as the first release called it
	pulseFile     = "pulse"
)

var (
	nameplateKey = []byte("!seal")  // the disk id, then the fingerprint
	pulseKey     = []byte("!pulse") // the Progress as of the last sync of batches
)

// fileIdentity is what a file system knows of a file and a copy can't reproduce. It is zero where that is nothing.
type fileIdentity struct {
	Inode uint64
	// Born tells a copy from its original where a new file system has given it the same inode. It is 0 if unknown.
	Born    int64
	Changed int64
	// Modified is the modification time.
	Modified int64
	// Backdated says that the modification time is not the change time.
	Backdated bool
}

type nameplate struct {
	folder folder
	device ids.Device
	id     uint64
	intact bool // id and the present fingerprint are on disk
	pulse  pulse
	past   past
	// lostLog says that this start found the log short of what it had synced.
	lostLog bool
	// copiedFrom is the id that the folder had until this start found it copied.
	copiedFrom uint64
	lastStop   lastStop
}

// check sets the disk id, and returns the count of commits. If the id is new, it says why.
// It is told where the log ends, and of any loss that reading it has shown.
func (s *nameplate) check(db *pebble.DB, logEnd LogMark, logLoss string) (commits uint64, broken string, err error) {
	record, err1 := get(db, nameplateKey)
	count, err2 := get(db, pulseKey)
	history, err3 := get(db, pastKey)
	last, err4 := readPulse(s.folder)
	found, err5 := s.inspect()
	rotten, err6 := last.manifest.isDamaged(s.folder.sub(pebbleFolder))
	if err := errors.Join(err1, err2, err3, err4, err5, err6); err != nil {
		return 0, "", err
	}
	saved := decodeProgress(count)
	commits = saved.Batches
	if logLoss == "" && logEnd < max(saved.Log, last.logged) {
		logLoss = "the end of its log is damaged or missing"
	}
	s.lostLog = logLoss != ""
	var missing error
	if last.commits > commits {
		missing = fmt.Errorf("%w: writes that were synced are missing", ErrDamaged)
	} else if rotten {
		missing = fmt.Errorf("%w: %s is not as it was written", ErrDamaged, last.manifest.name)
	}
	switch changed := len(record) >= 8 && !bytes.Equal(record[8:], found.fingerprint); {
	case changed && missing != nil:
		broken = "it was restored in part, or copied while in use"
	case s.lostLog && missing == nil:
		broken = logLoss
	case changed:
		if broken = s.explain(record, decodePast(history), found, Progress{commits, logEnd}); broken == "" {
			return commits, "", nil
		}
	case missing != nil:
		return 0, "", missing
	case len(record) < 8:
		broken = "it is new or was emptied"
	default:
		s.id, s.past, s.intact = binary.LittleEndian.Uint64(record), decodePast(history), true
		return commits, "", nil
	}
	s.id = ids.Nonce()
	return commits, broken, nil
}

// explain says why a folder with all its synced writes, but a changed nameplate, loses its former id. It returns "" if it keeps it.
func (s *nameplate) explain(record []byte, history past, found nameplateFiles, held Progress) (broken string) {
	former, change := binary.LittleEndian.Uint64(record), Copied
	// The first release didn't record which files they were, except as part of the fingerprint.
	if found.files != 0 && found.files == history.files || history.files == 0 && bytes.Equal(record[8:], found.untouched) {
		change = s.lastStop.judge(former, held)
	}
	switch s.past = history; change {
	case Unchanged:
		s.id = former
		return ""
	case Touched:
		broken = "its files' owner, mode or links changed, or it was restored in place"
	case Copied:
		broken, s.copiedFrom = "it was copied or restored", former
	case Replaced:
		broken = "an older backup was restored in place"
	}
	s.past.end(former, change)
	return broken
}

// nameplateFiles describes the nameplate and the pulse.
type nameplateFiles struct {
	// fingerprint sums up everything about them that must not change, and files only which files they are.
	fingerprint []byte
	files       uint64
	// untouched is the fingerprint that these files had when the nameplate was written, or nil if it is a later copy.
	untouched []byte
}

func (s *nameplate) inspect() (found nameplateFiles, err error) {
	for _, name := range []string{nameplateFile, pulseFile} {
		if there, err := s.folder.has(name); !there {
			return nameplateFiles{fingerprint: []byte("missing")}, err
		}
	}
	text, err1 := s.folder.read(nameplateFile)
	text = withoutFormat(text)
	plate, err2 := identify(s.folder.fs, s.folder.path(nameplateFile))
	pulse, err3 := identify(s.folder.fs, s.folder.path(pulseFile))
	fingerprint := func(changed int64, backdated bool) []byte {
		sum := sha256.Sum256(fmt.Appendf(nil, "%x %x %d %d %d %t", s.device[:], text, plate.Inode, changed, pulse.Inode, backdated))
		return sum[:]
	}
	found.fingerprint = fingerprint(plate.Changed, pulse.Backdated)
	found.files = xxh3.Hash(fmt.Appendf(nil, "%x %x %d %d %d", s.device[:], text, plate.Inode, plate.Born, pulse.Inode))
	if plate.Born <= plate.Modified {
		found.untouched = fingerprint(plate.Modified, false)
	}
	return found, errors.Join(err1, err2, err3)
}

// arm records a new disk id if there is one, and opens the pulse. It must precede every other write.
func (s *nameplate) arm(db *pebble.DB, held Progress) error {
	if err := settleKey(s.folder); err != nil {
		return fmt.Errorf("sync the folder: %w", err)
	}
	if !s.intact || s.past.files == 0 {
		if err := s.renew(db, held); err != nil {
			return fmt.Errorf("nameplate the folder: %w", err)
		}
	}
	raised, err := raiseFormat(s.folder)
	if raised && err == nil {
		err = s.renew(db, held)
	}
	if err != nil {
		return fmt.Errorf("raise the folder's format: %w", err)
	}
	if err := s.folder.remove(stoppedFile); err != nil {
		return err
	}
	return s.pulse.open(s.folder, held)
}

// noteLog tells the pulse how far the log is durable, before arm. The pulse of a broken nameplate is evidence, and is left alone.
func (s *nameplate) noteLog(end LogMark) error {
	last, err := readPulse(s.folder)
	if err != nil || !s.intact {
		return err
	}
	last.logged = end
	return s.folder.overwrite(pulseFile, last.encode(), 0)
}

// renew replaces a broken nameplate first, so that a crash part-way leaves it broken rather than the evidence erased.
func (s *nameplate) renew(db *pebble.DB, held Progress) error {
	if !s.intact {
		if err := settleFiles(s.folder); err != nil { // while the next start would still do it again
			return err
		}
		if err := s.folder.write(nameplateFile, checksummed(formatLine+rand.Text()+"\n")); err != nil {
			return err
		}
		if err := s.folder.write(pulseFile, beat{}.encode()); err != nil {
			return err
		}
	}
	found, err := s.inspect()
	if err != nil {
		return err
	}
	batch := db.NewBatch()
	defer batch.Close()
	err = errors.Join(
		batch.Set(nameplateKey, append(binary.LittleEndian.AppendUint64(nil, s.id), found.fingerprint...), nil),
		batch.Set(pastKey, past{found.files, s.past.former}.encode(), nil),
		batch.Set(pulseKey, held.encode(), nil),
		batch.Commit(pebble.Sync))
	if err == nil {
		s.intact, s.past.files = true, found.files
	}
	return err
}

// forgetIDs has every later check give a new disk id that descends from none, until the nameplate is renewed.
func forgetIDs(db *pebble.DB) error { return db.Delete(nameplateKey, pebble.Sync) }

// destroy makes the next check give a new disk id.
func (s *nameplate) destroy() error {
	s.id, s.intact, s.past, s.copiedFrom, s.lastStop = 0, false, past{}, 0, lastStop{}
	return errors.Join(s.folder.remove(nameplateFile), s.folder.remove(pulseFile))
}
