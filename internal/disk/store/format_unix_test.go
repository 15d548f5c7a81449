//go:build unix

package store

import (
	"path/filepath"
	"testing"
)

func TestRaisingTheFormatDoesNotPassForACopy(t *testing.T) {
	testRaisingTheFormat(t, firstFormatLine)
	testRaisingTheFormat(t, secondFormatLine)
	testRaisingTheFormat(t, thirdFormatLine)
}

func testRaisingTheFormat(t *testing.T, from string) {
	for _, crashes := range []bool{false, true} {
		dir := filepath.Join(t.TempDir(), "data")
		old := open(t, dir, Options{})
		ok(t, old.folder.write(nameplateFile, checksummed(from+"random\n")))
		ok(t, old.nameplate.renew(old.db, old.Synced()))
		ok(t, old.Close())
		if crashes { // between the nameplate and the record of it
			runIn(t, dir, "true") // which lets the file system's clock move on
			_, err := raiseFormat(old.folder)
			ok(t, err)
		}
		for range 2 {
			s := open(t, dir, Options{})
			text, err := s.folder.read(nameplateFile)
			ok(t, err)
			// Without birth times, nothing tells that crash from a restore in place.
			kept := s.DiskID() == old.DiskID() || (crashes && s.ChangeSince(old.DiskID()) == Touched)
			if format, _ := splitNameplate(text); format != formatLine || !kept {
				t.Errorf("with a crash: %t. The folder has %q, and the change %d", crashes, format, s.ChangeSince(old.DiskID()))
			}
			ok(t, s.Close())
		}
	}
}
