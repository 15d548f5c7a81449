package restore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/sql/engine"
)

func TestARestoreKeepsOneCopyOfAFileThatIsTheNodesOwn(t *testing.T) {
	const size = 2_000_000
	s, tmp := newStrand(t, "CREATE TABLE t(a); INSERT INTO t VALUES (zeroblob(1000000)), (zeroblob(1000000))"), dbfile.TempSpace{Dir: t.TempDir()}
	tmp.Room = func() int64 { used, _ := tmp.Used(); return size*5/2 - used }
	upload, err := tmp.NewFolder("an upload")
	must(t, err)
	users := filepath.Join(t.TempDir(), "export")
	for _, path := range []string{filepath.Join(upload, "export"), users} {
		must(t, engine.Export(background, s.head, path))
		backup, err := Open(background, path, tmp)
		must(t, err)
		_, err = backup.Program(background, s.head, 1)
		if used, _ := tmp.Used(); err != nil || used > size*3/2 {
			t.Errorf("%d bytes are held while it commits: %v", used, err)
		}
		must(t, backup.Close())
	}
	_, err = os.Stat(users)
	must(t, err)
}
