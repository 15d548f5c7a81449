package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

// tinyLog has segments retired all the time.
var tinyLog = logLimits{segment: 8 << 10, total: 24 << 10, slack: 12 << 10, files: 4}

func withLimits(s *Store, limits logLimits) *Store {
	s.nodeLog.mu.Lock()
	defer s.nodeLog.mu.Unlock()
	s.nodeLog.limits = limits
	return s
}

func logOf(t testing.TB, s *Store, strand byte) *Log {
	t.Helper()
	l, err := s.Log(ids.Strand{strand})
	ok(t, err)
	return l
}

// entryAt has contents that follow from its index and term, and don't compress.
func entryAt(index, term uint64, size int) *raftpb.Entry {
	e := &raftpb.Entry{Index: &index, Term: &term, Data: append([]byte(nil), make([]byte, size)...)} // no data is nil
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%16x%16x", index, term))).Read(e.GetData())
	return e
}

func addTo(l *Log, size int) LogMark {
	return l.Add([]*raftpb.Entry{entryAt(l.State().GetLastIndex()+1, 1, size)}, nil)
}

func flushed(s *Store, mark LogMark) LogMark {
	s.FlushLog()
	return mark
}

// describe reads a whole log, and checks that it hangs together.
func describe(l *Log) (string, error) {
	s := l.State()
	text := fmt.Sprint(s.GetTerm(), s.GetVote(), s.GetCommit(), s.GetBaseIndex(), s.GetBaseTerm(), s.GetLastIndex(), s.GetLastTerm(), s.GetLeaptTo())
	last, lastTerm := s.GetBaseIndex(), s.GetBaseTerm()
	var wrong error
	err := l.Scan(0, math.MaxUint64, func(e *raftpb.Entry) bool {
		term, err := l.Term(e.GetIndex())
		whole := e.GetIndex() > s.GetLeaptTo()
		if e.GetIndex() <= last || (whole && (err != nil || term != e.GetTerm() || e.GetIndex() != last+1)) {
			wrong = errors.Join(err, fmt.Errorf("entry %d of term %d follows %d, and is said to have term %d", e.GetIndex(), e.GetTerm(), last, term))
		}
		last, lastTerm = e.GetIndex(), e.GetTerm()
		if !proto.Equal(e, entryAt(last, lastTerm, len(e.GetData()))) {
			wrong = fmt.Errorf("entry %d was never written", last)
		}
		text += fmt.Sprintf(" %d/%d/%x", last, lastTerm, uint16(xxh3.Hash(e.GetData())))
		return true
	})
	if last != s.GetLastIndex() || lastTerm != s.GetLastTerm() || s.GetCommit() > last {
		wrong = fmt.Errorf("the entries end at %d, but the state is %v", last, s)
	}
	return text, errors.Join(err, wrong)
}

func described(t testing.TB, l *Log) string {
	t.Helper()
	text, err := describe(l)
	ok(t, err)
	return text
}

func sameLog(t testing.TB, got, want *Log) {
	t.Helper()
	if got, want := described(t, got), described(t, want); got != want {
		t.Fatalf("the log is %.200s, want %.200s", got, want)
	}
}

func segmentFiles(t testing.TB, fs *vfs.MemFS) (paths []string, contents [][]byte) {
	t.Helper()
	names, err := folder{fs, "data/log"}.list()
	ok(t, err)
	for _, name := range names {
		data, err := fs.UnsafeGetFileDataBuffer("data/log/" + name)
		ok(t, err)
		paths, contents = append(paths, "data/log/"+name), append(contents, data)
	}
	return paths, contents
}

func TestOneSyncServesAllStrandsAndAddingNeverWaits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		var syncs syncCount
		defer syncs.wantOnePulseEach(t)
		var calls atomic.Int32
		var noted atomic.Uint64
		disk.set(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && syncs.note(op) {
				time.Sleep(10 * time.Second)
			}
			return nil
		})
		s.AfterSync(func(p Progress) error {
			if durable, _ := s.Durable(); durable >= p.Log {
				t.Error("a sync was told of before it was noted")
			}
			noted.Store(uint64(p.Log))
			return nil
		})
		s.OnDurable(func() { calls.Add(1) })
		first := flushed(s, addTo(logOf(t, s, 0), 100))
		time.Sleep(3 * time.Second)
		var last LogMark
		for strand := range byte(100) {
			last = flushed(s, addTo(logOf(t, s, strand), 100))
		}
		if durable, _ := s.Durable(); durable >= first || s.Stalled() != 3*time.Second {
			t.Errorf("durable to %d, and stalled for %v", durable, s.Stalled())
		}
		time.Sleep(time.Minute)
		if durable, _ := s.Durable(); durable != last || noted.Load() != uint64(last) || syncs.Load() != 2 || calls.Load() != 2 {
			t.Errorf("durable to %d of %d, after %d syncs and %d calls", durable, last, syncs.Load(), calls.Load())
		}
	})
}

