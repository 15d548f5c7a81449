package replica

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func logOn(t *testing.T, fs vfs.FS) *Log {
	t.Helper()
	disk, err := store.Open("/data", store.Options{FS: fs})
	must(t, err)
	t.Cleanup(func() { must(t, disk.Close()) })
	l, err := openLog(disk, ids.Strand{1})
	must(t, err)
	return l
}

func entriesFrom(index, term uint64, n int) (entries []*raftpb.Entry) {
	for i := range uint64(n) {
		entries = append(entries, &raftpb.Entry{Index: new(index + i), Term: &term, Data: make([]byte, 100)})
	}
	return entries
}

// The model is the Raft library's own log in memory.
func TestLogAgreesWithRaftsThroughOverwritesTrimsAndPowerCuts(t *testing.T) {
	random, fs, model := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem(), raft.NewMemoryStorage()
	l := logOn(t, fs)
	within := func(lo, hi uint64) uint64 { return lo + random.Uint64N(hi-lo+1) }
	for term := range uint64(1000) {
		base, last := l.State().GetBaseIndex(), l.State().GetLastIndex()
		switch n := random.IntN(40); {
		case n == 0:
			must(t, l.Sync())
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			l = logOn(t, fs)
		case n < 3:
			l.Rest()
		case n < 6:
			upTo := within(base, last)
			must(t, l.Trim(upTo, random.Uint64N(2000)))
			if trimmed := l.State().GetBaseIndex(); trimmed > upTo {
				t.Fatalf("trimmed to %d, past %d", trimmed, upTo)
			} else if trimmed > base {
				must(t, model.Compact(trimmed))
			}
		default:
			entries := entriesFrom(last+1-min(random.Uint64N(4), last-base), term+1, 1+random.IntN(5))
			must(t, errors.Join(l.Append(entries, nil), model.Append(entries)))
		}
		base, last = l.State().GetBaseIndex(), l.State().GetLastIndex()
		index := within(max(base, 1)-1, last+1)
		got, err := l.Term(index)
		want, wantErr := model.Term(index)
		if wantLast, _ := model.LastIndex(); last != wantLast || got != want || !errors.Is(err, wantErr) {
			t.Fatalf("entry %d of %d has term %d (%v), want %d (%v) of %d", index, last, got, err, want, wantErr, wantLast)
		}
		if base < index && index <= last {
			hi := within(index+1, last+1)
			got, err := l.Entries(index, hi, math.MaxUint64)
			want, _ := model.Entries(index, hi, math.MaxUint64)
			if err != nil || !slices.EqualFunc(got, want, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
				t.Fatalf("entries %d to %d differ: %v", index, hi, err)
			}
		}
	}
}

func TestRestartKeepsOnlyEntriesThatFollowFromThePages(t *testing.T) {
	for term, wantLast := range map[uint64]uint64{1: 9, 2: 5} {
		l := logOn(t, vfs.NewMem())
		must(t, l.Append(entriesFrom(1, 1, 9), &raftpb.HardState{Term: new(uint64(3)), Vote: new(uint64(7))}))
		l.restartAt(5, term)
		if s := l.State(); s.GetLastIndex() != wantLast || s.GetCommit() != 5 || s.GetTerm() != 3 || s.GetVote() != 7 {
			t.Errorf("after pages of term %d: %v", term, s)
		}
	}
}
