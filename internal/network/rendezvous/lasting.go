package rendezvous

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/fairshare"
)

// A lasting record is one that its publisher leaves for its own later self, which may return after months or with
// a wrong clock. Its tag never changes, and a relay keeps it on disk. It is small, and a device has only a few.
const (
	// LastingLifetime is for how much of its running time a relay keeps a lasting record that isn't renewed.
	LastingLifetime = 400 * 24 * time.Hour

	// lastingPrefix starts the secret and the tag of a lasting record.
	lastingPrefix       = "lasts:"
	lastingPerPublisher = 24
	// keptPrefix does the same for a kept record. A publisher's oldest is not replaced, since they are parts of a whole.
	keptPrefix, keptPerPublisher = "keeps:", 2048
	// The smallest, which are the marks of storage devices, have room of their own. So nothing else can crowd one out,
	// and one can always be renewed.
	markSealed, maxMarks = 256, 250_000
	lastingBytes         = boardBytes / 8
	// gatedBytes leaves heavy filers room for three hosts of 25,000 strands with 30 copies each.
	gatedBytes = boardBytes * 3 / 8
)

// Lasting returns the secret under which a record is a lasting one.
func Lasting(secret Secret) Secret {
	copy(secret[:], lastingPrefix)
	return secret
}

// Kept returns the secret under which a record lasts, but is for others. A device may have many, and they never take
// the place of those that it leaves for itself.
func Kept(secret Secret) Secret {
	copy(secret[:], keptPrefix)
	return secret
}

func isKept(name []byte) bool { return bytes.HasPrefix(name, []byte(keptPrefix)) }
func lasts(name []byte) bool {
	return isForOthers(name) || bytes.HasPrefix(name, []byte(lastingPrefix))
}
func isForOthers(name []byte) bool { return isKept(name) || isGated(name) }

func (s Secret) lasts() bool { return lasts(s[:]) }
func (t Tag) lasts() bool    { return lasts(t[:]) }

// lasting is a board's account of its lasting records. The board's lock guards it.
type lasting struct {
	// tags holds each publisher's of each kind, oldest first. Gated records have no order, and no limit but their room.
	tags    map[owner][]Tag
	gatedAt map[place]struct{}
	// marks are counted by number, and the others by bytes.
	marks, larger, gated *stock
	// unsaved are those that have been filed or removed since the last call of Changes.
	unsaved map[place]struct{}
	// began is the first filing of this run. Saved dates count from it, so that they agree however the clock steps.
	began time.Time
}

// stock is the room for one kind of lasting record. None is ever evicted, since a stranger could then destroy evidence.
// So the last quarter is kept for the sources that have filed little since the relay started.
type stock struct {
	size, used int
	room       *fairshare.Room
}

func newStock(size int) *stock { return &stock{size: size, room: fairshare.NewRoom(size / 4)} }

// admits lets in any record of an unknown source that fits, since only the relay's own file has those.
func (s *stock) admits(from fairshare.Source, amount int) bool {
	return s.used+amount <= s.size*3/4 || s.used+amount <= s.size && (from == 0 || s.room.IsModest(from))
}

type place struct {
	publisher ids.Device
	tag       Tag
}

// owner is a publisher, for either its kept records or its others.
type owner struct {
	publisher ids.Device
	kept      bool
}

func (p place) owner() owner { return owner{p.publisher, isKept(p.tag[:])} }

func (l *lasting) add(p place, e entry) {
	if l.unsaved[p] = struct{}{}; isGated(p.tag[:]) {
		l.gatedAt[p] = struct{}{}
	} else {
		l.tags[p.owner()] = append(l.tags[p.owner()], p.tag)
	}
	l.count(p.tag, e, 1)
}

func (l *lasting) drop(p place, e entry) {
	l.tags[p.owner()] = slices.DeleteFunc(l.tags[p.owner()], func(t Tag) bool { return t == p.tag })
	if len(l.tags[p.owner()]) == 0 {
		delete(l.tags, p.owner())
	}
	delete(l.gatedAt, p)
	l.unsaved[p] = struct{}{}
	l.count(p.tag, e, -1)
}

func (l *lasting) count(tag Tag, e entry, sign int) {
	s, amount := l.stockFor(tag, e)
	s.used += sign * amount
	s.room.Add(e.source, sign*amount)
}

// stockFor returns the room that a record takes from, and how much.
func (l *lasting) stockFor(tag Tag, e entry) (_ *stock, amount int) {
	switch {
	case isGated(tag[:]):
		return l.gated, e.cost()
	case len(e.sealed) <= markSealed && !isKept(tag[:]):
		return l.marks, 1
	}
	return l.larger, e.cost()
}

// makeRoomToLast reports whether a lasting record may be filed, and only then removes the one that it replaces:
// that under the same tag, or else its publisher's oldest if need be.
func (b *Board) makeRoomToLast(tag Tag, e *entry) bool {
	if len(e.sealed) > MaxSealed {
		return false
	}
	switch own := b.lasting.tags[place{e.publisher, tag}.owner()]; {
	case isGated(tag[:]) || slices.Contains(own, tag):
	case isKept(tag[:]) && len(own) == keptPerPublisher:
		return false
	case !isKept(tag[:]) && len(own) == lastingPerPublisher:
		tag = own[0]
	}
	old := b.entryAt(place{e.publisher, tag})
	s, growth := b.lasting.stockFor(tag, *e)
	if held, had := b.lasting.stockFor(tag, old); old.sealed != nil && held == s {
		growth -= had
	}
	if growth <= 0 {
		e.source = old.source // or one address could hand its records to another, and file more
	} else if !s.admits(e.source, growth) {
		return false
	}
	b.removeEntry(tag, old)
	return true
}

