package api

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/store"
)

// shrinkingDisk is a disk of a gigabyte that has 150 MiB free, less what a real folder holds.
type shrinkingDisk struct {
	vfs.FS
	dir string
}

func (d shrinkingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 150 << 20}
	return usage, filepath.Walk(d.dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			usage.AvailBytes -= uint64(info.Size())
		}
		return err
	})
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) { clear(b); return len(b), nil }

func TestAnUploadLeavesTheDisksReservesAlone(t *testing.T) {
	for size, want := range map[int64]error{20 << 20: nil, 40 << 20: failure.DiskFull} {
		free := shrinkingDisk{vfs.NewMem(), t.TempDir()}
		disk, err := store.Open("/data", store.Options{FS: free})
		if err != nil {
			t.Fatal(err)
		}
		defer disk.Close()
		upload := call{Request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", io.LimitReader(zeros{}, size))}
		_, err = receiveFile(t.Context(), upload, free.dir, disk)
		if usage, _ := free.GetDiskUsage(""); !errors.Is(err, want) || usage.AvailBytes < 128<<20 {
			t.Errorf("%d MiB gave %v, and left %d MiB", size>>20, err, usage.AvailBytes>>20)
		}
	}
}
