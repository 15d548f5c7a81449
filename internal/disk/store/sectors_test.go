package store

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/lab/bubble"
)

// scratchedFS fails every read that touches the given bytes of the files with a suffix, and counts those.
type scratchedFS struct {
	vfs.FS
	suffix   string
	from, to int64
	healed   atomic.Bool
	failures atomic.Int32
}

func (s *scratchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, s.suffix) {
		return file, err
	}
	return &scratchedFile{File: file, fs: s}, nil
}

// Create leaves a new file of the same name alone, which lies elsewhere on the disk.
func (s *scratchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if s.PathBase(name) == s.suffix {
		s.healed.Store(true)
	}
	return s.FS.Create(name, category)
}

// Rename leaves a rebuilt key-value space alone, whose files lie elsewhere on the disk.
func (s *scratchedFS) Rename(from, to string) error {
	if strings.HasSuffix(from, rebuiltFolder) {
		s.healed.Store(true)
	}
	return s.FS.Rename(from, to)
}

type scratchedFile struct {
	vfs.File
	fs   *scratchedFS
	read int64
}

func (f *scratchedFile) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.read)
	f.read += int64(n)
	return n, err
}

func (f *scratchedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if !f.fs.healed.Load() && offset < f.fs.to && offset+int64(n) > f.fs.from {
		f.fs.failures.Add(1)
		return 0, syscall.EIO
	}
	return n, err
}

const scratchedKeys = 200

// diskWithRecords has lost power with 200 kB of records in a table, or else in the log.
func diskWithRecords(t *testing.T, inTable bool) *vfs.MemFS {
	t.Helper()
	fs := vfs.NewCrashableMem()
	s := open(t, "data", Options{FS: fs})
	for i := range scratchedKeys {
		ok(t, put(s, fmt.Sprintf("%03d", i), randomText(1000)))
	}
	if inTable {
		ok(t, s.db.Flush())
	}
	return fs.CrashClone(vfs.CrashCloneCfg{})
}

func countKeys(t *testing.T, s *Store) (n int) {
	t.Helper()
	ok(t, s.Scan(nil, nil, func(_, _ []byte) bool { n++; return true }))
	return n
}

func TestASectorThatCanNeverBeReadCostsOnlyTheRecordsNearIt(t *testing.T) {
	for _, suffix := range []string{".sst", ".log"} {
		for _, flagged := range []bool{false, true} {
			t.Run(fmt.Sprint(suffix, " known=", flagged), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					disk := diskWithRecords(t, suffix == ".sst")
					if flagged {
						ok(t, folder{disk, "data"}.write(damageFlag, nil))
					}
					s := open(t, "data", Options{FS: &scratchedFS{FS: disk, suffix: suffix, from: 60 << 10, to: 64 << 10}, Salvage: everything})
					if kept := countKeys(t, s); !s.Rebuilt() || kept < scratchedKeys-15 {
						t.Error("rebuilt:", s.Rebuilt(), "kept:", kept)
					}
				})
			})
		}
	}
}

func TestReadsThatFailForAMomentOrEverywhereAreNoBadSector(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		brief := &scratchedFS{FS: diskWithRecords(t, true), suffix: ".sst", from: 60 << 10, to: 64 << 10}
		time.AfterFunc(4*time.Second, func() { brief.healed.Store(true) })
		if s := open(t, "data", Options{FS: brief}); s.Rebuilt() {
			t.Error("a passing failure was taken for damage")
		}
		gone := &scratchedFS{FS: diskWithRecords(t, true), suffix: ".sst", to: 1 << 30}
		for range 3 {
			if _, err := Open("data", Options{FS: gone}); !MayPass(err) {
				t.Fatal("a file that can't be read at all gave", err)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestACompactionThatCannotReadIsRepeatedSlowlyAndFindsABadSector(t *testing.T) {
	for name, to := range map[string]int64{"bad sector": 64 << 10, "dropped out": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				disk := &scratchedFS{FS: vfs.NewMem(), suffix: ".sst", from: 60 << 10, to: to}
				if name == "dropped out" {
					disk.from = 0
				}
				s := open(t, "data", Options{FS: disk})
				for range 8 {
					for i := range scratchedKeys {
						ok(t, put(s, fmt.Sprintf("%03d", i), randomText(600)))
					}
					ok(t, s.db.Flush())
				}
				time.Sleep(10 * time.Second)
				failures, damaged := disk.failures.Load(), s.flagged.Load()
				if disk.healed.Store(true); failures == 0 || failures > 1000 || damaged != (name == "bad sector") {
					t.Error(failures, "reads failed in 10 s; damaged:", damaged)
				}
			})
		})
	}
}

func randomText(n int) string {
	text := make([]byte, n)
	rand.Read(text)
	return string(text)
}

func TestAFileOfOneSectorThatCanNeverBeReadStopsNoStart(t *testing.T) {
	for suffix, rebuilt := range map[string]bool{".sst": true, "MANIFEST-000001": true, ownerFile: false, nameplateFile: false, pulseFile: false, stoppedFile: false} {
		t.Run(suffix, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				fs := vfs.NewMem()
				s, err := Open("data", Options{FS: fs})
				ok(t, err)
				s.Own()
				ok(t, put(s, "in a table", "x"))
				ok(t, s.db.Flush())
				ok(t, put(s, "in the log", "x"))
				ok(t, s.Close())
				disk := &scratchedFS{FS: fs, suffix: suffix, to: sectorSize}
				s = open(t, "data", Options{FS: disk, Salvage: everything})
				if kept := countKeys(t, s); disk.failures.Load() == 0 || s.Rebuilt() != rebuilt || kept < 1 || !rebuilt && kept < 2 {
					t.Error("failures:", disk.failures.Load(), "rebuilt:", s.Rebuilt(), "kept:", kept)
				}
			})
		})
	}
}
