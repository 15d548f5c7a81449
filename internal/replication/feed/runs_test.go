package feed

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/strandline/strandline/internal/network/wire"
)

// logOf returns entries from index 10, with one for each letter. A dot is a small batch that follows the one before.
func logOf(kinds string) (entries []*wire.Entry) {
	term, sum := uint64(1), uint64(77)
	for i, kind := range kinds {
		e, batch := &wire.Entry{Index: uint64(10 + i)}, &wire.Batch{Before: sum, After: sum * 31, Commits: 1, Delta: []byte{5, byte(i)}}
		switch kind {
		case 'c':
			e.Type = int32(raftpb.EntryConfChange)
		case 'l':
			batch.Delta = make([]byte, maxRunEntry)
		case 'r':
			batch.RosterChanged, batch.RosterIds, batch.Tables = true, []string{"ada"}, []string{"t"}
		case 's':
			batch.Before++ // built on other pages
		case 't':
			term++
		}
		if e.Term, sum = term, batch.GetAfter(); kind != 'e' {
			e.Data = wire.MarshalEntry(batch, nil)
		}
		entries = append(entries, e)
	}
	return entries
}

func TestRunsUnpackToTheSameEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := logOf(rapid.StringMatching(`(\.{0,6}[celrst]?){0,8}`).Draw(t, "kinds"))
		var unpacked []*raftpb.Entry
		for _, e := range packRuns(entries) {
			more, err := unpack(e)
			if err != nil {
				t.Fatal(err)
			}
			unpacked = append(unpacked, more...)
		}
		if !slices.EqualFunc(entries, unpacked, func(a *wire.Entry, b *raftpb.Entry) bool { return proto.Equal(raftEntry(a), b) }) {
			t.Fatalf("%v became %v", entries, unpacked)
		}
	})
}

func TestOnlyALongRunIsCompressed(t *testing.T) {
	for count, compressed := range map[int]bool{10: false, 200: true} {
		entries := logOf(strings.Repeat(".", count))
		packed, plain := packRuns(entries)[0], wire.Marshal(leadingRun(entries))
		if unpacked, err := unpack(packed); err != nil || len(unpacked) != count || bytes.HasSuffix(packed.GetData(), plain) == compressed {
			t.Errorf("%d entries of %d bytes took %d, and gave %d back: %v", count, len(plain), len(packed.GetData()), len(unpacked), err)
		}
	}
}

func TestARunIsOfUseFromAnyOfItsEntries(t *testing.T) {
	packed := packRuns(logOf("..r.."))
	if len(packed) != 1 {
		t.Fatal("five small entries became", len(packed))
	}
	for next, want := range map[uint64]int{9: 0, 10: 5, 13: 2, 15: 0} {
		if got := new(Follower).continuation(packed[0], next); len(got) != want || (want > 0 && got[0].GetIndex() != next) {
			t.Errorf("from %d it gave %v", next, got)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(wire.Marshal(leadingRun(logOf("....."))), uint64(4))
	f.Fuzz(func(t *testing.T, data []byte, skipped uint64) {
		if run := new(wire.Run); wire.Unmarshal(data, run) == nil {
			data = deflate(run)
		}
		if entries, err := unpack(&wire.Entry{Index: 1 << 30, Skipped: skipped, Run: true, Data: data}); err == nil && uint64(len(entries)-1) != skipped {
			t.Errorf("%d entries came of a run that skips %d", len(entries), skipped)
		}
	})
}
