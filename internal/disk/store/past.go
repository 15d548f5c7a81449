package store

import (
	"encoding/binary"
	"slices"
)

// Change is what has happened to a data folder since it had some disk id. Each value is more doubtful than the last.
type Change uint8

const (
	// Unchanged means that the id is still the folder's.
	Unchanged Change = iota
	// Touched means that these are the same files, with other times. A chown does that, and so does a restore in place.
	// After a stop in good order, [lastStop] may tell which it was.
	Touched
	// Copied means that these are other files, so the originals may still be in use.
	Copied
	// Replaced means that writes are known to be missing, or that the folder never had the id.
	Replaced
)

// maxPast bounds the earlier ids that a folder remembers.
const maxPast = 256

// pastKey holds a past.
var pastKey = []byte("!past")

// past is what a folder knows of its earlier disk ids.
type past struct {
	// files sums up the inodes of the nameplate and the pulse, as of the present id.
	files  uint64
	former []formerID // oldest first
}

// formerID is an id, and the change that ended it.
type formerID struct {
	id     uint64
	change Change
}

func decodePast(b []byte) (p past) {
	const filesSize, formerSize = 8, 9
	if len(b) < filesSize {
		return p
	}
	p.files = binary.LittleEndian.Uint64(b)
	for b = b[filesSize:]; len(b) >= formerSize; b = b[formerSize:] {
		p.former = append(p.former, formerID{binary.LittleEndian.Uint64(b), Change(b[8])})
	}
	return p
}

func (p past) encode() []byte {
	b := binary.LittleEndian.AppendUint64(nil, p.files)
	for _, f := range p.former {
		b = append(binary.LittleEndian.AppendUint64(b, f.id), byte(f.change))
	}
	return b
}

// end records that the folder has lost an id.
func (p *past) end(id uint64, change Change) {
	p.former = append(p.former[max(len(p.former)-maxPast+1, 0):], formerID{id, change})
}

// ChangeSince returns the most doubtful thing that has happened to the folder since it had a disk id.
func (kv *keyValues) ChangeSince(id uint64) Change {
	if id == kv.nameplate.id {
		return Unchanged
	}
	worst := Touched
	for _, f := range slices.Backward(kv.nameplate.past.former) {
		if worst = max(worst, f.change); f.id == id {
			return worst
		}
	}
	return Replaced
}

// CopiedFrom returns the disk id of the folder that this one is a copy of, if this is the copy's first run, or else 0.
func (kv *keyValues) CopiedFrom() uint64 { return kv.nameplate.copiedFrom }

// FirstID returns the earliest disk id that these very files are known to have had.
func (kv *keyValues) FirstID() uint64 {
	id := kv.nameplate.id
	for _, f := range slices.Backward(kv.nameplate.past.former) {
		if f.change == Copied {
			break
		}
		id = f.id
	}
	return id
}
