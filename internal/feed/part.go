package feed

import (
	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/wire"
)

// An entry that doesn't fit a message goes in parts, so that it keeps to the window and shows progress on a slow link.
const leastPart = 16 << 10

func inParts(entries []*wire.Entry) bool {
	return len(entries) > 0 && len(entries[0].GetData()) > messageBytes
}

// place is how much of an entry has been sent or received. The zero value is the start of any entry.
type place struct {
	sum    uint64 // of the entry's data
	offset int
}

// takePart returns a message with the next part of an entry.
func (sub *subscriber) takePart(e *wire.Entry, sum uint64) *wire.Feed {
	data := e.GetData()
	if sub.place.sum != sum || sub.place.offset < 0 || sub.place.offset >= len(data) {
		sub.place = place{sum: sum}
	}
	from := sub.place.offset
	to := min(from+min(max(sub.window/4, leastPart), messageBytes), len(data))
	if sub.place.offset, sub.inFlight = to, sub.inFlight+to-from; to == len(data) {
		sub.sent, sub.place = sub.sent+1, place{}
	}
	return &wire.Feed{Part: &wire.Part{
		Entry:  &wire.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: e.GetType(), Data: data[from:to]},
		Offset: uint32(from), Size: uint32(len(data)), Sum: sum,
	}}
}

// assembly is the start of a follower's next entry.
type assembly struct {
	sum  uint64
	data []byte
}

// add takes a part of the next entry, and returns the entry once it is whole.
func (a *assembly) add(p *wire.Part, r *report) *wire.Entry {
	if p.GetSum() != a.sum {
		*a = assembly{sum: p.GetSum()}
	}
	e := p.GetEntry()
	known := int64(len(a.data)) - int64(p.GetOffset())
	if r.gap = known < 0; r.gap || known >= int64(len(e.GetData())) {
		r.repeated = r.repeated || !r.gap
		return nil
	}
	a.data, r.advanced = append(a.data, e.GetData()[known:]...), true
	if len(a.data) < int(min(p.GetSize(), largeEntry)) {
		return nil
	}
	data := a.data
	if *a = (assembly{}); xxh3.Hash(data) != p.GetSum() {
		r.gap = true
		return nil
	}
	return &wire.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: e.GetType(), Data: data}
}
