package voting

import (
	"container/list"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// An upload may have more parts than the largest write takes, and a node holds maxParts in all.
	maxUploadParts, maxParts = 40 << 20 / wire.PartBytes, 96 << 20 / wire.PartBytes
	// An upload that has stood still for idleUpload gives way to others. After keepUpload it is dropped anyway.
	idleUpload, keepUpload = time.Minute, 24 * time.Hour
)

// ReceiveUpload keeps a part of a member's queued writes, and submits them once it has the last.
func (s *Seat) ReceiveUpload(from ids.Device, part *wire.Upload) {
	if !s.Occupied() || !s.Replica.State().Admits(from) {
		return
	}
	earlier, complete := s.shared.uploads.add(uploader{s.ID, from}, part)
	if !complete {
		return // if parts were lost, the device's check shows that
	}
	if m, err := wire.Assemble(earlier, part); err == nil {
		s.ReceiveSubmit(from, m)
	}
}

type uploader struct {
	strand ids.Strand
	device ids.Device
}

type upload struct {
	id      uint64
	parts   [][]byte
	touched time.Time
	place   *list.Element
}

// uploads are the unfinished uploads to a node, one at most from a device in each strand. The zero value is empty.
type uploads struct {
	mu     sync.Mutex
	held   map[uploader]*upload
	oldest list.List // of uploaders
	parts  int
}

// offer says where a device's upload stands, or returns nil if there may be no room to finish one.
func (u *uploads) offer(to uploader) *wire.Upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	if own := u.held[to]; own != nil {
		return &wire.Upload{Id: own.id, Index: uint32(len(own.parts))}
	}
	if !u.makeRoom(maxUploadParts) {
		return nil
	}
	return new(wire.Upload)
}

// add keeps a part that follows those before it. For the last, it gives those up.
func (u *uploads) add(from uploader, part *wire.Upload) (earlier [][]byte, complete bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if own := u.held[from]; own != nil && own.id == part.GetId() {
		earlier = own.parts
	}
	index := part.GetIndex()
	switch {
	case index > uint32(len(earlier)):
		return nil, false
	case part.GetSubmit() != nil:
		u.drop(from)
		return earlier[:index], true
	case index < uint32(len(earlier)):
		return nil, false // a repeat
	}
	u.drop(from)
	if len(part.GetData()) == wire.PartBytes && index < maxUploadParts && u.makeRoom(len(earlier)+1) {
		if u.held == nil {
			u.held = map[uploader]*upload{}
		}
		own := &upload{id: part.GetId(), parts: append(earlier, part.GetData()), touched: time.Now(), place: u.oldest.PushBack(from)}
		u.held[from], u.parts = own, u.parts+len(own.parts)
	}
	return nil, false
}

// makeRoom drops what has expired, and what is idle and in the way. It reports whether so many more parts fit.
func (u *uploads) makeRoom(parts int) bool {
	for u.oldest.Len() > 0 {
		from, _ := u.oldest.Front().Value.(uploader)
		if idle := time.Since(u.held[from].touched); idle < idleUpload || idle < keepUpload && u.parts+parts <= maxParts {
			break
		}
		u.drop(from)
	}
	return u.parts+parts <= maxParts
}

func (u *uploads) drop(from uploader) {
	if own := u.held[from]; own != nil {
		u.oldest.Remove(own.place)
		u.parts -= len(own.parts)
		delete(u.held, from)
	}
}
