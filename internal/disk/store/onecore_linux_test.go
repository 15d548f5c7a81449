package store

import (
	"errors"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASyncOnOneCoreReportsItsOutcome(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for path, want := range map[string]error{filepath.Join(t.TempDir(), "file"): nil, "/dev/null": syscall.EINVAL} {
		file, err := realDisk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(file.SyncData(), file.Close()); !errors.Is(err, want) {
			t.Errorf("%s gave %v", path, err)
		}
	}
}

// BenchmarkWorkBesideSyncs times steps of 100 µs on every core, while a file is synced with pauses of 1 ms.
// Run it on a real disk, confined to one or two cores.
func BenchmarkWorkBesideSyncs(b *testing.B) {
	for name, fs := range map[string]vfs.FS{"keeping": vfs.Default, "yielding": realDisk} {
		b.Run(name, func(b *testing.B) {
			file, err := fs.Create(filepath.Join(b.TempDir(), "file"), vfs.WriteCategoryUnspecified)
			if err != nil {
				b.Fatal(err)
			}
			defer file.Close()
			stop := make(chan struct{})
			defer func() { stop <- struct{}{} }()
			go func() {
				for {
					select {
					case <-stop:
						return
					case <-time.After(time.Millisecond):
						if _, err := file.WriteAt(make([]byte, 4096), 0); errors.Join(err, file.SyncData()) != nil {
							b.Error("a write failed")
						}
					}
				}
			}()
			b.RunParallel(func(steps *testing.PB) {
				for steps.Next() {
					for began := time.Now(); time.Since(began) < 100*time.Microsecond; {
					}
					runtime.Gosched()
				}
			})
		})
	}
}
