package changelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/replication/quota"
	"github.com/strandline/strandline/internal/replication/replica"
)

const (
	// maxBytes is as much as the largest strand.
	maxBytes = 8 << 30
	// partBytes is about how much is stored at once, or sent in one answer.
	partBytes = 256 << 10
)

// Archive is a voter's records. It is safe for concurrent use.
//
// It grows only backwards. Each new run starts empty at the replica's state, and takes the records that lead there, from
// the log or from another voter, until it meets the run before it. So the last run is always of the replica's own past.
// The others wait for a gap to be filled, and are read only back from a state that the asker has reached.
// Each batch stores the contents with the records that they describe.
type Archive struct {
	Disk kv.Disk
	// Prefix comes from [PrefixOf]. The contents are under the prefix itself.
	Prefix []byte
	// Spare returns how many more bytes the strand has room for, which may be negative. Count is told how many the archive takes.
	Spare func() int64
	Count func(bytes int64)
	// Lock is held for each change, and Mending for as long as gaps are being filled, so that no part is fetched twice.
	Lock, Mending task.LongLock

	unasked atomic.Bool
	// unfillable is the last state before which every other voter has said that it has nothing.
	unfillable atomic.Pointer[pb.Point]
	// crampedAt is the allowance that last proved too small in this run. Lock guards it.
	crampedAt int64
}

// PrefixOf starts the keys of a strand's archive. They share a store with the log's, and with all that docs/formats/protocol.md lists.
func PrefixOf(strand ids.Strand) []byte { return append([]byte{'j'}, strand[:]...) }

// RangeOf returns the bounds of those keys.
func RangeOf(strand ids.Strand) (from, to []byte) {
	return PrefixOf(strand), append(PrefixOf(strand), 0xff)
}

// Erase deletes a strand's archive. Its [Cursors] stay, since a consumer may outlast the device's membership.
func Erase(batch kv.Batch, strand ids.Strand) {
	contents, end := RangeOf(strand)
	batch.Delete(contents)
	batch.DeleteRange((&Archive{Prefix: contents}).key(0, 0), end)
}

func (a *Archive) key(position, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(slices.Clip(a.Prefix), position), index)
}

func (a *Archive) lastKey() []byte { return a.key(math.MaxUint64, math.MaxUint64) }

// scan visits the records in a range of keys, oldest first.
func (a *Archive) scan(from, to []byte, visit func(r *pb.Record, size int) (more bool)) (err error) {
	if bytes.Compare(from, to) >= 0 {
		return nil
	}
	unread := a.Disk.Scan(from, to, func(_, value []byte) bool {
		r := new(pb.Record)
		err = wire.Unmarshal(value, r)
		return err == nil && visit(r, len(value))
	})
	return cmp.Or(unread, err)
}

// Contents reads what the archive holds, and has that counted.
func (a *Archive) Contents() (*pb.Contents, error) {
	contents := new(pb.Contents)
	stored, err := a.Disk.Get(a.Prefix)
	if stored != nil {
		err = wire.Unmarshal(stored, contents)
		a.Count(contents.GetBytes())
	}
	return contents, err
}

// edit is one change of an archive, under its lock.
type edit struct {
	*Archive
	*pb.Contents
	state   *replica.State
	batch   kv.Batch
	pending int
	// added counts the bytes of the records that it has stored, and room is the allowance from before the first.
	added, room int64
}

// change returns the last run afterwards.
func (a *Archive) change(state *replica.State, fn func(*edit) error) (*pb.Run, error) {
	a.Lock.Lock()
	defer a.Lock.Unlock()
	contents, err := a.Contents()
	if err != nil {
		return nil, err
	}
	e := &edit{Archive: a, Contents: proto.CloneOf(contents), state: state, batch: a.Disk.NewBatch()}
	if err = fn(e); err == nil && !proto.Equal(contents, e.Contents) {
		err = e.commit()
	}
	return e.last(), err
}

