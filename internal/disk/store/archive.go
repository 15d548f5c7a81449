package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// The archive is the part of the key-value space that holds each strand's older entries, with a state whose log ends
// at the last of them. So it is whole by itself, and the node's log says only what has happened since. Before there
// was a node's log all entries were here, which is why such a folder needs no converting.

func stateKey(strand ids.Strand) []byte { return append([]byte{'h'}, strand[:]...) }

func termsKey(strand ids.Strand) []byte { return append(stateKey(strand), 't') }

func entryKey(strand ids.Strand, index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(make([]byte, 0, 25), 'l'), strand[:]...), index)
}

func readArchived(db *pebble.DB, strand ids.Strand) (*wire.LogState, terms, error) {
	s := new(wire.LogState)
	saved, err := get(db, stateKey(strand))
	if err == nil && saved != nil {
		err = malformed(wire.Unmarshal(saved, s))
	}
	if err != nil || s.GetBaseTerm() == s.GetLastTerm() {
		return s, nil, err
	}
	if saved, err := get(db, termsKey(strand)); err != nil || saved != nil {
		return s, decodeTerms(saved), err
	}
	t, err := searchArchivedTerms(db, strand, s)
	return s, t, err
}

// searchArchivedTerms is for a strand that was last written before terms were listed.
func searchArchivedTerms(db *pebble.DB, strand ids.Strand, s *wire.LogState) (terms, error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: entryKey(strand, s.GetBaseIndex()+1), UpperBound: entryKey(strand, s.GetLastIndex()+1)})
	if err != nil {
		return nil, err
	}
	t, err := findTerms(termStart{s.GetBaseIndex(), s.GetBaseTerm()}, termStart{s.GetLastIndex(), s.GetLastTerm()}, func(index uint64) (uint64, error) {
		if !it.SeekLT(entryKey(strand, index+1)) {
			return s.GetBaseTerm(), it.Error()
		}
		e := new(raftpb.Entry)
		value, err := it.ValueAndErr()
		if err == nil {
			err = malformed(wire.Unmarshal(value, e))
		}
		return e.GetTerm(), err
	})
	return t, explainDamage(errors.Join(err, it.Close()))
}

func malformed(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}

func (l *Log) scanArchive(lo, hi uint64, each func(*raftpb.Entry) bool) error {
	var damaged error
	err := l.node.kv.Scan(entryKey(l.strand, lo), entryKey(l.strand, hi), func(_, value []byte) bool {
		e := new(raftpb.Entry)
		damaged = malformed(wire.Unmarshal(value, e))
		return damaged == nil && each(e)
	})
	return errors.Join(err, damaged)
}

// deposit is what one strand is about to put in the archive.
type deposit struct {
	log           *Log
	before, after *wire.LogState
	terms         []byte
	// kept is the last index whose entry the archive may keep. Those of slots follow it.
	kept  uint64
	slots []logSlot
	// mark follows all the records that the deposit takes account of. They must be durable before it is.
	mark LogMark
	// next is the record that continues the deposit's last entry, if there is one yet. A replay needs it until the next
	// deposit, even if its entry is trimmed meanwhile.
	next LogMark
}

// plan returns the deposit that frees the strand from its records before a place.
//
// Its state is the present one, less the entries that stay in the node's log. That may show changes whose records come
// later than the place, and a replay must put up with that: see [Log.continues].
func (l *Log) plan(cut LogMark) deposit {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := cloneState(l.State())
	moved := 0
	for moved < len(l.recent) && l.recent[moved].at < cut {
		moved++
	}
	if staying := l.recent[moved:]; len(staying) > 0 {
		s.LastIndex = staying[0].filed - 1
		s.LastTerm, _ = l.termOf(s.GetLastIndex()) // which is within the log
		s.Commit, s.LeaptTo = min(s.GetCommit(), s.GetLastIndex()), min(s.GetLeaptTo(), s.GetLastIndex())
		for _, slot := range staying {
			s.Bytes -= min(uint64(slot.size), s.GetBytes())
		}
	}
	d := deposit{
		log: l, before: l.archived, after: s, terms: l.terms.through(s.GetLastIndex()).encode(),
		kept: s.GetLastIndex(), slots: slices.Clone(l.recent[:moved]), mark: LogMark(l.node.added.Load()),
	}
	d.next = nowhere
	if moved < len(l.recent) {
		d.next = l.recent[moved].at
	}
	if moved > 0 {
		d.kept = l.recent[0].filed - 1
	}
	return d
}

