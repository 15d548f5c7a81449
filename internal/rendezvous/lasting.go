package rendezvous

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/ids"
)

// A lasting record is one that its publisher leaves for its own later self, which may return after months or with
// a wrong clock. Its tag never changes, and a relay keeps it on disk. It is small, and a device has only a few.
const (
	// LastingLifetime is how long a relay keeps a lasting record that isn't renewed.
	LastingLifetime = 400 * 24 * time.Hour

	// lastingPrefix starts the secret and the tag of a lasting record.
	lastingPrefix       = "lasts:"
	lastingPerPublisher = 24
	// The smallest, which are the marks of storage devices, have room of their own. So nothing else can crowd one out,
	// and one can always be renewed.
	markSealed, maxMarks = 256, 250_000
	lastingBytes         = boardBytes / 8
)

// Lasting returns the secret under which a record is a lasting one.
func Lasting(secret Secret) Secret {
	copy(secret[:], lastingPrefix)
	return secret
}

func (s Secret) lasts() bool { return bytes.HasPrefix(s[:], []byte(lastingPrefix)) }
func (t Tag) lasts() bool    { return bytes.HasPrefix(t[:], []byte(lastingPrefix)) }

// lasting is a board's account of its lasting records. The board's lock guards it.
type lasting struct {
	// tags holds each publisher's, oldest first.
	tags map[ids.Device][]Tag
	// It holds so many marks, and so many bytes of larger records.
	marks, bytes int
	// unsaved are those that have been filed or removed since the last call of Changes.
	unsaved map[place]struct{}
}

type place struct {
	publisher ids.Device
	tag       Tag
}

func (l *lasting) add(p place, e entry) {
	l.tags[p.publisher], l.unsaved[p] = append(l.tags[p.publisher], p.tag), struct{}{}
	l.count(e, 1)
}

func (l *lasting) drop(p place, e entry) {
	l.tags[p.publisher] = slices.DeleteFunc(l.tags[p.publisher], func(t Tag) bool { return t == p.tag })
	if len(l.tags[p.publisher]) == 0 {
		delete(l.tags, p.publisher)
	}
	l.unsaved[p] = struct{}{}
	l.count(e, -1)
}

func (l *lasting) count(e entry, sign int) {
	if len(e.sealed) <= markSealed {
		l.marks += sign
	} else {
		l.bytes += sign * e.cost()
	}
}

// makeRoomToLast reports whether a lasting record may be filed. It displaces its publisher's oldest if need be.
func (b *Board) makeRoomToLast(e entry) bool {
	if len(e.sealed) > MaxSealed {
		return false
	}
	if own := b.lasting.tags[e.publisher]; len(own) == lastingPerPublisher {
		b.remove(own[0], func(old entry) bool { return old.publisher == e.publisher })
	}
	if len(e.sealed) <= markSealed {
		return b.lasting.marks < maxMarks
	}
	return b.lasting.bytes+e.cost() <= lastingBytes
}

// Changes returns what has happened to the lasting records since the last call, for [Board.Restore].
func (b *Board) Changes() (log []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for p := range b.lasting.unsaved {
		log = b.appendSaved(log, p)
	}
	clear(b.lasting.unsaved)
	return log
}

// AllLasting returns every lasting record, in the form of [Board.Changes].
func (b *Board) AllLasting() (log []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for publisher, tags := range b.lasting.tags {
		for _, tag := range tags {
			log = b.appendSaved(log, place{publisher, tag})
		}
	}
	clear(b.lasting.unsaved)
	return log
}

// appendSaved adds the record at a place, which is empty if it has been removed.
func (b *Board) appendSaved(log []byte, p place) []byte {
	var e entry
	if i := slices.IndexFunc(b.entries[p.tag], func(e entry) bool { return e.publisher == p.publisher }); i >= 0 {
		e = b.entries[p.tag][i]
	}
	start := len(log)
	log = binary.BigEndian.AppendUint64(append(append(log, p.publisher[:]...), p.tag[:]...), uint64(e.expires))
	log = append(binary.BigEndian.AppendUint16(log, uint16(len(e.sealed))), e.sealed...)
	return binary.BigEndian.AppendUint32(log, crc32.ChecksumIEEE(log[start:]))
}

// Restore files the records of a saved log, up to the first that is torn or damaged.
func (b *Board) Restore(log cryptobyte.String) {
	const checksumSize = 4
	for {
		var (
			p        place
			expires  uint64
			sealed   cryptobyte.String
			checksum uint32
		)
		start := log
		if !log.CopyBytes(p.publisher[:]) || !log.CopyBytes(p.tag[:]) || !log.ReadUint64(&expires) || !log.ReadUint16LengthPrefixed(&sealed) ||
			!log.ReadUint32(&checksum) || checksum != crc32.ChecksumIEEE(start[:len(start)-len(log)-checksumSize]) {
			return
		}
		b.File(p.publisher, 0, Filing{p.tag, bytes.Clone(sealed)}, time.Unix(int64(expires), 0).Add(-LastingLifetime))
	}
}