func (e *edit) commit() error {
	if err := e.Disk.Writable(); err != nil {
		return err
	}
	e.batch.Set(e.Prefix, wire.Marshal(e.Contents))
	err := e.batch.Commit(false)
	e.batch, e.pending = e.Disk.NewBatch(), 0
	e.Count(e.Bytes)
	return err
}

func (e *edit) last() *pb.Run {
	if len(e.Runs) == 0 {
		return nil
	}
	return e.Runs[len(e.Runs)-1]
}

// Gather takes the records that the replica has applied from its log, drops those that are no longer wanted, and returns
// the run that leads to its state. That is nil if the strand keeps none. It syncs nothing.
func (a *Archive) Gather(r *replica.Replica) (*pb.Run, error) { return a.gather(r, false) }

// Save is Gather for a log that is about to be trimmed. It starts no empty run: a device that follows a busy feed would
// otherwise open a new gap while each part of the last was on its way, and never fill one.
func (a *Archive) Save(r *replica.Replica) error {
	_, err := a.gather(r, true)
	return err
}

// Trim is Save, but drops what is no longer wanted even if nothing has committed. It returns a range of keys that holds no record.
func (a *Archive) Trim(r *replica.Replica) (from, to []byte, _ error) {
	if err := a.Save(r); err != nil {
		return nil, nil, err
	}
	from, to = a.key(0, 0), a.lastKey()
	_, err := a.change(r.State(), func(e *edit) error {
		if len(e.Runs) == 0 || !e.state.Usable() {
			return nil
		}
		defer func() { to = e.Runs[0].GetFirstKey() }()
		return e.expire()
	})
	return from, to, err
}

func (a *Archive) gather(r *replica.Replica, unlessEmpty bool) (*pb.Run, error) {
	return a.change(nil, func(e *edit) (err error) {
		// It is taken under the lock, so that it is no older than the last caller's.
		if e.state = r.State(); !e.state.Usable() {
			return replica.ErrCopying
		}
		head, end := &pb.Point{Position: e.state.Position, Checksum: uint64(e.state.Checksum)}, a.key(e.state.Position, e.state.Index+1)
		if err := e.joinAtLeaps(); err != nil {
			return err
		}
		switch e.reopen(); {
		case e.state.Roster.Changelog.Keep == 0:
			return e.clear()
		case same(e.last().GetTo(), head):
			return nil
		}
		if err := e.cutBack(e.Runs, end, a.lastKey()); err != nil {
			return err
		}
		e.Runs = append(e.Runs, &pb.Run{From: head, To: head, FirstKey: end, EndKey: end})
		more, err := e.link()
		unread := r.PastEntries(e.state, func(index uint64, batch *wire.Batch, kept *wire.Results) bool {
			record := new(pb.Record)
			if !more || err != nil || batch.GetBefore() == batch.GetAfter() && batch.GetCommits() == 0 {
				return more && err == nil
			} else if kept.GetRecord() == nil || wire.Unmarshal(kept.GetRecord(), record) != nil { // the entry came by a feed
				return false
			}
			record.Index, record.Before, record.After = index, batch.GetBefore(), batch.GetAfter()
			more, err = e.prepend(record)
			return more && err == nil
		})
		if unlessEmpty && len(e.Runs) > 1 && !e.last().GetComplete() && bytes.Equal(e.last().GetFirstKey(), end) {
			e.Runs = e.Runs[:len(e.Runs)-1]
		} else if more {
			a.unasked.Store(true)
		}
		if err := cmp.Or(err, unread, e.commit()); err != nil {
			return err
		}
		return e.expire()
	})
}

// joinAtLeaps mends what a program that knew of no leaps has stored. That took a leap to start where it ends, so each opened
// a gap before a state that never was.
func (e *edit) joinAtLeaps() (err error) {
	mended := false
	for _, run := range e.Runs {
		if run.GetComplete() || err != nil {
			continue
		}
		err = e.scan(run.GetFirstKey(), run.GetEndKey(), func(first *pb.Record, _ int) bool {
			if first.GetLeap() != 0 && run.GetFrom().GetPosition() == first.GetPosition() && run.GetFrom().GetChecksum() == first.GetBefore() {
				run.From, run.FromTimeMs, mended = startOf(first), 0, true
			}
			return false
		})
	}
	for runs := 0; mended && err == nil && runs != len(e.Runs) && !e.last().GetComplete(); {
		runs = len(e.Runs)
		_, err = e.link()
	}
	return err
}