// putState adds all but the entries to a batch. They must come after it.
func (d deposit) putState(batch *pebble.Batch) (err error) {
	strand := d.log.strand
	if hasEntries(d.before) && d.before.GetBaseIndex() < d.after.GetBaseIndex() {
		err = batch.DeleteRange(entryKey(strand, d.before.GetBaseIndex()), entryKey(strand, d.after.GetBaseIndex()+1), nil)
	}
	if hasEntries(d.before) && d.before.GetLastIndex() > d.kept {
		err = errors.Join(err, batch.DeleteRange(entryKey(strand, d.kept+1), entryKey(strand, d.before.GetLastIndex()+1), nil))
	}
	if isBlank(d.after) {
		return errors.Join(err, batch.Delete(stateKey(strand), nil), batch.Delete(termsKey(strand), nil))
	}
	if d.after.GetBaseTerm() != d.after.GetLastTerm() { // otherwise nobody reads them
		err = errors.Join(err, batch.Set(termsKey(strand), d.terms, nil))
	}
	return errors.Join(err, batch.Set(stateKey(strand), wire.Marshal(d.after), nil))
}

// finish is called once the archive has the deposit.
func (d deposit) finish(cut LogMark) {
	l := d.log
	l.mu.Lock()
	defer l.mu.Unlock()
	moved := 0 // some may have been trimmed or replaced meanwhile
	for moved < len(l.recent) && l.recent[moved].at < cut {
		moved++
	}
	l.dropBefore(moved)
	l.archived, l.owed = d.after, d.next
	if l.mark > d.mark {
		l.owed = min(l.owed, d.mark)
	}
}

// pruneArchive deletes the archived entries that have been trimmed. On a quiet node no segment might be retired for months.
func (l *Log) pruneArchive() error {
	l.mu.Lock()
	stale := hasEntries(l.archived) && l.archived.GetBaseIndex() != l.State().GetBaseIndex()
	l.mu.Unlock()
	if !stale {
		return nil
	}
	return l.archiveState(func(*deposit) {})
}

// archiveState makes a deposit without entries. It is durable after the next sync of the key-value space.
func (l *Log) archiveState(amend func(*deposit)) error {
	n := l.node
	if err := n.kv.writable(); err != nil {
		return n.kv.note(err)
	}
	n.turn.Lock()
	defer n.turn.Unlock()
	d, batch := l.plan(0), n.kv.NewBatch()
	amend(&d)
	if err := errors.Join(d.putState(&batch.changes), n.sync()); err != nil {
		return err
	}
	if err := batch.Commit(false); err != nil {
		return err
	}
	d.finish(0)
	return nil
}

// DropLog durably deletes a strand's log, which nobody may be using. The segments that held it are retired soon after.
func (kv *keyValues) DropLog(strand ids.Strand) error {
	if err := kv.Writable(); err != nil {
		return err
	}
	n := kv.nodeLog
	l := n.adopt(strand, new(wire.LogState), nil) // a log that can't be read can still be deleted
	l.Change((*wire.LogState).Reset)
	err := l.archiveState(func(d *deposit) { d.before = &wire.LogState{LastIndex: math.MaxUint64 - 1} })
	if err != nil {
		return err
	}
	n.mu.Lock()
	delete(n.strands, strand)
	n.purgeTo = LogMark(n.added.Load())
	n.mu.Unlock()
	defer n.retireSoon()
	return kv.Sync()
}

// Shrink frees the disk that trimmed entries still take.
func (l *Log) Shrink() error {
	n := l.node
	err := n.retireWhile(n.isWasteful)
	return errors.Join(err, n.kv.shrink(entryKey(l.strand, 0), entryKey(l.strand, l.State().GetBaseIndex()+1)))
}
