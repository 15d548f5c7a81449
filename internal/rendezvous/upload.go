package rendezvous

import (
	"sync"

	"github.com/strandline/strandline/internal/ids"
)

// maxUploads bounds the large records that a relay is putting together, and so their memory to about 32 MB.
const maxUploads = 1024

// part is a piece of a record. The checksum tells the pieces of one filing from late ones of an earlier.
type part struct {
	Filing
	checksum     uint32
	size, offset uint16
}

type uploadKey struct {
	from     ids.Device
	tag      Tag
	checksum uint32
	size     uint16
}

type upload struct {
	sealed []byte
	// Once it is done, outcome is kept for a device that has missed the last reply.
	done    bool
	outcome byte
}

// uploads holds the latest large records. The oldest makes way for a new one, and its device starts again if need be.
type uploads struct {
	mu    sync.Mutex
	byKey map[uploadKey]*upload
	order []uploadKey
}

// add takes a part, passes the record to file if that was its last, and returns the reply.
func (all *uploads) add(from ids.Device, p part, file func(sealed []byte) byte) byte {
	all.mu.Lock()
	defer all.mu.Unlock()
	key := uploadKey{from, p.Tag, p.checksum, p.size}
	u := all.byKey[key]
	if u == nil && p.offset == 0 {
		u = all.begin(key)
	}
	switch {
	case u != nil && u.done:
		return u.outcome
	case u == nil || int(p.offset) > len(u.sealed):
		return partOutOfTurn
	case int(p.offset) < len(u.sealed):
		return partTaken // a repeat
	}
	if u.sealed = append(u.sealed, p.Sealed...); len(u.sealed) < int(p.size) {
		return partTaken
	}
	*u = upload{done: true, outcome: file(u.sealed)}
	return u.outcome
}

func (all *uploads) begin(key uploadKey) *upload {
	if all.byKey == nil {
		all.byKey = map[uploadKey]*upload{}
	}
	if len(all.order) == maxUploads {
		delete(all.byKey, all.order[0])
		all.order = all.order[1:]
	}
	all.byKey[key], all.order = &upload{sealed: make([]byte, 0, key.size)}, append(all.order, key)
	return all.byKey[key]
}
