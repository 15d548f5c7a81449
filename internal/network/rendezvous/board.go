package rendezvous

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/fairshare"
)

const (
	// Lifetime is how long a relay keeps a record that isn't renewed.
	Lifetime = 72 * time.Hour
	// MaxPerTag is how many publishers may share a tag. One more displaces a record of the source that has the most there.
	MaxPerTag = 32

	boardBytes     = 512 << 20
	publisherBytes = 128 << 20
	// entryOverhead is about what a record costs in memory beyond its own bytes.
	entryOverhead = 160
)

type entry struct {
	publisher ids.Device
	source    fairshare.Source
	sealed    []byte
	// expires keeps its monotonic reading, so that a step of the relay's clock ages no record.
	expires time.Time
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
	// room counts the bytes of the records that don't last.
	room *fairshare.Room

	lasting lasting
}

// File replaces what publisher has under f's tag, and reports whether that was within the quotas.
func (b *Board) File(publisher ids.Device, from fairshare.Source, f Filing, now time.Time) bool {
	filed, _ := b.fileOver(nil, publisher, from, f, now)
	return filed
}

// fileOver is File, unless a version is given and the publisher has another record there, which it then returns.
// A repeat finds its own.
func (b *Board) fileOver(over *Version, publisher ids.Device, from fairshare.Source, f Filing, now time.Time) (filed bool, inTheWay []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if held := b.entryAt(place{publisher, f.Tag}).sealed; over != nil && held != nil && versionOf(held) != *over && !bytes.Equal(held, f.Sealed) {
		return false, held
	}
	return b.file(publisher, from, f, now), nil
}

func (b *Board) file(publisher ids.Device, from fairshare.Source, f Filing, now time.Time) bool {
	if b.entries == nil {
		b.entries, b.usage, b.room = map[Tag][]entry{}, map[ids.Device]int{}, fairshare.NewRoom(boardBytes)
		b.lasting = lasting{tags: map[owner][]Tag{}, gatedAt: map[place]struct{}{}, unsaved: map[place]struct{}{}, began: now}
		b.lasting.marks, b.lasting.larger, b.lasting.gated = newStock(maxMarks), newStock(lastingBytes), newStock(gatedBytes)
	}
	b.filed++
	fresh := entry{publisher, from, f.Sealed, now.Add(Lifetime), b.filed}
	if f.Tag.lasts() && len(f.Sealed) > 0 && !b.makeRoomToLast(f.Tag, &fresh) {
		if isGated(f.Tag[:]) { // its reader couldn't tell that it is out of date
			b.remove(f.Tag, func(e entry) bool { return e.publisher == publisher })
		}
		return false
	}
	b.remove(f.Tag, func(e entry) bool { return e.publisher == publisher })
	if len(f.Sealed) == 0 {
		return true
	}
	switch {
	case f.Tag.lasts():
		fresh.expires = now.Add(LastingLifetime)
		b.lasting.add(place{publisher, f.Tag}, fresh)
	case b.makeRoom(fresh):
		b.room.Add(from, fresh.cost())
	default:
		return false
	}
	if present := b.entries[f.Tag]; len(present) == MaxPerTag {
		b.removeEntry(f.Tag, mostCrowded(present, from))
	}
	b.entries[f.Tag] = append(b.entries[f.Tag], fresh)
	b.charge(publisher, fresh.cost())
	return true
}

// makeRoom reports whether a record that doesn't last may be filed. On a full board it displaces the heaviest source's.
func (b *Board) makeRoom(fresh entry) bool {
	if len(fresh.sealed) > MaxSealed || b.usage[fresh.publisher]+fresh.cost() > publisherBytes {
		return false
	}
	for b.bytes+fresh.cost() > boardBytes {
		yielder, ok := b.room.Yielder(fresh.source, fresh.cost())
		if !ok {
			return false
		}
		for tag, present := range b.entries {
			if i := slices.IndexFunc(present, func(e entry) bool { return e.source == yielder }); i >= 0 && !tag.lasts() {
				b.removeEntry(tag, present[i])
				break
			}
		}
	}
	return true
}

// mostCrowded returns the oldest record of the source that has the most under a tag, once a newcomer's is counted.
// Whoever has known a secret, as a removed member has, can file under it with any number of keys.
func mostCrowded(present []entry, newcomer fairshare.Source) entry {
	counts := map[fairshare.Source]int{newcomer: 1}
	for _, e := range present {
		counts[e.source]++
	}
	return slices.MaxFunc(present, func(a, b entry) int { return counts[a.source] - counts[b.source] })
}

// find returns the records under some tags, and a number that changes whenever they do.
func (b *Board) find(tags []Tag, now time.Time) (found []Filing, version uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, tag := range tags {
		for _, e := range b.entries[tag] {
			if e.expires.After(now) {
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
		b.remove(tag, func(e entry) bool { return !e.expires.After(now) })
	}
}

// Bytes is about how much memory the records take.
func (b *Board) Bytes() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes
}

// entryAt returns the zero entry if there is none.
func (b *Board) entryAt(p place) entry {
	if i := slices.IndexFunc(b.entries[p.tag], func(e entry) bool { return e.publisher == p.publisher }); i >= 0 {
		return b.entries[p.tag][i]
	}
	return entry{}
}

func (b *Board) removeEntry(tag Tag, unwanted entry) {
	b.remove(tag, func(e entry) bool { return e.serial == unwanted.serial })
}

func (b *Board) remove(tag Tag, unwanted func(entry) bool) {
	kept := slices.DeleteFunc(b.entries[tag], func(e entry) bool {
		if !unwanted(e) {
			return false
		}
		b.charge(e.publisher, -e.cost())
		if tag.lasts() {
			b.lasting.drop(place{e.publisher, tag}, e)
		} else {
			b.room.Add(e.source, -e.cost())
		}
		return true
	})
	if len(kept) == 0 {
		delete(b.entries, tag)
	} else {
		b.entries[tag] = kept
	}
}

func (b *Board) charge(publisher ids.Device, cost int) {
	b.bytes += cost
	if b.usage[publisher] += cost; b.usage[publisher] == 0 {
		delete(b.usage, publisher)
	}
}
