//go:build unix

package store

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

func TestAFolderOfTheFirstReleaseIsToldFromItsCopy(t *testing.T) {
	for script, want := range map[string]Change{
		"mkdir links && ln data/seal data/pulse links":   Touched,
		`chown -R "$(id -u)" data`:                       Touched,
		"cp -Rp data copy && rm -r data && mv copy data": Copied,
		"cp -R data copy && rm -r data && mv copy data":  Copied,
	} {
		home := t.TempDir()
		s := open(t, filepath.Join(home, "data"), Options{})
		ok(t, s.db.Delete(pastKey, pebble.Sync)) // that release wrote neither this nor a note of its stop
		ok(t, s.Close())
		runIn(t, home, "rm data/stopped; "+script)
		if change := open(t, filepath.Join(home, "data"), Options{}).ChangeSince(s.DiskID()); change != want {
			t.Errorf("after %s the change is %d, want %d", script, change, want)
		}
	}
}
