package store

import (
	"encoding/binary"
	"errors"
	"syscall"
)

// A chown changes the same times as a restore in place. After a stop in good order the two can still be told apart,
// because each such stop makes a new file and writes in it which file that is. A restore leaves an older stop's words
// in the file, or the latest stop's words beside older data.

// stoppedFile exists only until a node has opened the folder for writing, so a start that fails keeps its evidence.
const stoppedFile = "stopped"

// stopNote is what stoppedFile says.
type stopNote struct {
	// Progress is the sum of the counts. Nothing is under way at a stop, so an older state has less of one and no more of the other.
	Disk, Progress, Inode uint64
	// Born is 0 if the file system doesn't say. The inode alone proves nothing, since those are used again.
	Born int64
}

// lastStop is what a start has found of the last stop.
type lastStop struct {
	said stopNote
	file fileIdentity
}

// noteStop is called once the key-value space has been closed.
func (s *nameplate) noteStop() error {
	f, disk, held := s.folder, s.id, Progress{s.pulse.last.commits, s.pulse.last.logged}
	if !s.intact {
		return nil // the disk has been full since the start, and doesn't hold the id
	}
	if err := f.write(stoppedFile, nil); err != nil {
		return err
	}
	identity, err := identify(f.fs, f.path(stoppedFile))
	if err != nil {
		return err
	}
	text, _ := binary.Append(nil, binary.LittleEndian, stopNote{disk, held.sum(), identity.Inode, identity.Born}) // its size is fixed
	return f.overwrite(stoppedFile, text, 0)
}

// readLastStop reads stoppedFile. It returns the zero value, which proves nothing, if that is missing, torn or unreadable.
func readLastStop(f folder) (last lastStop, err error) {
	text, err := f.read(stoppedFile)
	if errors.Is(err, syscall.EIO) { // its sync may have failed, on a disk that still can't delete it
		return lastStop{}, nil
	}
	if _, torn := binary.Decode(text, binary.LittleEndian, &last.said); err != nil || torn != nil {
		return lastStop{}, err
	}
	last.file, err = identify(f.fs, f.path(stoppedFile))
	return last, err
}

// judge says what has happened to a folder whose nameplate has been touched, given the disk id and what it holds.
func (l lastStop) judge(disk uint64, held Progress) Change {
	switch {
	case l.said.Born == 0 || l.file.Born == 0:
		return Touched
	case l.said == stopNote{disk, min(held.sum(), l.said.Progress), l.file.Inode, l.file.Born}:
		return Unchanged
	default:
		return Replaced
	}
}
