//go:build unix

package store

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// skipUnchanged restores as rsync does, touching only the files that differ.
const skipUnchanged = `cd backup && find . -type f | while read f; do cmp -s "$f" "../data/$f" || { $REPLACE "../data/$f"; cp -p "$f" "../data/$f"; }; done
	cd ../data && find . -type f | while read f; do [ -e "../backup/$f" ] || rm "$f"; done`

func TestDiskIDNoticesRestores(t *testing.T) {
	same, touched, restored := []Change{Unchanged}, []Change{Touched}, []Change{Touched, Copied, Replaced}
	for name, test := range map[string]struct {
		script string
		change []Change // any of them, since a file system may use an inode again
	}{
		"restart":                {"true", same},
		"read by a backup":       {"tar cf data.tar data", same},
		"moved on the same disk": {"mv data elsewhere && mv elsewhere data", same},
		"copied back":            {"rm -r data && cp -Rp backup data", restored},
		"moved back":             {"rm -r data && mv backup data", restored},
		"copied while current":   {"cp -Rp data copy && rm -r data && mv copy data", []Change{Copied}},
		"untarred":               {"tar cf b.tar -C backup . && rm -r data/* && tar xf b.tar -C data", restored},
		"copied to old inodes":   {"cp -Rp data copy && cd data && for f in seal pulse; do rm $f && cp -p ../copy/$f $f; done", []Change{Copied}},
		"overwritten in place":   {"cp -Rp backup/. data", restored},
		"synced":                 {"REPLACE='rm -f'; " + skipUnchanged, restored},
		"synced in place":        {"REPLACE=true; " + skipUnchanged, restored},
		"only Pebble restored":   {"rm -r data/kv && cp -Rp backup/kv data/kv", []Change{Replaced}},
		"only the log restored":  {"rm -r data/log && cp -Rp backup/log data/log", []Change{Replaced}},
		"the log overwritten":    {"cp -Rp backup/log/. data/log", []Change{Replaced}},
		"moved without the log":  {"cp -Rp data copy && rm -r data copy/log && mv copy data", []Change{Replaced}},
		"emptied but the key":    {"cd data && rm -r kv pages seal pulse", []Change{Replaced}},
		"given to its owner":     {`chown -R "$(id -u)" data`, touched},
		"shared with a group":    {"chmod -R g+rX data", touched},
		"linked by a backup":     {"mkdir links && ln data/seal data/pulse links", touched},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := t.TempDir()
			s := open(t, filepath.Join(home, "data"), Options{})
			ok(t, put(s, "vote", "old"))
			ok(t, s.nodeLog.await(flushed(s, addTo(logOf(t, s, 1), 10))))
			runIn(t, home, "cp -Rp data backup")
			ok(t, put(s, "vote", "new"))
			addTo(logOf(t, s, 1), 10)
			ok(t, s.Close())
			runIn(t, home, "rm data/stopped; "+test.script) // as after a crash

			after := open(t, filepath.Join(home, "data"), Options{})
			change := after.ChangeSince(s.DiskID())
			if !slices.Contains(test.change, change) || !after.Key().Equal(s.Key()) {
				t.Errorf("the change is %d, want one of %d", change, test.change)
			}
			ok(t, put(after, "vote", "newer"))
			ok(t, after.Close())
			if again := open(t, filepath.Join(home, "data"), Options{}); again.DiskID() != after.DiskID() || again.ChangeSince(s.DiskID()) != change {
				t.Error("the next restart changed the disk id")
			}
		})
	}
}

func TestAfterAStopInGoodOrderAChownIsToldFromARestore(t *testing.T) {
	for name, test := range map[string]struct {
		script string
		want   Change
	}{
		"given to its owner":               {`chown -R "$(id -u)" data && chmod -R g+rX data`, Unchanged},
		"linked by a backup":               {"mkdir links && ln data/seal data/pulse data/stopped links", Unchanged},
		"overwritten with the same":        {"cp -Rp data same && cp -Rp same/. data", Unchanged},
		"overwritten with an earlier stop": {"cp -Rp earlier/. data", Replaced},
		"overwritten with a running one":   {"cp -Rp running/. data", Replaced},
		"synced with an earlier stop":      {"cp -Rp earlier backup; REPLACE=true; " + skipUnchanged + "; chmod g+r seal", Replaced},
		"copied":                           {"cp -Rp data copy && rm -r data && mv copy data", Copied},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := t.TempDir()
			dir := filepath.Join(home, "data")
			s := open(t, dir, Options{})
			plate, err := identify(vfs.Default, filepath.Join(dir, nameplateFile))
			if ok(t, err); plate.Born == 0 {
				runIn(t, dir, `! stat -c %W seal 2>/dev/null | grep '^[1-9]'`) // or the skip would hide that none is read
				t.Skip("this file system keeps no birth times")
			}
			ok(t, put(s, "vote", "old"))
			ok(t, s.Close())
			runIn(t, home, "cp -Rp data earlier")
			s = open(t, dir, Options{})
			runIn(t, home, "cp -Rp data running")
			ok(t, put(s, "vote", "new"))
			ok(t, s.Close())
			runIn(t, home, test.script)
			for range 2 {
				after := open(t, dir, Options{})
				if change := after.ChangeSince(s.DiskID()); change != test.want {
					t.Fatalf("the change is %d, want %d", change, test.want)
				}
				ok(t, put(after, "vote", "newer"))
				ok(t, after.Close())
			}
		})
	}
}

func runIn(t *testing.T, dir, script string) {
	t.Helper()
	time.Sleep(20 * time.Millisecond) // file times tick coarsely
	command := exec.Command("sh", "-ec", script)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}
