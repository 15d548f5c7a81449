// Package fairshare shares what a relay has too little of among the networks that ask for it. Keys cost nothing to
// make, so a limit for each device doesn't stop one party from taking everything. A limit for each address would hold
// back the many devices behind one carrier's even when nobody else wanted the room. So anyone may take what is free,
// and whoever has the most gives way once nothing is.
package fairshare

import (
	"encoding/binary"
	"net/netip"
)

// Source is an IPv4 address or an IPv6 /48, which is what one party can easily get. The zero value is an unknown one.
type Source uint64

// SourceOf returns the source that an address belongs to.
func SourceOf(address netip.Addr) Source {
	address = address.Unmap()
	bytes := address.As16()
	if address.Is4() {
		return Source(binary.BigEndian.Uint32(bytes[12:]))<<16 | 4
	}
	return Source(binary.BigEndian.Uint64(bytes[:]))&^0xffff | 6
}

// shares is how many sources can keep their parts of a full room. So few can have more that they are quick to compare.
const shares = 256

// Room counts what each source holds. It is not safe for concurrent use.
type Room struct {
	share int
	held  map[Source]int
	// over are the sources that hold more than a share.
	over map[Source]struct{}
}

// NewRoom returns an empty room of a size.
func NewRoom(size int) *Room {
	return &Room{share: size / shares, held: map[Source]int{}, over: map[Source]struct{}{}}
}

// Add counts an amount for a source. A negative one gives it back.
func (r *Room) Add(s Source, amount int) {
	if r.held[s] += amount; r.held[s] > r.share {
		r.over[s] = struct{}{}
		return
	}
	delete(r.over, s)
	if r.held[s] == 0 {
		delete(r.held, s)
	}
}

// IsModest reports whether a source holds no more than it could keep of a full room, whoever else came.
func (r *Room) IsModest(s Source) bool { return r.held[s] <= r.share }

// Yielder returns the source that must give way for a newcomer to have an amount of a full room, if any must.
func (r *Room) Yielder(newcomer Source, amount int) (yielder Source, ok bool) {
	most := r.held[newcomer] + amount
	for s := range r.over {
		if r.held[s] > most {
			yielder, most, ok = s, r.held[s], true
		}
	}
	return yielder, ok
}