func TestTheLogOutlastsADiskThatRefusesIt(t *testing.T) {
	for name, fault := range map[string]func(errorfs.Op) error{
		"writes fail":         noSpace,
		"syncs fail":          failing(syscall.ENOSPC, errorfs.OpFileSyncData),
		"folders' syncs fail": failing(syscall.ENOSPC, errorfs.OpFileSync),
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				disk := &faultyDisk{MemFS: vfs.NewCrashableMem()}
				s := open(t, "data", Options{FS: disk.fs()})
				l := logOf(t, s, 1)
				disk.set(fault)
				for !s.Backlogged() {
					addTo(l, 3<<20)
					synctest.Wait()
				}
				time.Sleep(time.Minute)
				l.Rest()
				described(t, l) // from what waits to be written
				if durable, err := s.Durable(); durable > 0 || err != nil || !errors.Is(s.Writable(), ErrFull) {
					t.Errorf("durable to %d, with error %v; writable: %v", durable, err, s.Writable())
				}
				disk.set(nil)
				ok(t, l.Sync())
				sameLog(t, logOf(t, open(t, "data", Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})}), 1), l)
			})
		})
	}
}

func TestAnIdleStrandPinsNoSegment(t *testing.T) {
	for name, test := range map[string]struct {
		keep uint64
		most int
	}{"the busy one trims": {0, 3 << 19}, "it keeps all": {math.MaxUint32, 7 << 20}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				fs, limits := vfs.NewMem(), defaultLogLimits
				limits.total = 6 << 20
				s := withLimits(open(t, "data", Options{FS: fs}), limits)
				idle, busy := logOf(t, s, 1), logOf(t, s, 2)
				addTo(idle, 100)
				ok(t, s.Sync())
				if _, files := segmentFiles(t, fs); len(slices.Concat(files...)) > 24<<10 {
					t.Error("one entry takes", len(slices.Concat(files...)), "bytes")
				}
				want := described(t, idle)
				for range 200 {
					addTo(busy, 100_000)
					ok(t, errors.Join(s.Sync(), busy.Trim(busy.State().GetLastIndex(), test.keep)))
					synctest.Wait()
				}
				if _, files := segmentFiles(t, fs); len(slices.Concat(files...)) > test.most {
					t.Error("the log takes", len(slices.Concat(files...)), "bytes")
				}
				ok(t, s.Close())
				if got := described(t, logOf(t, open(t, "data", Options{FS: fs}), 1)); got != want {
					t.Errorf("the idle strand has %s, want %s", got, want)
				}
			})
		})
	}
}

// The archive then ends before entries that are trimmed, and needs their records until it has been told so.
func TestATrimDuringARetirementLeavesNoGap(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := withLimits(open(t, "data", Options{FS: fs}), logLimits{segment: 1, total: 1 << 20, slack: 1 << 20, files: 99})
	l := logOf(t, s, 1)
	for range 5 {
		addTo(l, 100)
		ok(t, s.Sync())
	}
	for range 2 {
		ok(t, s.nodeLog.retireOldest(func(b *Batch) error {
			l.Change(func(state *wire.LogState) { state.BaseIndex, state.BaseTerm = 3, 1 })
			return b.Commit(true)
		}))
	}
	sameLog(t, logOf(t, open(t, "data", Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}), 1), l)
}

func TestALogThatDoesNotContinueTheArchiveIsDamaged(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, "data", Options{FS: fs})
	addTo(logOf(t, s, 1), 100)
	ok(t, errors.Join(s.Sync(), s.nodeLog.retireWhile(func() bool { return true })))
	addTo(logOf(t, s, 1), 100)
	ok(t, errors.Join(s.db.Delete(stateKey(ids.Strand{1}), nil), s.Close()))
	if open(t, "data", Options{FS: fs}).DiskID() == s.DiskID() {
		t.Error("entries were dropped under the same disk id")
	}
}

