package rendezvous

import (
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/ids"
)

const (
	// Lifetime is how long a relay keeps a record that isn't renewed.
	Lifetime = 72 * time.Hour
	// MaxPerTag is how many publishers may share a tag. One more displaces the one that renewed longest ago.
	MaxPerTag = 32

	boardBytes     = 512 << 20
	publisherBytes = 128 << 20
	// entryOverhead is about what a record costs in memory beyond its own bytes.
	entryOverhead = 160
)

type entry struct {
	publisher ids.Device
	sealed    []byte
	expires   int64
	// serial is different for every filing.
	serial uint64
}

func (e entry) cost() int { return len(e.sealed) + entryOverhead }

// Board is a relay's store of sealed records. It can be searched by exact tag only. The zero value is empty.
type Board struct {
	mu      sync.Mutex
	entries map[Tag][]entry // oldest first
	usage   map[ids.Device]int
	bytes   int
	filed   uint64

	lasting lasting
}

// File replaces what publisher has under f's tag, and reports whether that was within the quotas.
func (b *Board) File(publisher ids.Device, f Filing, now time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.entries == nil {
		b.entries, b.usage = map[Tag][]entry{}, map[ids.Device]int{}
		b.lasting = lasting{tags: map[ids.Device][]Tag{}, unsaved: map[place]struct{}{}}
	}
	b.remove(f.Tag, func(e entry) bool { return e.publisher == publisher })
	if len(f.Sealed) == 0 {
		return true
	}
	b.filed++
	fresh := entry{publisher, f.Sealed, now.Add(Lifetime).Unix(), b.filed}
	if f.Tag.lasts() {
		if !b.makeRoomToLast(fresh) {
			return false
		}
		fresh.expires = now.Add(LastingLifetime).Unix()
		b.lasting.add(place{publisher, f.Tag}, fresh)
	} else if len(f.Sealed) > MaxSealed || b.bytes+fresh.cost() > boardBytes || b.usage[publisher]+fresh.cost() > publisherBytes {
		return false
	}
	if present := b.entries[f.Tag]; len(present) == MaxPerTag {
		oldest := present[0].publisher
		b.remove(f.Tag, func(e entry) bool { return e.publisher == oldest })
	}
	b.entries[f.Tag] = append(b.entries[f.Tag], fresh)
	b.charge(publisher, fresh.cost())
	return true
}

// find returns the records under some tags, and a number that changes whenever they do.
func (b *Board) find(tags []Tag, now time.Time) (found []Filing, version uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, tag := range tags {
		for _, e := range b.entries[tag] {
			if e.expires > now.Unix() {
				found, version = append(found, Filing{tag, e.sealed}), version*31+e.serial
			}
		}
	}
	return found, version
}

// Sweep frees expired records.
func (b *Board) Sweep(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for tag := range b.entries {
		b.remove(tag, func(e entry) bool { return e.expires <= now.Unix() })
	}
}

// Bytes is about how much memory the records take.
func (b *Board) Bytes() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes
}

func (b *Board) remove(tag Tag, unwanted func(entry) bool) {
	kept := slices.DeleteFunc(b.entries[tag], func(e entry) bool {
		if !unwanted(e) {
			return false
		}
		b.charge(e.publisher, -e.cost())
		if tag.lasts() {
			b.lasting.drop(place{e.publisher, tag}, e)
		}
		return true
	})
	if len(kept) == 0 {
		delete(b.entries, tag)
	} else {
		b.entries[tag] = kept
	}
}

func (b *Board) charge(publisher ids.Device, bytes int) {
	b.bytes += bytes
	if b.usage[publisher] += bytes; b.usage[publisher] == 0 {
		delete(b.usage, publisher)
	}
}