// Changes returns what has happened to the lasting records since the last call, for [Board.Restore].
func (b *Board) Changes() []byte { return encodeSaved(b.takeUnsaved(false)) }

// AllLasting returns every lasting record, in the form of [Board.Changes].
func (b *Board) AllLasting() []byte { return encodeSaved(b.takeUnsaved(true)) }

// takeUnsaved leaves the encoding to its caller, since every filing and search waits for the lock. A record that has been removed is empty.
func (b *Board) takeUnsaved(withAll bool) (records []savedRecord) {
	b.mu.Lock()
	defer b.mu.Unlock()
	take := func(p place) {
		e := b.entryAt(p)
		records = append(records, savedRecord{p, e.sealed, b.lasting.began.Add(e.expires.Sub(b.lasting.began)).Add(-LastingLifetime)})
	}
	places := b.lasting.unsaved
	if withAll {
		places = b.lasting.gatedAt
		for o, tags := range b.lasting.tags {
			for _, tag := range tags {
				take(place{o.publisher, tag})
			}
		}
	}
	records = slices.Grow(records, len(places))
	for p := range places {
		take(p)
	}
	clear(b.lasting.unsaved)
	return records
}

func encodeSaved(records []savedRecord) (log []byte) {
	size := 0
	for _, r := range records {
		size += savedHeader + len(r.sealed) + checksumSize
	}
	log = slices.Grow(log, size)
	for _, r := range records {
		start, expires := len(log), r.filed.Add(LastingLifetime)
		log = binary.BigEndian.AppendUint64(append(append(log, r.publisher[:]...), r.tag[:]...), uint64(max(expires.Unix(), 0)))
		log = append(binary.BigEndian.AppendUint16(log, uint16(len(r.sealed))), r.sealed...)
		log = binary.BigEndian.AppendUint32(log, crc32.ChecksumIEEE(log[start:]))
	}
	return log
}

// Restore files the records of a saved log that are whole. They are as old as they were at its
// last filing: only the clock says how long ago that was, and it may be wrong by years. That gives them new dates, so
// no more may be added to the same log.
func (b *Board) Restore(log []byte, now time.Time) {
	saved := readSaved(log)
	var last time.Time
	for _, r := range saved {
		if r.filed.After(last) {
			last = r.filed
		}
	}
	last = timing.Earlier(last, now) // an earlier release may have dated some by a clock that was ahead
	for _, r := range saved {
		b.File(r.publisher, 0, Filing{r.tag, bytes.Clone(r.sealed)}, now.Add(-min(max(last.Sub(r.filed), 0), LastingLifetime)))
	}
}

type savedRecord struct {
	place
	sealed []byte
	filed  time.Time
}

// readSaved passes over damage. That may have been the swap of any register, so it drops those that were saved before.
// A register that is lost makes its device wait, where one that has gone back could let a seal be spent twice.
func readSaved(log []byte) (saved []savedRecord) {
	for len(log) > 0 {
		if r, rest, ok := readRecord(log); ok {
			saved, log = append(saved, r), rest
			continue
		}
		damaged, isFollowed := log, false
		for log = log[1:]; len(log) > 0; log = log[1:] {
			_, _, ok := readRecord(log)
			// A record's content is its publisher's to choose, and may look like another's record.
			if isFollowed = isFollowed || ok; ok && !isCutShort(damaged[:len(damaged)-len(log)]) {
				break
			}
		}
		// A write that a power cut has left unfinished had no receipt.
		if isFollowed || !isCutShort(bytes.TrimRight(damaged, "\x00")) {
			saved = slices.DeleteFunc(saved, func(r savedRecord) bool { return len(r.sealed) == registerSize })
		}
	}
	return saved
}

// A saved record is a header that ends with the length of the sealed record, that record, and a checksum.
const savedHeader, checksumSize = len(ids.Device{}) + len(Tag{}) + 8 + 2, 4

// isCutShort reports whether some bytes may be only the start of a saved record.
func isCutShort(start []byte) bool {
	if len(start) < savedHeader {
		return true
	}
	size := int(binary.BigEndian.Uint16(start[savedHeader-2:]))
	if size > MaxSealed || len(start) >= savedHeader+size+checksumSize {
		return false
	}
	whole := slices.Clone(start) // in case it is the length that is damaged
	binary.BigEndian.PutUint16(whole[savedHeader-2:], uint16(len(start)-savedHeader-checksumSize))
	_, _, wasWhole := readRecord(whole)
	return !wasWhole
}

func readRecord(log cryptobyte.String) (r savedRecord, rest []byte, ok bool) {
	var expires uint64
	var checksum uint32
	start := log
	if !log.CopyBytes(r.publisher[:]) || !log.CopyBytes(r.tag[:]) || !r.tag.lasts() || !log.ReadUint64(&expires) ||
		!log.ReadUint16LengthPrefixed((*cryptobyte.String)(&r.sealed)) || !log.ReadUint32(&checksum) {
		return r, nil, false
	}
	r.filed = time.Unix(int64(expires), 0).Add(-LastingLifetime)
	return r, log, checksum == crc32.ChecksumIEEE(start[:len(start)-len(log)-checksumSize])
}