// reopen wants back what was dropped for lack of room, or voters that were short of it in turn would lose it all.
// It waits until the room has doubled, so that a large record isn't fetched and dropped again and again.
func (e *edit) reopen() {
	if run := e.last(); run.GetCramped() && e.allowance() > 2*max(e.Bytes, e.crampedAt) {
		run.Complete, run.Cramped = false, false
		e.unasked.Store(true)
	}
}

// finish notes that nothing before a run is wanted, or that there is no room for it.
func (e *edit) finish(run *pb.Run, cramped bool, allowance int64) {
	if run.Complete, run.Cramped = true, cramped; cramped {
		e.crampedAt = allowance
	}
}

// HasNewGap reports whether a gap has opened since [Archive.Mend] last looked.
func (a *Archive) HasNewGap() bool { return a.unasked.Load() }

// Clear deletes every record.
func (a *Archive) Clear() error {
	_, err := a.change(nil, (*edit).clear)
	return err
}

func (e *edit) clear() error {
	e.Runs = nil
	return e.delete(e.key(0, 0), e.lastKey())
}

// prepend adds a record to the start of the last run, if it leads there. It reports whether the one before it is wanted too.
func (e *edit) prepend(r *pb.Record) (more bool, _ error) {
	run, key := e.last(), e.key(r.GetPosition(), r.GetIndex())
	if run.GetComplete() || !same(endOf(r), run.GetFrom()) || bytes.Compare(key, run.GetFirstKey()) >= 0 {
		return false, nil
	}
	// Older records can make way afterwards. But to write one that would only be dropped could fill the disk.
	value := wire.Marshal(r)
	if e.added == 0 {
		e.room = e.allowance()
	}
	if e.added+int64(len(value)) > e.room {
		e.finish(run, true, e.room)
		noteOrigin(run, r)
		return false, nil
	}
	if err := e.cutBack(e.Runs[:len(e.Runs)-1], key, run.GetFirstKey()); err != nil {
		return false, err
	}
	e.batch.Set(key, value)
	e.added += int64(len(value))
	run.From, run.FirstKey, e.Bytes = startOf(r), key, e.Bytes+int64(len(value))
	if run.GetFrom().GetPosition() != r.GetPosition() {
		run.FromTimeMs, run.FromTenure = 0, 0
	}
	if e.pending += len(value); e.pending > partBytes {
		if err := e.commit(); err != nil {
			return false, err
		}
	}
	return e.link()
}

// cutBack makes way for newer records in a range of keys. Earlier runs reach there if they are of an abandoned history,
// or if the replica has restarted a little behind them.
func (e *edit) cutBack(earlier []*pb.Run, from, to []byte) error {
	overlaps := false
	for _, run := range earlier {
		if bytes.Compare(run.GetEndKey(), from) > 0 {
			run.EndKey, run.To, overlaps = from, nil, true
		}
	}
	if !overlaps {
		return nil
	}
	return e.delete(from, to)
}

func (e *edit) delete(from, to []byte) error {
	before := e.Bytes
	err := e.Disk.Scan(from, to, func(_, value []byte) bool {
		e.Bytes -= int64(len(value))
		return true
	})
	if e.Bytes != before {
		e.batch.DeleteRange(from, to)
	}
	return err
}

