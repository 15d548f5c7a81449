package kv_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/disk/store"
)

var keys = [][]byte{[]byte("a"), []byte("a\x00"), []byte("a\x00\x00"), []byte("ab"), []byte("b"), []byte("b\xff"), []byte("c")}

// contents shows what every Get and Scan of those keys gives.
func contents(s kv.Store) string {
	var text []byte
	for _, from := range keys {
		value, err := s.Get(from)
		text = fmt.Appendf(text, "\n%q: %#v %v", from, value, err)
		for _, to := range keys {
			err := s.Scan(from, to, func(key, value []byte) bool {
				text = fmt.Appendf(text, " %q=%q", key, value)
				return len(value) > 0
			})
			text = fmt.Appendf(text, " %v;", err)
		}
	}
	return string(text)
}

// edit commits the batch that a seed decides.
func edit(t *testing.T, s kv.Store, seed uint64) (synced bool) {
	random, batch := rand.New(rand.NewPCG(seed, 0)), s.NewBatch()
	key := func() []byte { return keys[random.IntN(len(keys))] }
	for range random.IntN(5) {
		switch random.IntN(6) {
		case 0:
			batch.Delete(key())
		case 1:
			batch.DeleteRange(key(), key())
		case 2:
			batch.Set(key(), nil)
		default:
			batch.Set(key(), fmt.Append(nil, seed))
		}
	}
	synced = random.IntN(4) == 0
	if err := batch.Commit(synced); err != nil {
		t.Fatal(err)
	}
	return synced
}

func TestMemoryAnswersAsTheDiskDoesAndACrashKeepsWhatWasSynced(t *testing.T) {
	disk, err := store.Open("/data", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	memory := new(kv.Memory)
	durable := contents(memory)
	for seed := range uint64(500) {
		edit(t, disk.Records(), seed)
		want := contents(disk.Records())
		if edit(t, memory, seed) {
			durable = want
		}
		if got := contents(memory.Crash()); got != durable {
			t.Fatalf("after batch %d, a crash leaves %s\nwant %s", seed, got, durable)
		}
		if got := contents(memory); got != want {
			t.Fatalf("after batch %d, memory holds %s\nwant %s", seed, got, want)
		}
	}
}
