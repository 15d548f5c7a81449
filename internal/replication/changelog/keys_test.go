package changelog

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
)

func TestAHistorySharesNoKeyWithItsStrandsLog(t *testing.T) {
	disk, err := store.Open("data", store.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	keysIn := func(from, to []byte) (keys []string) {
		if err := disk.Records().Scan(from, to, func(key, _ []byte) bool { keys = append(keys, string(key)); return true }); err != nil {
			t.Fatal(err)
		}
		return keys
	}
	strand := ids.Strand{1}
	log, err := disk.Log(strand)
	if err != nil {
		t.Fatal(err)
	}
	// Erasing another strand retires the node's log. One batch then moves this one's state in among the records.
	first := []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1))}}
	if err := errors.Join(log.Append(first, nil), disk.DropLog(ids.Strand{2})); err != nil {
		t.Fatal(err)
	}
	for len(keysIn(nil, nil)) == 0 {
		time.Sleep(time.Millisecond)
	}
	if shared := keysIn(RangeOf(strand)); len(shared) > 0 {
		t.Errorf("a history would overwrite the log's keys %x", shared)
	}
}