// link joins the last run to the one before it, if that passes through its first state. It reports whether a gap is left at that state.
func (e *edit) link() (open bool, err error) {
	run := e.last()
	e.Runs = slices.DeleteFunc(e.Runs, func(r *pb.Run) bool { return r != run && bytes.Compare(r.GetFirstKey(), r.GetEndKey()) >= 0 })
	if len(e.Runs) > 1 {
		earlier := e.Runs[len(e.Runs)-2]
		joint := earlier.GetEndKey()
		if !same(earlier.GetTo(), run.GetFrom()) {
			if joint, err = e.keyAfter(earlier, run.GetFrom()); joint != nil {
				err = e.delete(joint, run.GetFirstKey())
			}
		}
		if joint != nil {
			earlier.To, earlier.EndKey, e.Runs = run.GetTo(), run.GetEndKey(), e.Runs[:len(e.Runs)-1]
			return false, err
		}
	}
	kept := e.state.Roster.Changelog
	if run.Complete = run.GetFrom().GetPosition() <= kept.From; run.GetFrom().GetPosition() == kept.From {
		run.FromTimeMs = kept.BeganMs
	}
	return !run.GetComplete(), err
}

// noteOrigin keeps what a run needs of a record that it doesn't hold, if that made the commit which the run starts from.
func noteOrigin(run *pb.Run, r *pb.Record) {
	if r.GetPosition() == run.GetFrom().GetPosition() && advances(r) {
		run.FromTimeMs, run.FromTenure = r.GetTimeMs(), r.GetTenure()
	}
}

// keyIn returns the first of a run's keys that is at or after a position.
func (a *Archive) keyIn(run *pb.Run, position uint64) []byte {
	return slices.MaxFunc([][]byte{a.key(position, 0), run.GetFirstKey()}, bytes.Compare)
}

// keyAfter returns the key that follows a run's record which ends at a state, or nil if there is none.
func (a *Archive) keyAfter(run *pb.Run, at *pb.Point) (key []byte, _ error) {
	err := a.scan(a.keyIn(run, at.GetPosition()), run.GetEndKey(), func(r *pb.Record, _ int) bool {
		if same(endOf(r), at) {
			key = a.key(r.GetPosition(), r.GetIndex()+1)
		}
		return key == nil && r.GetPosition() == at.GetPosition()
	})
	return key, err
}

func (e *edit) allowance() int64 { return min(quota.ArchiveShare(e.Bytes, e.Spare()), maxBytes) }

// horizon is the time before which nothing is kept. It counts back from the last entry, so that no voter's wrong clock erases a history.
func (e *edit) horizon() (ms int64, _ error) {
	run := e.last()
	err := e.scan(e.key(run.GetTo().GetPosition(), 0), run.GetEndKey(), func(r *pb.Record, _ int) bool {
		kept := e.state.Roster.Changelog
		ms = max(time.UnixMilli(r.GetTimeMs()).Add(-kept.Keep).UnixMilli(), kept.ErasedMs)
		return false
	})
	return ms, err
}

// expire drops the oldest records while they are too old, take too much room, or precede a time when none were kept.
func (e *edit) expire() error {
	horizon, err := e.horizon()
	if err != nil {
		return err
	}
	var last, lastCommit *pb.Record
	allowance := e.allowance()
	err = e.scan(e.Runs[0].GetFirstKey(), e.lastKey(), func(r *pb.Record, size int) bool {
		expired := r.GetTimeMs() < horizon || e.Bytes > allowance || r.GetPosition() <= e.state.Roster.Changelog.From
		if expired {
			if last, e.Bytes = r, e.Bytes-int64(size); advances(r) {
				lastCommit = r
			}
		}
		return expired
	})
	if last == nil {
		return err
	}
	end := e.key(last.GetPosition(), last.GetIndex()+1)
	e.batch.DeleteRange(e.Runs[0].GetFirstKey(), end)
	for len(e.Runs) > 1 && bytes.Compare(e.Runs[0].GetEndKey(), end) <= 0 {
		e.Runs = e.Runs[1:]
	}
	if oldest := e.Runs[0]; bytes.Compare(oldest.GetFirstKey(), end) < 0 {
		oldest.From, oldest.FirstKey = endOf(last), end
		noteOrigin(oldest, lastCommit)
		e.finish(oldest, last.GetTimeMs() >= horizon && last.GetPosition() > e.state.Roster.Changelog.From, allowance)
	}
	return err
}