func TestAnErasedStrandLeavesTheLogsFiles(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s := withLimits(open(t, "data", Options{FS: fs}), logLimits{segment: 8 << 10, total: 24 << 10, slack: 1 << 20, files: 9})
		for range 20 { // so that some are archived
			addTo(logOf(t, s, 1), 2000)
			addTo(logOf(t, s, 2), 10)
			ok(t, s.Sync())
			synctest.Wait()
		}
		ok(t, s.DropLog(ids.Strand{1}))
		after := open(t, "data", Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
		sameLog(t, logOf(t, after, 1), logOf(t, after, 3))
		sameLog(t, logOf(t, after, 2), logOf(t, s, 2))
		synctest.Wait()
		if _, files := segmentFiles(t, fs); bytes.Contains(slices.Concat(files...), entryAt(20, 1, 2000).GetData()) {
			t.Error("a segment still has its last entry")
		}
		ok(t, s.Scan(nil, nil, func(key, _ []byte) bool {
			if key[1] == 1 {
				t.Errorf("the archive still has %q", key)
			}
			return true
		}))
	})
}

// Wherever the log is harmed, the store has everything or has a new disk id. A strand that lost no record loses nothing.
func TestDamageToTheLogIsNeverTakenForATornWrite(t *testing.T) {
	clean := vfs.NewCrashableMem()
	first := withLimits(open(t, "data", Options{FS: clean}), logLimits{segment: 4 << 10, total: 1 << 20, slack: 1 << 20, files: 99})
	const strands, each = 12, 3
	for i := range strands * each {
		addTo(logOf(t, first, byte(i/each)), 400)
		ok(t, first.Sync())
	}
	ok(t, put(first, "outbox", "kept")) // the pulse is not synced, so only this says where the log ends
	paths, _ := segmentFiles(t, clean)
	try := func(what string, mayLose int, harm func(fs *vfs.MemFS)) {
		fs := clean.CrashClone(vfs.CrashCloneCfg{})
		harm(fs)
		s, lost := open(t, "data", Options{FS: fs}), 0
		for strand := range byte(strands) {
			if described(t, logOf(t, s, strand)) != described(t, logOf(t, first, strand)) {
				lost++
			}
			addTo(logOf(t, s, strand), 10)
		}
		if s.ChangeSince(first.DiskID()) != Replaced || lost > mayLose || s.Rebuilt() {
			t.Fatalf("%s: %d strands lost entries, and the change is %d", what, lost, s.ChangeSince(first.DiskID()))
		}
		expect(t, s, "outbox", "kept")
		ok(t, s.Sync())
		again := open(t, "data", Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
		for strand := range byte(strands) {
			sameLog(t, logOf(t, again, strand), logOf(t, s, strand))
		}
		if again.DiskID() != s.DiskID() {
			t.Fatalf("%s: the new identity didn't last", what)
		}
		ok(t, errors.Join(s.Close(), again.Close()))
	}
	for i, path := range paths {
		size := int(first.nodeLog.segments[i].end - first.nodeLog.segments[i].start)
		try(path+" deleted", 4, func(fs *vfs.MemFS) { ok(t, fs.Remove(path)) })
		for _, at := range []int{0, 3, 5, 9, 20, size / 3, size / 2, size - 1} {
			try(fmt.Sprint(path, " flipped at ", at), 1, func(fs *vfs.MemFS) { _, files := segmentFiles(t, fs); files[i][at] ^= 0x80 })
			try(fmt.Sprint(path, " cleared from ", at), 4, func(fs *vfs.MemFS) { _, files := segmentFiles(t, fs); clear(files[i][at:]) })
		}
	}
	try("all deleted", strands, func(fs *vfs.MemFS) { ok(t, fs.RemoveAll("data/log")) })
}

func TestDamageToTheLogThatIsFoundWhileRunningIsRepairedByARestart(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, "data", Options{FS: fs})
	l := logOf(t, s, 1)
	addTo(l, 1000)
	ok(t, l.Sync())
	l.Rest()
	_, files := segmentFiles(t, fs)
	files[0][500] ^= 1 // in the last write, which only the pulse vouches for
	if _, err := l.Entries(1, 2, 0); !errors.Is(err, ErrDamaged) {
		t.Fatal("the read gave", err)
	}
	<-s.Damaged()
	ok(t, s.Close())
	if again := open(t, "data", Options{FS: fs}); again.ChangeSince(s.DiskID()) != Replaced {
		t.Error("the damage was forgotten")
	}
}

