package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble allows only its last log a ragged end. One that was torn before its first record has nothing to flush,
// yet must not outlive the next start, when it would be the last no longer.
func TestALogTornAtItsStartIsNoDamageAtLaterStarts(t *testing.T) {
	for name, start := range map[string][]byte{"zeros": make([]byte, minWALGrowth), "half a record": {1, 2, 3, 4, 200, 0, 9, 5}} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			s := open(t, "data", Options{FS: fs})
			ok(t, put(s, "key", "0"))
			ok(t, s.db.Flush())
			file, err := fs.OpenReadWrite(slices.Max(s.logs()), vfs.WriteCategoryUnspecified)
			ok(t, err)
			_, err = file.WriteAt(start, 0)
			ok(t, err)
			ok(t, file.Sync())
			for i := range 3 {
				fs = fs.CrashClone(vfs.CrashCloneCfg{})
				s = open(t, "data", Options{FS: fs})
				if s.Rebuilt() {
					t.Fatalf("start %d took the log to be damaged", i+1)
				}
				expect(t, s, "key", fmt.Sprint(i))
				ok(t, put(s, "key", fmt.Sprint(i+1)))
			}
		})
	}
}
