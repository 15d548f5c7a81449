package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/strandline/strandline/internal/basics/ids"
)

// replay reads the node's log as the store opens, and writes nothing. If part of the log is lost, it says which.
// A loss at the very end looks like a torn write, and only the marks that the nameplate checks can show it.
func (n *nodeLog) replay(db *pebble.DB) (loss string, err error) {
	n.strands, n.segments, n.leftovers, n.purgeTo = map[ids.Strand]*Log{}, nil, nil, 0
	n.live.Store(0)
	n.doubted.Store(nil)
	saved, err := get(db, retiredKey)
	if err != nil {
		return "", err
	}
	retired, _ := binary.Uvarint(saved)
	end := LogMark(retired)
	found, err := n.listSegments(end)
	if err != nil {
		return "", err
	}
	last, err := readPulse(n.kv.folder)
	if err != nil {
		return "", err
	}
	for i, s := range found {
		limit := nowhere
		if i+1 < len(found) {
			limit = found[i+1].start
		}
		damaged, scratched, err := n.replaySegment(db, &s, limit)
		if err != nil {
			return "", err
		}
		// ext4 may refuse to read what it has failed to sync. Whether more was lost shows in the next segment, or in the pulse.
		damaged = damaged || scratched && limit == nowhere && (last == beat{} || !s.isPulsed())
		if damaged || s.start != end || s.start == limit { // two at one place are from a restore over another history
			loss = fmt.Sprintf("part of its log is damaged or missing, in or before %s", s.name())
		}
		if s.end == end && loss == "" {
			n.leftovers = append(n.leftovers, s.name()) // its first write was torn, and the next will start at the same place
		} else {
			n.segments = append(n.segments, s)
		}
		end = s.end
	}
	for _, l := range n.strands {
		if l.passedOver && loss == "" { // the archive is never later than a strand's last record
			loss = "its log doesn't continue its archive"
		}
	}
	n.writingFrom, n.pendingFrom = end, end
	n.added.Store(uint64(end))
	n.durable.Store(uint64(end))
	n.judgeLastWrite(last, end)
	return loss, nil
}

// judgeLastWrite decides whether the last write that the replay has found is sure, and if not, whether it may be shown.
func (n *nodeLog) judgeLastWrite(last beat, end LogMark) {
	if found := n.doubted.Load(); found != nil && n.told != 0 && n.told == found.at && last.logged == end {
		found.overstated, last.logged = true, n.told
	}
	if last.logged >= end {
		n.doubted.Store(nil)
	}
	if found := n.doubted.Load(); found != nil {
		found.untold = found.isPulsed() && last != beat{} && last.logged == found.at
		for _, l := range n.strands {
			if l.mark <= found.at {
				l.commitBefore = l.loggedCommit
			}
		}
	}
}

// listSegments returns those from a place on, oldest first.
func (n *nodeLog) listSegments(from LogMark) (found []segment, err error) {
	names, err := n.folder.list()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if s, ok := parseSegmentName(name); ok && s.start >= from {
			found = append(found, s)
		} else if ok {
			n.leftovers = append(n.leftovers, name)
		}
	}
	return found, err
}

// replaySegment stops at limit, where the next one starts. What lies beyond is a write that an earlier start found torn.
func (n *nodeLog) replaySegment(db *pebble.DB, s *segment, limit LogMark) (damaged, scratched bool, err error) {
	reader, err := s.open(n.folder)
	if err != nil {
		return false, false, err
	}
	defer reader.close()
	data, err := reader.readAll()
	if err != nil {
		return false, false, err
	}
	lastWrite := s.start
	damaged, err = s.scan(data[:min(LogMark(len(data)), limit-s.start)], func(at LogMark, payload []byte) error {
		record, err := decodeRecord(payload)
		if err != nil {
			return err
		}
		l, err := n.logOf(db, record.strand)
		if err != nil {
			return err
		}
		end := at + frameHeader + LogMark(len(payload))
		if binary.LittleEndian.Uint32(data[at-s.start:])&startsWrite != 0 {
			lastWrite = at
		}
		if l.mark <= lastWrite {
			l.commitBefore = l.loggedCommit
		}
		l.passedOver = !l.continues(record)
		if !l.passedOver {
			l.take(record, at, end)
		}
		if isBlank(record.state) {
			n.purgeTo = end
		}
		return nil
	})
	if s.end > lastWrite {
		from, to := int64(lastWrite-s.start)/sectorSize*sectorSize, int64(s.end-s.start)
		sectors := slices.Concat(data[from:to], zeroSector[:-to&(sectorSize-1)])
		n.doubted.Store(&foundWrite{segment: *s, at: lastWrite, sectors: sectors, offset: from})
	}
	return damaged, reader.file.scratched, err
}

// continues reports whether a replayed record fits the log as it is so far, by Raft's own rule: two logs that have an
// entry of one index and term have the same entries before it. A record that leaves no entries fits any log.
//
// One that doesn't fit is passed over. Either the archive has a later state, which has replaced or trimmed that entry,
// or a record before it was lost. So a damaged log gives each strand a state that it once had, and one that lost no
// entry loses nothing.
func (l *Log) continues(r logRecord) bool {
	if !hasEntries(r.state) {
		return true
	}
	index, term := r.state.GetLastIndex(), r.state.GetLastTerm()
	if r.entry != nil {
		index, term = r.prevIndex, r.prevTerm
	} else if index != l.State().GetLastIndex() {
		return false
	}
	if own, err := l.termOf(index); err != nil || own != term {
		return false
	}
	if s := l.State(); r.state.GetBaseIndex() < s.GetBaseIndex() { // the archive no longer has those entries
		r.state.BaseIndex, r.state.BaseTerm = s.GetBaseIndex(), s.GetBaseTerm()
	}
	return true
}

// prepare readies the log's folder for writing.
func (n *nodeLog) prepare() error {
	if err := n.folder.make(); err != nil {
		return err
	}
	const tries = 16 // a running node outlasts a failed write too
	return errors.Join(n.removeLeftovers(), tryUpTo(tries, n.repeatLastWrite))
}

// foundWrite is a write that the replay has read.
type foundWrite struct {
	segment
	at LogMark
	// sectors are all that it touches, from an offset in the file. To write part of one, the kernel may have to read it, and fail.
	sectors []byte
	offset  int64
	// untold says that the pulse ends just before it, so that its run told nobody of it. A pulse that lags further has been lost.
	untold bool
	// overstated says that the pulse has it all the same, though perhaps only in the kernel's cache.
	overstated bool
}

// repeatLastWrite makes sure of the one write that an earlier run may not have synced. A sync alone would not, if that
// run's had failed: see [folder.rewrite].
func (n *nodeLog) repeatLastWrite() error {
	last := n.doubted.Load()
	if last == nil {
		return nil
	}
	return n.folder.overwrite(last.name(), last.sectors, last.offset)
}

// endDoubt is called once the last write has been repeated, and the pulse says so.
func (n *nodeLog) endDoubt() {
	if n.doubted.Swap(nil) != nil {
		n.announce()
	}
}

// salvage retires all that is left of a damaged log, so that the next start finds no damage. Nothing else is writing.
func (n *nodeLog) salvage(db *pebble.DB) error {
	for len(n.segments) > 0 {
		err := n.retireOldest(func(b *Batch) error { return errors.Join(db.Apply(&b.changes, pebble.Sync), n.kv.fs.err()) })
		if err != nil {
			return err
		}
	}
	return nil
}