// Such a folder has every entry in the archive, and no list of terms.
func TestEntriesFromBeforeTheNodesLogAreReadInPlace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &faultyDisk{MemFS: vfs.NewMem()}
		s := open(t, "data", Options{FS: disk.fs()})
		b := s.NewBatch()
		for index := uint64(11); index <= 300; index++ {
			b.Set(entryKey(ids.Strand{1}, index), wire.Marshal(entryAt(index, 2+index*index/9000, 50)))
		}
		b.Set(stateKey(ids.Strand{1}), wire.Marshal(&wire.LogState{BaseIndex: 10, BaseTerm: 1, LastIndex: 300, LastTerm: 12}))
		ok(t, errors.Join(b.Commit(true), s.Close(), disk.RemoveAll("data/log")))
		disk.set(noSpace)
		again := open(t, "data", Options{FS: disk.fs()})
		if text := described(t, logOf(t, again, 1)); strings.Count(text, "/") != 2*290 || again.DiskID() != s.DiskID() {
			t.Error("the disk id has changed, or the log is", text)
		}
	})
}

func TestARecordHasEveryFieldOfTheState(t *testing.T) {
	state := new(wire.LogState)
	fields := state.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		value := protoreflect.ValueOfUint64(uint64(i + 1))
		if fields.Get(i).Enum() != nil {
			value = protoreflect.ValueOfEnum(1)
		}
		state.ProtoReflect().Set(fields.Get(i), value)
	}
	if got, err := decodeRecord(logRecord{state: cloneState(state)}.appendTo(nil)); err != nil || !proto.Equal(got.state, state) {
		t.Errorf("%v came back as %v, with error %v", state, got.state, err)
	}
}

func framed(s segment, at LogMark, payload []byte) []byte {
	frame := append(make([]byte, frameHeader), payload...)
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	s.stamp(frame, at)
	return frame
}

// The input is tried as a record, and as damage between two writes.
func FuzzLog(f *testing.F) {
	sample := logRecord{state: &wire.LogState{LastIndex: 5, LastTerm: 2}, entry: entryAt(5, 2, 20), prevIndex: 4, prevTerm: 1}.appendTo(nil)
	f.Add(sample)
	f.Add(framed(segment{}, 0, sample))
	f.Add(make([]byte, 40))
	f.Fuzz(func(t *testing.T, input []byte) {
		if record, err := decodeRecord(input); err == nil {
			again, err := decodeRecord(record.appendTo(nil))
			if err != nil || !proto.Equal(again.state, record.state) || !proto.Equal(again.entry, record.entry) {
				t.Fatalf("%v came back as %v, with error %v", record, again, err)
			}
		}
		s := segment{salt: ids.Nonce()}
		file := append(framed(s, 0, sample), input...)
		file = append(file, framed(s, LogMark(len(file)), sample)...)
		var found [][]byte
		damaged, err := s.scan(append(file, input...), func(_ LogMark, payload []byte) error {
			found = append(found, payload)
			return nil
		})
		if err != nil || damaged != (len(input) > 0) || int(s.end) != len(file) || !slices.EqualFunc(found, [][]byte{sample, sample}, bytes.Equal) {
			t.Fatalf("%d frames end at %d of %d; damaged: %t; error: %v", len(found), s.end, len(file), damaged, err)
		}
	})
}

// strictDisk refuses to delete a file that is open for writing, as Windows does. Unix would keep its space instead.
type strictDisk struct {
	vfs.FS
	open sync.Map
}

type strictFile struct {
	vfs.File
	closed func()
}

func (d *strictDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	d.open.Store(name, true)
	return strictFile{file, func() { d.open.Delete(name) }}, nil
}

func (f strictFile) Close() error {
	f.closed()
	return f.File.Close()
}

func (d *strictDisk) RemoveAll(name string) error {
	if _, open := d.open.Load(name); open {
		return syscall.EBUSY
	}
	return d.FS.RemoveAll(name)
}

func TestAQuietNodeDeletesTheSegmentsOfAnErasedStrand(t *testing.T) {
	for name, fault := range map[string]func(errorfs.Op) error{
		"at once": nil,
		"after a failure": func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemoveAll && strings.HasSuffix(op.Path, ".seg") {
				return syscall.EBUSY
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				disk := &faultyDisk{MemFS: vfs.NewMem()}
				s := open(t, "data", Options{FS: &strictDisk{FS: disk.fs()}})
				addTo(logOf(t, s, 1), 2000)
				disk.set(fault)
				ok(t, s.DropLog(ids.Strand{1}))
				if synctest.Wait(); fault != nil {
					disk.set(nil)
					time.Sleep(2 * time.Minute)
				}
				if paths, _ := segmentFiles(t, disk.MemFS); len(paths) > 0 {
					t.Error("it still has", paths)
				}
			})
		})
	}
}
