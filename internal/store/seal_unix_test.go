//go:build unix

package store

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// skipUnchanged restores as rsync does, touching only the files that differ.
const skipUnchanged = `cd backup && find . -type f | while read f; do cmp -s "$f" "../data/$f" || { $REPLACE "../data/$f"; cp -p "$f" "../data/$f"; }; done
	cd ../data && find . -type f | while read f; do [ -e "../backup/$f" ] || rm "$f"; done`

func TestDiskIDNoticesRestores(t *testing.T) {
	for name, test := range map[string]struct {
		script string
		same   bool
	}{
		"restart":                {"true", true},
		"read by a backup":       {"tar cf data.tar data", true},
		"moved on the same disk": {"mv data elsewhere && mv elsewhere data", true},
		"copied back":            {"rm -r data && cp -Rp backup data", false},
		"moved back":             {"rm -r data && mv backup data", false},
		"copied while current":   {"cp -Rp data copy && rm -r data && mv copy data", false},
		"untarred":               {"tar cf b.tar -C backup . && rm -r data/* && tar xf b.tar -C data", false},
		"overwritten in place":   {"cp -Rp backup/. data", false},
		"synced":                 {"REPLACE='rm -f'; " + skipUnchanged, false},
		"synced in place":        {"REPLACE=true; " + skipUnchanged, false},
		"only Pebble restored":   {"rm -r data/kv && cp -Rp backup/kv data/kv", false},
		"emptied but the key":    {"cd data && rm -r kv pages seal pulse", false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := t.TempDir()
			run := func(script string) {
				time.Sleep(20 * time.Millisecond) // file times tick coarsely
				command := exec.Command("sh", "-ec", script)
				command.Dir = home
				if output, err := command.CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, output)
				}
			}
			s := open(t, filepath.Join(home, "data"), Options{})
			ok(t, put(s, "vote", "old"))
			run("cp -Rp data backup")
			ok(t, put(s, "vote", "new"))
			ok(t, s.Close())
			run(test.script)

			after := open(t, filepath.Join(home, "data"), Options{})
			if same := after.DiskID() == s.DiskID(); same != test.same || !after.Key().Equal(s.Key()) {
				t.Errorf("same disk id: %t, want %t", same, test.same)
			}
			ok(t, put(after, "vote", "newer"))
			ok(t, after.Close())
			if open(t, filepath.Join(home, "data"), Options{}).DiskID() != after.DiskID() {
				t.Error("the next restart changed the disk id")
			}
		})
	}
}
