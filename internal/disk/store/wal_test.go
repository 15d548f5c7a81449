package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFewSyncsLengthenTheLogAndItsZerosAreNotDamage(t *testing.T) {
	const commits = 500
	fs := vfs.NewCrashableMem()
	s, sizes := open(t, "data", Options{FS: fs}), map[int64]bool{}
	for i := range commits {
		ok(t, put(s, "key", fmt.Sprintf("%0100d", i)))
		info, err := fs.Stat(s.logs()[0])
		ok(t, err)
		sizes[info.Size()] = true
	}
	if len(sizes) < 2 || len(sizes) > commits/50 {
		t.Errorf("the log had %d sizes", len(sizes))
	}
	after := open(t, "data", Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	if expect(t, after, "key", fmt.Sprintf("%0100d", commits-1)); after.Rebuilt() {
		t.Error("the log was taken to be damaged")
	}
}
