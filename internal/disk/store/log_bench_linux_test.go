package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// BenchmarkLog adds a million entries to 2,500 strands that keep them all, so that most reach the archive.
// For comparison it also puts each straight into Pebble, as before there was a node's log. Run it on one core.
func BenchmarkLog(b *testing.B) {
	const strands, entries, perSync = 2500, 1_000_000, 32
	for name, add := range map[string]func(*Store, *Log, *raftpb.Entry){
		"log": func(_ *Store, l *Log, e *raftpb.Entry) { l.Add([]*raftpb.Entry{e}, nil) },
		"pebble": func(s *Store, l *Log, e *raftpb.Entry) {
			batch := s.NewBatch()
			batch.Set(entryKey(l.strand, e.GetIndex()), wire.Marshal(e))
			batch.Set(stateKey(l.strand), wire.Marshal(&wire.LogState{Term: 1, Vote: 1, LastIndex: e.GetIndex(), LastTerm: 1}))
			ok(b, batch.Commit(false))
		},
	} {
		b.Run(name, func(b *testing.B) {
			before := bytesGiven(b)
			for range b.N {
				s, noise := open(b, b.TempDir(), Options{}), rand.NewChaCha8([32]byte{})
				rng, logs, last := rand.New(noise), make([]*Log, strands), make([]uint64, strands)
				for i := range logs {
					logs[i], _ = s.Log(ids.Strand{byte(i), byte(i >> 8)})
				}
				for n := range entries {
					i := rng.IntN(1 + rng.IntN(strands))
					last[i]++
					e := &raftpb.Entry{Index: new(last[i]), Term: new(uint64(1)), Data: make([]byte, 250)}
					_, _ = noise.Read(e.GetData())
					if add(s, logs[i], e); n%perSync == 0 {
						ok(b, s.Sync())
					}
				}
				ok(b, s.nodeLog.retireWhile(s.nodeLog.isDue))
				ok(b, s.Close())
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*entries), "µs/entry")
			b.ReportMetric(float64(bytesGiven(b)-before)/float64(b.N*entries), "B/entry")
		})
	}
}

// bytesGiven counts all that the process has passed to write calls.
func bytesGiven(b *testing.B) (written int64) {
	text, err := os.ReadFile("/proc/self/io")
	ok(b, err)
	_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d", new(int64), &written)
	ok(b, err)
	return written
}
